package io.tidelog.history;

import io.tidelog.common.Completions;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.metadata.history.Extent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Counts the requests of a replay of all partitions of a broker, on a simulated clock. Every size
 * is the default divided by {@link #SCALE}, so that a long history fits in memory.
 *
 * @param compressible whether zstd stores the records in about a fifth of their size
 * @param zipf whether each partition has its own rate by Zipf's law, as in a large fleet
 * @param ownedShare the share of the writer's partitions that the reader has after a resize
 */
record ReplaySimulation(
    int partitionCount, boolean compressible, boolean zipf, double ownedShare, int flushCount) {

  /** The figures of one run, at full scale. */
  record Figures(long getsPerGb, double readPerNeededByte) {}

  private static final int SCALE = 32;
  private static final int FLUSH_BYTES = (512 << 20) / SCALE;
  private static final int FETCH_BYTES = (1 << 20) / SCALE;
  private static final int VALUE_BYTES = 950;
  private static final int BATCH_BYTES = 1020;

  /** What a broker allows the fetch sessions of default Java consumers. */
  private static final int CONCURRENT_READ_COUNT = 128;

  Figures runSimulation() {
    var fixture = new HistoryFixture(1, 1, createSettings());
    List<PartitionModel> models = new ArrayList<>(fixture.createTopic(partitionCount, Map.of()));
    Collections.shuffle(models, fixture.random);
    writeHistory(fixture, models);
    Collections.shuffle(models, fixture.random);
    models.subList((int) (partitionCount * ownedShare), partitionCount).clear();

    replayPartitions(fixture, models);

    HistoryFixture.Member member = fixture.members.getFirst();
    long deliveredBytes = HistoryFixture.getCounter(member, "delivered_bytes");
    long getCount =
        HistoryFixture.getCounter(member, "object_requests", "read")
            + HistoryFixture.getCounter(member, "object_requests", "index");
    long readBytes = HistoryFixture.getCounter(member, "object_bytes", "read");
    double neededBytes =
        fixture.store.getKeys().stream()
            .map(key -> fixture.readFooter(key).entriesByPartitionId())
            .flatMap(
                entries ->
                    models.stream()
                        .flatMap(
                            model -> entries.getOrDefault(model.partitionId, List.of()).stream()))
            .filter(Extent.class::isInstance)
            .mapToDouble(extent -> extent.location().sizeBytes())
            .sum();
    return new Figures(
        getCount * 1_000_000_000 / (deliveredBytes * SCALE), (double) readBytes / neededBytes);
  }

  private static Settings createSettings() {
    var defaults = new Settings(Map.of());
    return new Settings(
        Stream.of(
                HistorySettings.CACHE_COLD_BYTES,
                HistorySettings.READ_BYTES_PER_SECOND,
                HistorySettings.READ_MIN_BYTES_PER_SECOND,
                HistorySettings.OBJECT_BYTES,
                HistorySettings.EXTENT_BYTES,
                HistorySettings.SMALL_EXTENT_BYTES)
            .collect(
                Collectors.toMap(
                    Setting::key, setting -> "" + defaults.getValue(setting).longValue() / SCALE)));
  }

  private void writeHistory(HistoryFixture fixture, List<PartitionModel> modelsByRank) {
    double[] weights =
        IntStream.rangeClosed(1, partitionCount)
            .mapToDouble(rank -> zipf ? 1.0 / rank : 1)
            .toArray();
    double batchesPerWeight = (double) FLUSH_BYTES / BATCH_BYTES / Arrays.stream(weights).sum();
    for (int flush = 1; flush <= flushCount; flush++) {
      for (int index = 0; index < partitionCount; index++) {
        PartitionModel model = modelsByRank.get(index);
        while (model.endOffset < (long) (flush * batchesPerWeight * weights[index])) {
          byte[] random = new byte[compressible ? VALUE_BYTES / 5 : VALUE_BYTES];
          fixture.random.nextBytes(random);
          model.appendRecords(
              Compression.NONE,
              new SimpleRecord(
                  fixture.scheduler.getWallTimeMs(), Arrays.copyOf(random, VALUE_BYTES)));
        }
      }
      fixture.uploadFlush();
      modelsByRank.forEach(model -> model.batches.clear());
      fixture.scheduler.runFor(20_000);
    }
    fixture.scheduler.runFor(900_000);
  }

  /** Reads the partitions in turn, as a fetch session does. */
  private static void replayPartitions(HistoryFixture fixture, List<PartitionModel> models) {
    Deque<PartitionModel> waiting = new ArrayDeque<>(models);
    Map<PartitionModel, Long> offsets = new HashMap<>();
    Supplier<CompletableFuture<Boolean>> readNextPartition =
        () -> {
          PartitionModel model = waiting.poll();
          return model == null
              ? CompletableFuture.completedFuture(false)
              : fixture
                  .startRead(
                      fixture.members.getFirst(),
                      model,
                      offsets.getOrDefault(model, 0L),
                      FETCH_BYTES)
                  .thenApply(
                      result -> {
                        result.batches().release();
                        offsets.put(model, result.nextOffset());
                        if (result.nextOffset() < model.endOffset) {
                          waiting.add(model);
                        }
                        return true;
                      });
        };
    fixture.scheduler.awaitResult(
        Completions.awaitAll(
            Stream.generate(() -> AsyncLoops.repeatWhile(fixture.scheduler, readNextPartition))
                .limit(CONCURRENT_READ_COUNT)
                .toList()));
  }
}
