package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Metadata says to a Java client while partitions have no leader. */
class TakeoverMetadataTest {
  private static final short VERSION = 13;
  private static final int TOPIC_NUMBER = 1;
  private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

  @ParameterizedTest
  @CsvSource({"true, 80, 120", "false, 800, 1000"})
  void limitsTheRefreshBackoffOfAJavaClientByOmittingOfflineEpochs(
      boolean omitsOfflineEpochs, long minBackoffMs, long maxBackoffMs) {
    var cache =
        new TopicMetadataCache(
            new TopicMetadataCache.Format(
                VERSION,
                omitsOfflineEpochs,
                Broker.NO_BROKER,
                /* hidesOfflinePartitions= */ false));
    TopicMetadataCache.Snapshot snapshot = cache.takeSnapshot(createView(7));
    var data = new MetadataResponseData();
    data.topics()
        .add(
            new MetadataResponseTopic(
                new ByteBufferAccessor(
                    ByteBuffer.wrap(
                        cache.getTopic(snapshot, createView(7).topicsByName().get("telemetry")))),
                VERSION));

    try (var metadata =
        new Metadata(100, 1000, 300_000, new LogContext(), new ClusterResourceListeners())) {
      for (int count = 0; count < 6; count++) {
        metadata.updateWithCurrentRequestVersion(new MetadataResponse(data, VERSION), false, 0);
      }

      long backoffMs = metadata.timeToAllowUpdate(0);
      assertTrue(minBackoffMs <= backoffMs && backoffMs <= maxBackoffMs, "backoffMs=" + backoffMs);
    }
  }

  @Test
  void opensTheWindowForFiveSecondsAfterEachRevocation() {
    var window = new TakeoverWindow();

    assertEquals(
        List.of(false, true, true, false, true),
        List.of(
            window.isOpen(createView(), 0),
            window.isOpen(createView(7), 10 * SECOND_NS),
            window.isOpen(createView(7), 14 * SECOND_NS),
            window.isOpen(createView(7), 15 * SECOND_NS),
            window.isOpen(createView(7, 8), 20 * SECOND_NS)));
    assertFalse(window.isOpen(createView(), 21 * SECOND_NS));
  }

  /** Returns a view whose only partition is in the WAL with walEpoch=7. */
  private static ClusterView createView(long... revokedWalEpochs) {
    List<Wal> wals =
        LongStream.of(revokedWalEpochs)
            .mapToObj(
                epoch ->
                    new Wal(
                        epoch,
                        "volume-" + epoch,
                        1 << 30,
                        Wal.Phase.REVOKED,
                        Broker.NO_BROKER,
                        epoch,
                        Wal.UNKNOWN_END))
            .toList();
    return ClusterView.EMPTY.applyUpdate(
        new ClusterUpdate(
            1,
            true,
            "cluster",
            List.of(),
            wals,
            List.of(new Topic(TOPIC_NUMBER, new UUID(1, 2), "telemetry", 1, Map.of())),
            List.of(),
            List.of(new Partition(PartitionIds.of(TOPIC_NUMBER, 0), 3, 7, null, 0, List.of())),
            Map.of(),
            List.of(),
            List.of()));
  }
}
