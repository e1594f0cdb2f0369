package io.tidelog.broker.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerConfiguration;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Degradation;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  @Test
  void listsAnEvacuatedLeaderFirst() {
    assertEquals(EVACUATED_BROKER_ID, getReplicaIds(EVACUATED_BROKER_ID, 3).getFirst());
  }

  @Test
  void prefersTheZoneOfTheLeader() {
    assertEquals(List.of(0, 3, 6, 1), getReplicaIds(0, 4));
  }

  private static List<Integer> getReplicaIds(int leaderId, int replicationFactor) {
    return new ReportedReplicas(VIEW).getReplicas(leaderId, replicationFactor).all();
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
