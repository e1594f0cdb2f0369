package io.tidelog.cli.status;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.health.HealthSample;
import io.tidelog.cli.health.Problem;
import io.tidelog.cli.health.ProblemFinder;
import io.tidelog.common.Address;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Broker.Phase;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterStatus.Liveness;
import io.tidelog.metadata.model.VolumeServicesStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The problems of a remote cluster, of which the operator's machine reaches only controllers. */
class StatusCollectorTest {
  private static final Address ADDRESS = new Address("a", 9093);

  @Test
  void reportsAStoppedBrokerOnlyIfTheClusterNeedsIt() {
    BrokerStatus stopped = createBroker(1, Phase.DRAINED, false);

    assertEquals(
        List.of(
            "The load and autoscale.min.brokers need 2 brokers, but the cluster has 1: broker-1 is stopped."),
        listCauses(new Liveness(2, List.of()), true, stopped));
    assertEquals(List.of(), listCauses(new Liveness(1, List.of()), true, stopped));
  }

  @Test
  void reportsABrokerThatHasNoWalYet() {
    assertEquals(
        List.of("broker-1 is starting."),
        listCauses(new Liveness(2, List.of()), true, createBroker(1, Phase.ACTIVE, false)));
  }

  @Test
  void reportsBrokersThatTheLeaderSuspectsBeforeTheyAreFenced() {
    assertEquals(
        List.of("No broker accepts writes.", "There is no answer from brokers 0, 1."),
        listCauses(new Liveness(2, List.of(0, 1)), true, createBroker(1, Phase.ACTIVE, true)));
  }

  @Test
  void reportsAVolumeServiceThatItsSettingsOmit() {
    assertEquals(
        List.of("Volume service 0 at a:9093 does not answer the controller leader."),
        listCauses(new Liveness(2, List.of()), false, createBroker(1, Phase.ACTIVE, true)));
  }

  @Test
  void reportsTheControllersAndBrokersThatItCouldNotCheck() {
    ClusterStatus cluster =
        createCluster(new Liveness(2, List.of()), true, createBroker(1, Phase.ACTIVE, true));

    assertEquals(
        List.of(),
        StatusCollector.findUncheckedNodes(List.of(createController(1)), cluster, Set.of(0, 1)));
    assertEquals(
        List.of(Problem.Kind.CONTROLLER_UNAVAILABLE, Problem.Kind.BROKER_UNRESPONSIVE),
        StatusCollector.findUncheckedNodes(List.of(createController(3)), cluster, Set.of(0))
            .stream()
            .map(Problem::kind)
            .toList());
  }

  private static QuorumClient.Member createController(int memberCount) {
    var status = new MemberStatus(0, true, 1, 1, List.of(), true, null, List.of(), memberCount, 0);
    return new QuorumClient.Member(0, ADDRESS, status, "", false);
  }

  private static BrokerStatus createBroker(int brokerId, Phase phase, boolean hasOpenWal) {
    var broker = new Broker(brokerId, 1, "host", ADDRESS, ADDRESS, phase);
    return new BrokerStatus(broker, hasOpenWal, 0, 0, 0, 0, 0, 0);
  }

  private static ClusterStatus createCluster(
      Liveness liveness, boolean serviceAvailable, BrokerStatus secondBroker) {
    var member = new VolumeServiceList.Member(ADDRESS, "", VolumeServiceList.Phase.ACTIVE);
    var service = new VolumeServicesStatus.ServiceStatus(serviceAvailable, List.of(), 0, 2, 1, "");
    var services =
        new VolumeServicesStatus(new VolumeServiceList(0, List.of(member)), List.of(service));
    List<BrokerStatus> brokers = List.of(createBroker(0, Phase.ACTIVE, true), secondBroker);
    return new ClusterStatus(
        "cluster", 9, 0, 0, 0, 0, 0, brokers, List.of(), List.of(), List.of(), List.of(), List.of(),
        services, liveness);
  }

  private static List<String> listCauses(
      Liveness liveness, boolean serviceAvailable, BrokerStatus secondBroker) {
    ClusterStatus cluster = createCluster(liveness, serviceAvailable, secondBroker);
    var sample = new HealthSample(cluster, List.of(), List.of(), Map.of(), Map.of());
    return Stream.concat(
            ProblemFinder.findProblems(sample, false).stream(),
            StatusCollector.findRemoteNodeProblems(cluster).stream())
        .map(Problem::cause)
        .toList();
  }
}
