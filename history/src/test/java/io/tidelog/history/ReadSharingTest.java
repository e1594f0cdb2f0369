package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.history.api.ColdReadClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How consumers share a broker's lowest read rate, on the simulated clock. */
class ReadSharingTest {
  private static final int MIB = 1 << 20;
  private static final int EXTENT_BYTES = 128 << 10;
  private static final int REPLAYED_PARTITION_COUNT = 32;

  private final HistoryFixture fixture =
      new HistoryFixture(
          1,
          1,
          Map.of(
              "cache.cold.bytes", "" + 16 * MIB,
              "history.extent.bytes", "" + EXTENT_BYTES,
              "history.object.bytes", "" + 8 * MIB,
              "history.read.bytes.per.second", "" + 64 * MIB,
              "history.read.min.bytes.per.second", "" + 4 * MIB));
  private final HistoryFixture.Member member = fixture.members.getFirst();

  /** Reads one partition in a loop, and reports its growth as a fetch session does. */
  private final class Consumer implements ColdReadClient {
    final PartitionModel model;
    final long ingestBytesPerSecond;
    long receivedBytes;

    Consumer(PartitionModel model, long ingestBytesPerSecond) {
      this.model = model;
      this.ingestBytesPerSecond = ingestBytesPerSecond;
    }

    @Override
    public boolean reserveBytes(int sizeBytes) {
      return true;
    }

    @Override
    public long getIngestBytesPerSecond() {
      return ingestBytesPerSecond;
    }

    void readFrom(long offset) {
      long startNs = fixture.scheduler.getTimeNs();
      long endOffset = model.endOffset;
      fixture.scheduler.onCompletion(
          member
              .history()
              .readBatches(model.partitionId, offset, endOffset, EXTENT_BYTES, endOffset, this),
          result -> {
            int sizeBytes = result.batches().readableBytes();
            result.batches().release();
            receivedBytes += sizeBytes;
            long elapsedNs = fixture.scheduler.getTimeNs() - startNs;
            member
                .history()
                .recordLagGrowth(
                    Math.min(
                        sizeBytes, ingestBytesPerSecond * elapsedNs / TimeUnit.SECONDS.toNanos(1)));
            readFrom(result.nextOffset() % endOffset);
          },
          failure -> {
            throw new AssertionError(failure);
          });
    }
  }

  /** Random values wait for their requests to the store, and compressed ones for their delivery. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsABusyPartitionAtTwiceItsIngestBesideAReplay(boolean compressible) {
    List<Consumer> replays =
        fixture.createTopic(REPLAYED_PARTITION_COUNT, Map.of()).stream()
            .map(model -> new Consumer(model, 0))
            .toList();
    var lagging = new Consumer(fixture.createPartition(Map.of()), MIB);
    for (int flush = 0; flush < 8; flush++) {
      replays.forEach(replay -> appendExtents(replay.model, 1, compressible));
      appendExtents(lagging.model, 16, compressible);
      fixture.uploadFlush();
    }
    fixture.store.setLatencyMs(5, 20);
    reportDelayedProducers();
    replays.forEach(replay -> replay.readFrom(0));
    fixture.scheduler.runFor(2000);

    lagging.readFrom(0);
    fixture.scheduler.runFor(10_000);
    lagging.receivedBytes = 0;
    fixture.scheduler.runFor(10_000);

    assertTrue(lagging.receivedBytes > 18 * MIB, "receivedBytes=" + lagging.receivedBytes);
    for (Consumer replay : replays) {
      assertTrue(replay.receivedBytes > MIB / 2, "receivedBytes=" + replay.receivedBytes);
    }
  }

  private void appendExtents(PartitionModel model, int extentCount, boolean compressible) {
    if (compressible) {
      fixture.appendJsonBatches(model, 24 * extentCount, 90);
    } else {
      fixture.appendBatches(model, 24 * extentCount, 5000);
    }
  }

  private void reportDelayedProducers() {
    member.history().recordProduceLatency(TimeUnit.MILLISECONDS.toNanos(30));
    fixture.scheduler.scheduleMs(10, this::reportDelayedProducers);
  }
}
