package io.tidelog.broker.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.Address;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerConfiguration;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.ReplicationFactors;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportedReplicasTest {
  private static final int EVACUATED_BROKER_ID = 4;
  private static final ClusterView VIEW =
      ClusterView.EMPTY.applyUpdate(
          new ClusterUpdate(
              1,
              true,
              "cluster",
              IntStream.range(0, 7).mapToObj(ReportedReplicasTest::createBroker).toList(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              Map.of(),
              List.of(),
              List.of()));

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 16})
  void reportsEveryRackForEveryLeader(int replicationFactor) {
    for (Broker leader : ClusterNodes.listBrokers(VIEW)) {
      List<Integer> replicaIds = getReplicaIds(true, leader.brokerId(), replicationFactor);

      assertEquals(leader.brokerId(), replicaIds.getFirst());
      assertEquals(replicationFactor, Set.copyOf(replicaIds).size());
      assertEquals(Set.of("zone-0", "zone-1", "zone-2"), getRacks(replicaIds));
    }
  }

  @Test
  void listsAnEvacuatedLeaderFirst() {
    assertEquals(EVACUATED_BROKER_ID, getReplicaIds(true, EVACUATED_BROKER_ID, 3).getFirst());
  }

  @Test
  void prefersTheZoneOfTheLeaderUnlessTheReplicasSpanAllZones() {
    assertEquals(List.of(0, 3, 6), getReplicaIds(false, 0, 3));
    assertEquals(List.of(0, 3), getReplicaIds(true, 0, 2));
  }

  @Test
  @ExpectedFailure(bug = "drivers-1")
  void keepsTheRackOfASingleReplicaThroughAMove() {
    assertEquals(getRacks(getReplicaIds(true, 0, 1)), getRacks(getReplicaIds(true, 1, 1)));
  }

  private static List<Integer> getReplicaIds(
      boolean spansZones, int leaderId, int replicationFactor) {
    var factors = new ReplicationFactors(replicationFactor, Map.of());
    var topic =
        new Topic(
            1, new UUID(1, 2), "events", 1, Map.of(), 0, false, 0, Map.of(), factors, 0, 0, false);
    return new ReportedReplicas(VIEW, spansZones).getReplicas(leaderId, topic, 0).all();
  }

  private static Set<String> getRacks(List<Integer> replicaIds) {
    return ClusterNodes.listBrokers(VIEW).stream()
        .filter(broker -> replicaIds.contains(broker.brokerId()))
        .map(Broker::zone)
        .collect(Collectors.toSet());
  }

  private static Broker createBroker(int brokerId) {
    Address address = Address.parseAddress("localhost:9092");
    return new Broker(
        brokerId,
        1,
        "host-" + brokerId,
        address,
        address,
        Broker.Phase.ACTIVE,
        "zone-" + brokerId % 3,
        0,
        brokerId == EVACUATED_BROKER_ID ? new Degradation(Degradation.Cause.SLOW_VOLUME, 0) : null,
        BrokerConfiguration.EMPTY);
  }
}
