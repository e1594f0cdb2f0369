package io.tidelog.history;

import io.tidelog.common.settings.Settings;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.inspect.BucketVerifier;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Counts the stored bytes and the requests of the real code, with default settings, real payloads
 * and a simulated clock. Each argument is a text file whose lines are stored as records. See
 * docs/history.md.
 */
public final class HistoryCosts {
  private HistoryCosts() {}

  public static void main(String[] files) throws IOException {
    for (String file : files) {
      measureFile(Path.of(file));
    }
    if (files.length == 0) {
      measureReplay(333, true, false);
      measureReplay(333, true, true);
      measureReplay(333, false, false);
      measureReplay(1333, true, true);
      measureReplay(1, true, false);
      measureLookups(true);
      measureLookups(false);
      measureKeyCompaction();
    }
  }

  private static HistoryFixture createFixture() {
    return new HistoryFixture(1, 1, new Settings(Map.of()));
  }

  private static void measureFile(Path file) throws IOException {
    HistoryFixture fixture = createFixture();
    PartitionModel model = fixture.createPartition(Map.of());
    long timeMs = fixture.scheduler.getWallTimeMs();
    for (String line : Files.readAllLines(file)) {
      timeMs += fixture.random.nextInt(100);
      model.appendRecords(
          Compression.NONE, new SimpleRecord(timeMs, line.getBytes(StandardCharsets.UTF_8)));
    }
    fixture.uploadFlush();
    BucketVerifier.Report report = fixture.verifyBucket();
    System.out.printf(
        "%s: storedPerByte=%.3f%n",
        file.getFileName(), (double) report.storedBytes() / (double) report.dataBytes());
  }

  /** Uploads flushes of 512,000 records of about 1 KiB. */
  private static List<PartitionModel> writeHistory(
      HistoryFixture fixture, int partitionCount, boolean json, boolean zipf, int flushCount) {
    List<PartitionModel> models = fixture.createTopic(partitionCount, Map.of());
    double[] weights =
        IntStream.rangeClosed(1, partitionCount)
            .mapToDouble(rank -> zipf ? 1.0 / rank : 1)
            .toArray();
    double totalWeight = Arrays.stream(weights).sum();
    List<PartitionModel> byRank = new ArrayList<>(models);
    Collections.shuffle(byRank, fixture.random);
    for (int flush = 0; flush < flushCount; flush++) {
      for (int index = 0; index < partitionCount; index++) {
        int batchCount = (int) (512_000 * weights[index] / totalWeight);
        if (json) {
          fixture.appendJsonBatches(byRank.get(index), batchCount, 19);
        } else {
          fixture.appendBatches(byRank.get(index), batchCount, 980);
        }
      }
      fixture.uploadFlush();
      models.forEach(model -> model.batches.clear());
      fixture.scheduler.runFor(20_000);
    }
    fixture.scheduler.runFor(600_000);
    return models;
  }

  /** One consumer keeps a read of each partition in flight, up to 64 at a time, in turn. */
  private static void measureReplay(int partitionCount, boolean json, boolean zipf) {
    HistoryFixture fixture = createFixture();
    HistoryFixture.Member member = fixture.members.getFirst();
    Deque<PartitionModel> unfinished =
        new ArrayDeque<>(writeHistory(fixture, partitionCount, json, zipf, json ? 12 : 6));
    Map<PartitionModel, Long> offsets = new HashMap<>();
    long startTimeMs = fixture.scheduler.getWallTimeMs();
    while (!unfinished.isEmpty()) {
      Map<PartitionModel, CompletableFuture<ReadResult>> reads = new LinkedHashMap<>();
      while (!unfinished.isEmpty() && reads.size() < 64) {
        PartitionModel model = unfinished.removeFirst();
        reads.put(
            model, fixture.startRead(member, model, offsets.getOrDefault(model, 0L), 1 << 20));
      }
      reads.forEach(
          (model, read) -> {
            ReadResult result = fixture.scheduler.awaitResult(read);
            result.batches().release();
            offsets.put(model, result.nextOffset());
            if (result.nextOffset() < model.endOffset) {
              unfinished.add(model);
            }
          });
    }
    double deliveredBytes = (double) HistoryFixture.getCounter(member, "delivered_bytes");
    double storedBytes = (double) fixture.store.getStoredBytes();
    System.out.printf(
        "Replay of partitionCount=%d, json=%b, zipf=%b: storedPerByte=%.3f, getsPerGb=%.0f, readPerStoredByte=%.2f, simulatedMbPerSecond=%.0f%n",
        partitionCount,
        json,
        zipf,
        storedBytes / deliveredBytes,
        HistoryFixture.getCounter(member, "object_requests", "read") * 1e9 / deliveredBytes,
        (double) HistoryFixture.getCounter(member, "object_bytes", "read") / storedBytes,
        deliveredBytes / 1000 / (double) (fixture.scheduler.getWallTimeMs() - startTimeMs));
  }

  private static void measureLookups(boolean json) {
    HistoryFixture fixture = createFixture();
    HistoryFixture.Member member = fixture.members.getFirst();
    List<PartitionModel> models = writeHistory(fixture, 1333, json, false, 1);
    long startTimeMs = fixture.scheduler.getWallTimeMs();
    models.stream()
        .map(model -> member.history().findOffset(model.partitionId, 0, 0, model.endOffset))
        .toList()
        .forEach(fixture.scheduler::awaitResult);
    System.out.printf(
        "Lookup in 1333 partitions, json=%b: readBytes=%d, getCount=%d, simulatedMs=%d%n",
        json,
        HistoryFixture.getCounter(member, "object_bytes", "read"),
        HistoryFixture.getCounter(member, "object_requests", "read"),
        fixture.scheduler.getWallTimeMs() - startTimeMs);
  }

  private static void measureKeyCompaction() {
    HistoryFixture fixture = createFixture();
    HistoryFixture.Member member = fixture.members.getFirst();
    PartitionModel model = fixture.createPartition(Map.of("cleanup.policy", "compact"));
    while (model.endOffset < 18_000_000) {
      model.appendRecords(
          Compression.NONE,
          Stream.generate(
                  () ->
                      new SimpleRecord(
                          1,
                          ByteBuffer.allocate(4).putInt(0, fixture.random.nextInt(3_000_000)),
                          fixture.createRecord(16).value()))
              .limit(500)
              .toArray(SimpleRecord[]::new));
    }
    fixture.uploadFlush();
    long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    fixture.scheduler.runFor(60_000);
    long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs;
    long recordCount = 0;
    for (long offset = 0; offset < model.endOffset; ) {
      ReadResult result =
          fixture.scheduler.awaitResult(fixture.startRead(member, model, offset, 1));
      recordCount += RecordBatches.wrapBatch(result.batches(), 0).countOrNull();
      offset = result.nextOffset();
    }
    System.out.printf(
        "Key compaction after 60 simulated seconds: recordCount=%d, passCount=%d, transferredBytes=%d, cpuSeconds=%.1f%n",
        recordCount,
        HistoryFixture.getCounter(member, "jobs", "KeyCompaction"),
        HistoryFixture.getCounter(member, "object_bytes", "maintenance"),
        cpuNs / 1e9);
  }
}
