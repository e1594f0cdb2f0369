package io.tidelog.tools.faults;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.faults.FaultType.Availability;
import io.tidelog.tools.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults that the volume service and the object service inject into their requests. */
final class ServiceFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceFaults.class);
  private static final List<Double> PROBABILITIES = List.of(0.02, 0.3, 1.0, 1.0);
  private static final int SLOW_SERVICE_IOPS = 40;

  /** Long enough for the controller to revoke a WAL and for a standby to preempt. */
  private static final Duration TAKEOVER_DURATION = Duration.ofMillis(2500);

  private final SandboxCluster cluster;
  private final NetworkFaults networkFaults;
  private final ProcessFaults processFaults;
  private final ClusterControl control;
  private final Set<String> activeFaults = ConcurrentHashMap.newKeySet();

  ServiceFaults(
      SandboxCluster cluster,
      ClusterControl control,
      NetworkFaults networkFaults,
      ProcessFaults processFaults) {
    this.processFaults = processFaults;
    this.cluster = cluster;
    this.networkFaults = networkFaults;
    this.control = control;
  }

  List<FaultType> listFaultTypes() {
    var faultTypes = new ArrayList<FaultType>();
    for (VolumeFault fault : VolumeFault.values()) {
      faultTypes.add(
          new FaultType(
              "volume " + fault,
              2,
              random ->
                  injectVolumeFault(
                      fault,
                      random.nextInt(4) == 0
                          ? FaultInjector.ALL_VOLUMES
                          : chooseBroker(random).toString(),
                      FaultType.chooseElement(random, PROBABILITIES))));
    }
    for (ObjectFault fault : ObjectFault.values()) {
      boolean outage = fault == ObjectFault.UNAVAILABLE;
      faultTypes.add(
          new FaultType(
              "object " + fault,
              outage ? 3 : 1,
              outage ? Availability.INTERRUPTED : null,
              random ->
                  injectFault(
                      fault + " of objects",
                      outage || random.nextBoolean() ? 1 : 0.3,
                      probability -> control.setObjectFault(fault, probability))));
    }
    faultTypes.add(
        new FaultType("write completes after preempt", 5, this::completeWriteAfterPreempt));
    faultTypes.add(
        new FaultType(
            "stall all volumes",
            1,
            Availability.INTERRUPTED,
            _ -> injectVolumeFault(VolumeFault.STALL, FaultInjector.ALL_VOLUMES, 1)));
    faultTypes.add(new FaultType("slow volume-service", 1, Availability.RESTORED, this::limitIops));
    faultTypes.add(
        new FaultType("foreign detach beside paused broker", 5, this::detachBesidePausedWriter));
    for (VolumeFault fault : List.of(VolumeFault.STALL, VolumeFault.UNAVAILABLE)) {
      faultTypes.add(
          new FaultType(
              "mirror volume " + fault,
              1,
              random ->
                  injectVolumeFault(
                      fault, cluster.chooseNode(random, Role.CONTROLLER).toString(), 1)));
    }
    return faultTypes;
  }

  /**
   * Holds a broker's admitted writes during its takeover, and completes them while it is cut off.
   */
  private @Nullable ActiveFault completeWriteAfterPreempt(Random random)
      throws IOException, InterruptedException {
    LocalNode broker = chooseBroker(random);
    ActiveFault lateWrites = injectVolumeFault(VolumeFault.LATE_WRITE, broker.toString(), 1);
    if (lateWrites == null) {
      return null;
    }
    Runnable reconnect = networkFaults.isolateFromPeers(broker);
    Polling.sleepFor(TAKEOVER_DURATION);
    lateWrites.heal().run();
    return new ActiveFault(broker.toString(), reconnect::run);
  }

  /**
   * Pauses a broker until a standby has fenced its WAL, and detaches its volumes from all other
   * hosts, which drops their reservations. The broker resumes cut off from the controllers.
   */
  private @Nullable ActiveFault detachBesidePausedWriter(Random random)
      throws IOException, InterruptedException {
    LocalNode broker = chooseBroker(random);
    List<String> volumeIds = control.listWalVolumes(broker.getId().id());
    ActiveFault pause = volumeIds.isEmpty() ? null : processFaults.injectPause(broker);
    if (pause == null) {
      return null;
    }
    Runnable reconnect = networkFaults.isolateFromPeers(broker);
    Polling.sleepFor(TAKEOVER_DURATION);
    List<String> hostIds = NetworkFaults.listHosts(cluster.getNodes(Role.BROKER), broker);
    for (String volumeId : volumeIds) {
      retryUntilAccepted("a detach of " + volumeId, () -> control.detachVolume(volumeId, hostIds));
    }
    pause.heal().run();
    return new ActiveFault(broker + " with volumes " + volumeIds, reconnect::run);
  }

  private @Nullable ActiveFault limitIops(Random random) {
    LocalNode service = cluster.chooseNode(random, Role.VOLUME_SERVICE);
    return injectFault(
        SLOW_SERVICE_IOPS + " IOPS on " + service,
        1,
        probability ->
            control.setIopsLimit(service.getId().id(), probability > 0 ? SLOW_SERVICE_IOPS : 0));
  }

  private @Nullable ActiveFault injectVolumeFault(
      VolumeFault fault, String scope, double probability) {
    return injectFault(
        fault + " of volumes " + scope,
        probability,
        value -> control.setVolumeFault(fault, scope, value));
  }

  private @Nullable ActiveFault injectFault(
      String name, double probability, DoubleConsumer setProbability) {
    if (!activeFaults.add(name)) {
      return null;
    }
    retryUntilAccepted(name, () -> setProbability.accept(probability));
    return new ActiveFault(
        name + " with probability " + probability,
        () -> {
          retryUntilAccepted(name, () -> setProbability.accept(0));
          activeFaults.remove(name);
        });
  }

  /** Another fault may have stopped the service, until that fault's own thread heals it. */
  private static void retryUntilAccepted(String name, Runnable request) {
    Polling.waitUntil(
        "the service accepts " + name,
        Workload.PROGRESS_TIMEOUT,
        () -> {
          try {
            request.run();
            return true;
          } catch (OperationException e) {
            LOG.info("Cannot set {}: {}", name, e.getMessage());
            return false;
          }
        });
  }

  /** A broker's node name is also its default host id. */
  private LocalNode chooseBroker(Random random) {
    return cluster.chooseNode(random, Role.BROKER);
  }
}
