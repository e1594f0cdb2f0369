package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.model.Wal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnresponsiveBrokerDetectorTest {
  private static final Topic TOPIC = new Topic(1, new UUID(1, 1), "topic", 1, Map.of());

  @Test
  void affectsProducersThatMayStillTakeTheFailedBrokerForALeader() throws IOException {
    assertTrue(affectsProducersAfterMove(1));
    assertFalse(affectsProducersAfterMove(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesTheClientsOfARefusingHostOnlyIfItsConnectionsAreHalfOpen(boolean halfOpen)
      throws IOException {
    // A bound socket that does not listen refuses connections.
    try (var socket = new Socket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      var address = new Address("127.0.0.1", socket.getLocalPort());
      var broker = new Broker(1, 1, "host", address, address, Broker.Phase.ACTIVE);
      var released = new AtomicBoolean();
      var detector =
          new UnresponsiveBrokerDetector(
              0, createView(1, broker, 1), Runnable::run, _ -> released.set(true));
      detector.setHalfOpenCheck(_ -> CompletableFuture.completedFuture(halfOpen));

      detector.awaitProbes(createView(2, broker.withPhase(Broker.Phase.FENCED), 0)).join();

      assertEquals(halfOpen, released.get());
    }
  }

  /** Moves the partition from {@code sourceId} to broker 0, and then fences broker 1. */
  private static boolean affectsProducersAfterMove(int sourceId) throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      var address = new Address("127.0.0.1", socket.getLocalPort());
      var broker = new Broker(1, 1, "host", address, address, Broker.Phase.ACTIVE);
      var detector =
          new UnresponsiveBrokerDetector(
              0, createView(1, broker, sourceId), Runnable::run, _ -> {});
      detector.onViewChanged(createView(2, broker, 0));
      detector.awaitProbes(createView(3, broker.withPhase(Broker.Phase.FENCED), 0)).join();
      return detector.affectsProducersOf(List.of(TOPIC.name()));
    }
  }

  private static ClusterView createView(long version, Broker broker, int leaderId) {
    long walEpoch = 10L + leaderId;
    var wal =
        new Wal(
            walEpoch,
            "volume",
            1 << 24,
            Wal.Phase.OPEN,
            leaderId,
            1,
            Wal.UNKNOWN_END,
            Wal.NO_FOLLOWER,
            null);
    var partition = new Partition(PartitionIds.of(1, 0), 0, walEpoch, null, 0, List.of());
    return new ClusterView(
        version,
        "cluster",
        Map.of(broker.brokerId(), broker),
        Map.of(walEpoch, wal),
        Map.of(1, new TopicView(TOPIC, List.of(partition))),
        Map.of(TOPIC.name(), TOPIC),
        Map.of(TOPIC.topicId(), TOPIC),
        Map.of());
  }
}
