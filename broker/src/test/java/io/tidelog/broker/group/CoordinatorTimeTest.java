package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ClusterClock;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.metadata.model.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTargetAssignmentMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class CoordinatorTimeTest implements ClusterClock {
  private static final long YEAR_MS = TimeUnit.DAYS.toMillis(365);
  private static final long RETENTION_MS = TimeUnit.DAYS.toMillis(7);

  private final CoordinatorTime time = new CoordinatorTime(this);
  private final GroupCoordinatorConfig config =
      new GroupSettings(new Settings(Map.of()))
          .withClusterState(time::getRetentionMarginMs, () -> ClusterView.EMPTY)
          .getCoordinatorConfig();
  private long upperBoundMs;
  private long lowerBoundMs;

  @Test
  void ignoresWrongLocalClockBeforeAgreement() {
    assertTrue(readTime(0, 100 * YEAR_MS) < YEAR_MS);
    assertFalse(time.isInitialized());
    assertEquals(YEAR_MS, readTime(YEAR_MS, YEAR_MS));
    assertTrue(time.isInitialized());
    assertEquals(RETENTION_MS, config.offsetsRetentionMs());
  }

  @Test
  void stampsWithTheUpperBoundAndExpiresByTheLowerOne() {
    long timeMs = readTime(YEAR_MS, 2 * YEAR_MS);

    assertEquals(2 * YEAR_MS, timeMs);
    assertEquals(YEAR_MS - RETENTION_MS, timeMs - config.offsetsRetentionMs());
  }

  @Test
  void expiresByTheLowerBoundIfTheUpperOneChangesDuringACheck() {
    long timeMs = readTime(YEAR_MS, 2 * YEAR_MS);
    var _ = CompletableFuture.supplyAsync(() -> readTime(YEAR_MS, YEAR_MS)).join();

    assertEquals(YEAR_MS - RETENTION_MS, timeMs - config.offsetsRetentionMs());
  }

  @Test
  void advancesWithoutAgreement() {
    for (long elapsedMs = 0; elapsedMs < 60_000; elapsedMs += 500) {
      assertEquals(YEAR_MS + elapsedMs, readTime(YEAR_MS, YEAR_MS + elapsedMs));
    }
  }

  @Test
  void advancesAtHalfSpeedUntilADecreasedBoundHasCaughtUp() {
    assertEquals(YEAR_MS + 1000, readTime(YEAR_MS, YEAR_MS + 1000));
    for (long elapsedMs = 0; elapsedMs < 3000; elapsedMs++) {
      assertEquals(
          YEAR_MS + Math.max(1000 + elapsedMs / 2, elapsedMs),
          readTime(YEAR_MS + elapsedMs, YEAR_MS + elapsedMs));
    }
  }

  @Test
  void loadsNoTimeOfAFormerOwnersAssignment() {
    var serde = new GroupCoordinatorRecordSerde();
    List<CoordinatorRecord> replayed = new ArrayList<>();

    var _ =
        OffsetsLog.replayRecords(
            new TopicPartition("__consumer_offsets", 0),
            createIntervalRecords(YEAR_MS).stream()
                .map(
                    record ->
                        new KeyedRecord(
                            0,
                            -1,
                            (short) -1,
                            serde.serializeKey(record),
                            serde.serializeValue(record)))
                .toList(),
            new CoordinatorPlayback<>() {
              @Override
              public void replay(
                  long offset, long producerId, short epoch, CoordinatorRecord record) {
                replayed.add(record);
              }

              @Override
              public void replayEndTransactionMarker(
                  long producerId, short epoch, TransactionResult result) {}

              @Override
              public void updateLastWrittenOffset(long offset) {}

              @Override
              public void updateLastCommittedOffset(long offset) {}
            });

    assertEquals(createIntervalRecords(0), replayed);
  }

  private static List<CoordinatorRecord> createIntervalRecords(long timeMs) {
    return List.of(
        CoordinatorRecord.record(
            new ConsumerGroupTargetAssignmentMetadataKey().setGroupId("a"),
            new ApiMessageAndVersion(
                new ConsumerGroupTargetAssignmentMetadataValue().setAssignmentTimestamp(timeMs),
                (short) 0)),
        CoordinatorRecord.record(
            new StreamsGroupTargetAssignmentMetadataKey().setGroupId("b"),
            new ApiMessageAndVersion(
                new StreamsGroupTargetAssignmentMetadataValue().setAssignmentTimestamp(timeMs),
                (short) 0)),
        CoordinatorRecord.record(
            new ConsumerGroupRegularExpressionKey().setGroupId("c"),
            new ApiMessageAndVersion(
                new ConsumerGroupRegularExpressionValue().setTimestamp(timeMs), (short) 0)));
  }

  private long readTime(long newLowerBoundMs, long newUpperBoundMs) {
    lowerBoundMs = newLowerBoundMs;
    upperBoundMs = newUpperBoundMs;
    return time.milliseconds();
  }

  @Override
  public long getTimeMs() {
    return upperBoundMs;
  }

  @Override
  public long getAgreedTimeMs() {
    return lowerBoundMs;
  }
}
