package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.tidelog.history.api.ReadResult;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The rate of an unthrottled replay, on the simulated clock, while producers report latencies. */
class ReadBackoffTest {
  private static final int MIB = 1 << 20;

  private final HistoryFixture fixture =
      new HistoryFixture(
          1,
          1,
          Map.of(
              "cache.cold.bytes", "" + 8 * MIB,
              "history.extent.bytes", "16384",
              "history.index.page.extent.count", "1000",
              "history.read.bytes.per.second", "" + 4 * MIB,
              "history.read.min.bytes.per.second", "" + MIB));
  private final HistoryFixture.Member member = fixture.members.getFirst();
  private final PartitionModel model = fixture.createPartition(Map.of());
  private long produceLatencyMs;
  private long lagGrowthBytesPerSecond;
  private long offset;

  @Test
  void slowsDownWhileProducersAreDelayedAndRecovers() {
    fixture.appendBatches(model, 4000, 4000);
    fixture.uploadFlush();
    fixture.store.setLatencyMs(5, 20);
    replayFor(1);
    assertEquals(4, replayFor(2), 0.4, "without producers");

    produceLatencyMs = 30;
    reportLatencyRepeatedly();
    replayFor(1);
    assertEquals(1, replayFor(2), 0.2, "with delayed producers");

    produceLatencyMs = 3;
    replayFor(10);
    assertEquals(4, replayFor(2), 0.4, "with producers that are not delayed");
  }

  @Test
  void slowsDownOnceTheLatencyExceedsThatWithoutAReplay() {
    fixture.appendBatches(model, 4000, 4000);
    fixture.uploadFlush();
    fixture.store.setLatencyMs(5, 20);
    produceLatencyMs = 3;
    reportLatencyRepeatedly();
    fixture.scheduler.runFor(30_000);

    assertEquals(1.2, replayFor(1), 0.3, "in the first second");
    produceLatencyMs = 4;
    replayFor(4);
    assertEquals(4, replayFor(2), 0.4, "with 1 ms more latency");
    produceLatencyMs = 5;
    replayFor(60);
    assertEquals(1, replayFor(2), 0.2, "with 2 ms more latency");
  }

  @Test
  void catchesUpWithAPartitionThatGrowsFasterThanTheMinimumRate() {
    fixture.appendBatches(model, 2000, 4000);
    fixture.uploadFlush();
    fixture.store.setLatencyMs(5, 20);
    produceLatencyMs = 30;
    reportLatencyRepeatedly();

    // The reader's offset returns to 0 at the end of the partition, which grows by 1.2 MiB/s.
    for (int second = 0; ; second++) {
      assertTrue(second < 45, "offset=" + offset + ", endOffset=" + model.endOffset);
      long previousOffset = offset;
      replayFor(1);
      if (offset < previousOffset) {
        break;
      }
      fixture.appendBatches(model, 315, 4000);
      fixture.uploadFlush();
      member.history().recordLagGrowth(315 * 4000);
    }
  }

  @Test
  void allowsTwiceTheGrowthOfTheLagWhileProducersAreDelayed() {
    fixture.appendBatches(model, 4000, 4000);
    fixture.uploadFlush();
    fixture.store.setLatencyMs(5, 20);
    produceLatencyMs = 30;
    reportLatencyRepeatedly();

    lagGrowthBytesPerSecond = MIB;
    replayFor(15);
    assertEquals(3, replayFor(2), 0.3, "while the lag grows by 1 MiB/s");

    lagGrowthBytesPerSecond = 0;
    replayFor(15);
    assertEquals(1, replayFor(2), 0.2, "without growth");
  }

  @Test
  void shrinksTheCacheToAQuarterWhileTheProcessLacksMemory() {
    fixture.appendBatches(model, 4000, 4000);
    fixture.uploadFlush();
    var headroomBytes = new AtomicLong(8 * MIB);
    member.history().setCacheHeadroom(headroomBytes::get);
    replayFor(4);
    assertEquals(7.3, getCachedMib(), 0.3);

    headroomBytes.set(-MIB);
    replayFor(2);
    assertEquals(1.8, getCachedMib(), 0.2);

    headroomBytes.set(MIB);
    replayFor(4);
    assertEquals(7.3, getCachedMib(), 0.3);
  }

  private double getCachedMib() {
    return member.registry().scrape("tidelog_history_cache_bytes"::equals).stream()
            .flatMap(metric -> metric.getDataPoints().stream())
            .filter(point -> point.getLabels().getValue(0).equals("data"))
            .mapToDouble(point -> ((GaugeSnapshot.GaugeDataPointSnapshot) point).getValue())
            .sum()
        / MIB;
  }

  private void reportLatencyRepeatedly() {
    member.history().recordProduceLatency(TimeUnit.MILLISECONDS.toNanos(produceLatencyMs));
    member.history().recordLagGrowth(lagGrowthBytesPerSecond / 100);
    fixture.scheduler.scheduleMs(10, this::reportLatencyRepeatedly);
  }

  /** Reads the partition in a loop, and returns the rate in MiB per second. */
  private double replayFor(int durationSeconds) {
    long endTimeNs = fixture.scheduler.getTimeNs() + TimeUnit.SECONDS.toNanos(durationSeconds);
    long sizeBytes = 0;
    while (fixture.scheduler.getTimeNs() < endTimeNs) {
      ReadResult result =
          fixture.scheduler.awaitResult(fixture.startRead(member, model, offset, 16_384));
      sizeBytes += result.batches().readableBytes();
      result.batches().release();
      offset = result.nextOffset() % model.endOffset;
    }
    return (double) sizeBytes / MIB / durationSeconds;
  }
}
