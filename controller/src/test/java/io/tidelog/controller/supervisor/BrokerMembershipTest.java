package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Address;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.BrokerCommand.RegisterBroker;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What the leader reports about brokers that are missing, or that share an id. */
class BrokerMembershipTest {
  private final SimulatedFleet fleet = new SimulatedFleet(1, 3, Map.of());
  private final Broker original = fleet.state.getFleet().findBroker(0);

  @Test
  void refusesAndReportsASecondProcessUntilTheFirstHasStopped() {
    var address = new Address("clone", 9093);

    assertNotNull(findRefusal(address));
    assertTrue(fleet.describeCluster().warnings().getFirst().contains("node.id=0"));

    fleet.getBroker(0).killProcess();
    fleet.scheduler.runFor(100);
    assertNull(findRefusal(address));
    fleet.scheduler.runFor(15_000);
    assertEquals(List.of(), fleet.describeCluster().warnings());
  }

  @Test
  void endsTheReplacementsOfTwoProcessesThatAdvertiseOneAddress() {
    assertNull(findRefusal(original.rpcAddress()));
    assertNull(findRefusal(original.rpcAddress()));

    for (int retry = 0; retry < 10; retry++) {
      fleet.scheduler.runFor(3000);
      assertNotNull(findRefusal(original.rpcAddress()));
    }
  }

  @Test
  void answersTheRepetitionOfTheCurrentRegistration() {
    UUID registrationId = fleet.state.getFleet().getRegistrationIds(0).getLast();

    for (int retry = 0; retry < 3; retry++) {
      assertNull(findRefusal(registrationId, original.rpcAddress()));
    }
  }

  @Test
  void expectsAStoppedBrokerBeyondItsRemovalAndAnElection() {
    fleet.getBroker(2).killProcess();
    fleet.scheduler.runFor(310_000);
    fleet.replaceLeader();
    assertNull(fleet.state.getFleet().findBroker(2));
    assertEquals(3, fleet.describeCluster().liveness().expectedBrokerCount());

    fleet.replaceLeader(Map.of("autoscale.min.brokers", "2"));
    assertEquals(2, fleet.describeCluster().liveness().expectedBrokerCount());
  }

  @Test
  @ExpectedFailure(bug = "newcomer-2")
  void expectsABrokerThatFailsToRestartInAFleetAboveItsMinimum() {
    fleet.replaceLeader(Map.of("autoscale.min.brokers", "2"));
    fleet.getBroker(2).killProcess();
    fleet.scheduler.runFor(310_000);

    assertEquals(3, fleet.describeCluster().liveness().expectedBrokerCount());
  }

  @Test
  void expectsNoMoreBrokersThanItHasHadAndSuspectsTheLastOneAtOnce() {
    var small = new SimulatedFleet(1, 1, Map.of());

    small.getBroker(0).killProcess();
    small.scheduler.runFor(100);

    assertEquals(1, small.describeCluster().liveness().expectedBrokerCount());
    assertEquals(List.of(0), small.describeCluster().liveness().suspectedBrokerIds());
  }

  @Test
  void exportsTheDesiredCountOnlyWhileItLeads() {
    var registry = new PrometheusRegistry();
    var metrics = new SupervisorMetrics(registry);
    assertEquals(0, countDesiredBrokerSamples(registry));
    metrics.publishStatus(fleet.describeCluster());
    assertEquals(1, countDesiredBrokerSamples(registry));
    metrics.clearStatus();
    assertEquals(0, countDesiredBrokerSamples(registry));
  }

  private static int countDesiredBrokerSamples(PrometheusRegistry registry) {
    return registry.scrape("tidelog_controller_desired_brokers"::equals).stream()
        .mapToInt(metric -> metric.getDataPoints().size())
        .sum();
  }

  private CommandResult findRefusal(Address address) {
    return findRefusal(new UUID(fleet.random.nextLong(), 0), address);
  }

  private CommandResult findRefusal(UUID registrationId, Address address) {
    return fleet
        .getSupervisor()
        .findRefusal(new RegisterBroker(0, registrationId, original.hostId(), address, address));
  }
}
