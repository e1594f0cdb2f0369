package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** The limits on what one merge combines. */
class ObjectMergeTest {
  private final HistoryFixture fixture =
      new HistoryFixture(
          1,
          1,
          Map.of(
              "history.extent.bytes", "1048576",
              "history.small.extent.bytes", "262144",
              "history.object.bytes", "134217728",
              "history.index.fold.extent.count", "24576",
              "history.poll.interval.ms", "15000"));

  @Test
  void expiresAQuietPartitionThatIsMergedRepeatedly() {
    PartitionModel model = fixture.createPartition(Map.of("retention.ms", "1600000"));

    appendEveryTenSeconds(model, 180);

    long logStartOffset = fixture.getPartition(model).logStartOffset();
    assertTrue(logStartOffset >= 10 && logStartOffset <= 25, "logStartOffset=" + logStartOffset);
    fixture.verifyPartition(model);
  }

  @Test
  void compactsAQuietPartitionThatIsMergedRepeatedly() {
    PartitionModel model =
        fixture.createPartition(
            Map.of(
                "cleanup.policy", "compact",
                "min.compaction.lag.ms", "400000",
                "max.compaction.lag.ms", "500000"));

    appendEveryTenSeconds(model, 55);

    ReadResult result =
        fixture.scheduler.awaitResult(fixture.startRead(fixture.members.getFirst(), model, 0, 1));
    assertTrue(RecordBatches.getBaseOffset(result.batches(), 0) > 0);
    result.batches().release();
  }

  @Test
  void mergesTheExtentsThatExceedTheMinimumCompactionLag() {
    PartitionModel model =
        fixture.createPartition(
            Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "1000"));

    appendEveryTenSeconds(model, 40);
    fixture.scheduler.runFor(60_000);

    assertEquals(1, fixture.verifyBucket().extentCount());
  }

  @Test
  void limitsTheResultOfManyAbortedTransactionsToTheSizeOfACommand() {
    List<PartitionModel> models = fixture.createTopic(200, Map.of());
    fixture.store.setLatencyMs(1, 2);
    for (int round = 0; round < 20; round++) {
      for (PartitionModel model : models) {
        for (int count = 0; count < 95; count++) {
          model.appendTransactional(Long.MAX_VALUE, fixture.createRecord(1));
          model.appendMarker(Long.MAX_VALUE, false, fixture.scheduler.getWallTimeMs());
        }
      }
      fixture.uploadFlush(fixture.members.getFirst(), 0);
    }
    fixture.scheduler.runFor(60_000);

    int sizeBytes = fixture.controller.getMaxCommandSizeBytes();
    assertTrue(sizeBytes <= 4 << 20, "sizeBytes=" + sizeBytes);
    assertTrue(fixture.verifyBucket().extentCount() <= 3L * models.size());
  }

  /** Also writes to a topic that expires at once, so that each merge's output is merged again. */
  private void appendEveryTenSeconds(PartitionModel model, int recordCount) {
    PartitionModel expiring = fixture.createPartition(Map.of("retention.ms", "20000"));
    for (int count = 0; count < recordCount; count++) {
      model.appendRecords(
          Compression.NONE,
          new SimpleRecord(fixture.scheduler.getWallTimeMs(), new byte[1], new byte[1]));
      fixture.appendBatches(expiring, 1, 50_000);
      fixture.uploadFlush();
      fixture.scheduler.runFor(10_000);
    }
  }
}
