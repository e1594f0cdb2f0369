package io.tidelog.tools.faults;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.Broker;
import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.workload.LateCommitProbe;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Faults after which a forwarded request arrives late. */
record ForwardingFaults(SandboxCluster cluster, ProcessFaults processFaults, ClientTrace trace) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** Ends a reader's epoch, and normally that of a broker. */
  private static final Duration MIN_PAUSE = Duration.ofSeconds(3);

  /** For a step that other faults may prevent. The offset is then not checked. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(6);

  List<FaultType> listFaultTypes() {
    List<FaultType> faultTypes = new ArrayList<>();
    for (Role role : List.of(Role.BROKER, Role.READER)) {
      faultTypes.add(
          new FaultType("late packets " + role, 12, random -> delayPackets(random, role)));
      faultTypes.add(
          new FaultType(
              "abandoned commit at paused " + role,
              8,
              random -> pauseWithCommit(cluster.chooseNode(random, role))));
    }
    return faultTypes;
  }

  /** A cut from only one broker ends no epoch. */
  private ActiveFault delayPackets(Random random, Role role) {
    LocalNode node = cluster.chooseNode(random, role);
    List<String> peers =
        random.nextBoolean()
            ? List.of(
                FaultType.chooseElement(
                    random, NetworkFaults.listHosts(cluster.getNodes(Role.BROKER), node)))
            : NetworkFaults.listHosts(cluster.getNodes(Role.BROKER, Role.CONTROLLER), node);
    return new ActiveFault(
        "from " + node + " to " + peers,
        cluster.getNetwork().delayPackets(node.toString(), peers)::run);
  }

  /** The pause includes the watchdog, which would reset the connection. */
  private @Nullable ActiveFault pauseWithCommit(LocalNode node) throws IOException {
    List<LocalNode> nodes = cluster.getNodes(Role.BROKER, Role.READER);
    var probe =
        new LateCommitProbe(
            trace, cluster.listKafkaAddresses(), nodes.indexOf(node), REQUEST_TIMEOUT);
    ActiveFault pause = probe.commitNextOffset() ? processFaults.injectPause(node) : null;
    if (pause == null) {
      probe.close();
      return null;
    }
    probe.abandonNextCommit();
    Polling.sleepFor(MIN_PAUSE);
    boolean superseded =
        Polling.pollUntil(STEP_TIMEOUT, () -> hasEpochEnded(node))
            && Polling.pollUntil(STEP_TIMEOUT, probe::commitNextOffset);
    return new ActiveFault(node + (superseded ? "" : ", unchecked"), pause.heal())
        .withFinalStep(
            () -> {
              try (probe) {
                Polling.sleepFor(MIN_PAUSE);
                var _ = superseded && Polling.pollUntil(STEP_TIMEOUT, probe::checkOffset);
              }
            });
  }

  private boolean hasEpochEnded(LocalNode node) {
    if (node.getId().role() == Role.READER) {
      return true;
    }
    try (var admin = new ClusterAdmin(cluster.getCluster().getClientSettings())) {
      Broker broker = admin.fetchView().brokers().get(node.getId().id());
      return broker == null || broker.phase() == Broker.Phase.FENCED;
    } catch (OperationException _) {
      return false;
    }
  }
}
