package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.history.api.ReadResult;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Two consumers of one partition, on the simulated clock. */
class SharedReadAheadTest {
  private static final int EXTENT_BYTES = 16 << 10;
  private static final long LATENCY_MS = 100;

  private final HistoryFixture fixture =
      new HistoryFixture(
          1,
          1,
          Map.of(
              "cache.cold.bytes", "" + (32 << 20),
              "history.extent.bytes", "" + EXTENT_BYTES,
              "history.index.page.extent.count", "1000"));
  private final PartitionModel model = fixture.createPartition(Map.of());

  @Test
  void keepsTheWindowOfAConsumerThatAnotherReaches() {
    fixture.appendBatches(model, 4000, 4000);
    fixture.uploadFlush();
    fixture.store.setLatencyMs(LATENCY_MS, LATENCY_MS);
    long leaderOffset = 0;
    for (int count = 0; count < 100; count++) {
      leaderOffset = readExtent(leaderOffset);
    }

    int waitCount = 0;
    for (int round = 0; round < 100; round++) {
      long followerOffset = leaderOffset;
      for (int count = 0; count < 4; count++) {
        long startNs = fixture.scheduler.getTimeNs();
        leaderOffset = readExtent(leaderOffset);
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(fixture.scheduler.getTimeNs() - startNs);
        waitCount += elapsedMs > LATENCY_MS / 4 ? 1 : 0;
        fixture.scheduler.runFor(10);
      }
      while (followerOffset < leaderOffset) {
        followerOffset = readExtent(followerOffset);
      }
    }

    assertEquals(0, waitCount, 5);
  }

  private long readExtent(long offset) {
    ReadResult result =
        fixture.scheduler.awaitResult(
            fixture.startRead(fixture.members.getFirst(), model, offset, EXTENT_BYTES));
    result.batches().release();
    return result.nextOffset();
  }
}
