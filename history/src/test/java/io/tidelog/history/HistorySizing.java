package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.UsageTable;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.maintenance.MaintenanceRunner;
import io.tidelog.history.read.ColdReader;
import io.tidelog.history.read.OffsetRange;
import io.tidelog.history.upload.FlushUploader;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.Command;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the real upload, compaction, index and deletion code on a simulated clock, with sizes in
 * place of payloads. The arguments are KEY=VALUE pairs: history settings, and the workload below.
 * See docs/internals/history.md.
 */
public final class HistorySizing {
  /**
   * The figures of one run. Rates are over its last quarter, and sizes are at its end.
   *
   * @param writesPerGb PUT requests for data objects, which grow with the traffic
   * @param fixedWritesPerHour PUT requests for the index, and DELETE and LIST requests
   */
  record Figures(
      long partitionCount,
      double writesPerGb,
      double fixedWritesPerHour,
      double totalWritesPerGb,
      double writtenPerIngestedByte,
      double erasureWrittenPerIngestedByte,
      double storedPerLiveByte,
      long maxSnapshotBytes,
      long maxCommandBytes,
      double rootBytesPerPartitionAndHour,
      double indexReadsPerHour,
      long objectCount,
      long meanExtentBytes,
      long maxSeekIndexReadCount,
      long maxSeekIndexMs,
      long maxSeekIndexBytes,
      long extentCount,
      long indexBytes,
      long maxRootObjectBytes,
      ControllerLoad controllerLoad) {}

  /** The history's work in the controller, without RPC and replication. */
  record ControllerLoad(
      double commandsPerSecond,
      double commandBytesPerSecond,
      double cores,
      double maxOperationMs) {}

  private static final class SimulatedPartition {
    long partitionId;
    double bytesPerMs;
    long retentionMs;
    long endOffset;
  }

  private static final int TOPIC_COUNT = 1500;
  private static final long HOUR_MS = 3_600_000;

  /**
   * Each topic's retention as a share of the longest: of 7 days, these are 7 d, 3 d, 1 d, 6 h and 1
   * h.
   */
  private static final int[] RETENTION_SHARES_OF_168 = {
    168, 168, 72, 168, 24, 168, 168, 6, 168, 72, 168, 24, 168, 1, 168, 168
  };

  private static final Setting<Integer> FLEET_SIZE =
      Setting.ofInt("fleet.brokers", 120, 1, 1000, "The brokers that share the partitions.");
  private static final Setting<Integer> BROKER_COUNT =
      Setting.ofInt("simulated.brokers", 1, 1, 1000, "How many of them are simulated.");
  private static final Setting<Long> FLEET_RATE =
      Setting.ofLong(
          "fleet.bytes.per.second", 3_000_000_000L, 1, Long.MAX_VALUE, "The ingest rate.");
  private static final Setting<Integer> PARTITION_COUNT =
      Setting.ofInt("fleet.partitions", 40_000, TOPIC_COUNT, 1_000_000, "The partition count.");
  private static final Setting<Boolean> ZIPF =
      Setting.ofBoolean("zipf", true, "Whether topic popularity follows Zipf's law.");
  private static final Setting<Long> DURATION_MS =
      Setting.ofLong("duration.ms", 192 * HOUR_MS, 1, Long.MAX_VALUE, "The simulated time.");
  private static final Setting<Long> RETENTION_MS =
      Setting.ofLong("retention.ms", 168 * HOUR_MS, 168, Long.MAX_VALUE, "The longest retention.");
  private static final Setting<Integer> FLUSH_BYTES =
      Setting.ofInt(
          "flush.bytes", 512 << 20, 1, Integer.MAX_VALUE, "The size of a flush within 30 s.");

  private final Settings settings;
  private final ManualScheduler scheduler = new ManualScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final FakeController controller = new FakeController(scheduler, random);
  private final SizedStore store = new SizedStore(scheduler);

  private final List<SimulatedPartition> partitions = new ArrayList<>();
  private final List<MaintenanceRunner> runners = new ArrayList<>();
  private final ByteBuf blankPayload =
      Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(new byte[16 << 20]));
  private ClusterView initialView = ClusterView.EMPTY;
  private long ingestedBytes;
  private long commandCount;
  private long commandBytes;
  private long controllerCpuNs;
  private long maxOperationNs;
  private boolean stopped;

  HistorySizing(Map<String, String> arguments) {
    Map<String, String> values =
        new HashMap<>(arguments); // Erasure reads the data objects, which have no content here.
    values.put("history.erase.deadline.ms", "" + TimeUnit.DAYS.toMillis(3650));
    values.put("history.compression.enabled", "false");
    settings = new Settings(values);
  }

  public static void main(String[] arguments) {
    Map<String, String> values =
        Arrays.stream(arguments)
            .map(argument -> argument.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    System.out.println(
        String.join(" ", arguments) + "\n  " + new HistorySizing(values).runSimulation());
  }

  Figures runSimulation() {
    List<List<SimulatedPartition>> fleet = assignPartitions();
    int brokerCount = settings.getValue(BROKER_COUNT);
    IntStream.range(0, brokerCount)
        .forEach(
            brokerId ->
                startBroker(
                    brokerId, fleet.get((2 * brokerId + 1) * fleet.size() / (2 * brokerCount))));
    initialView = controller.getView();
    long durationMs = settings.getValue(DURATION_MS);
    scheduler.runFor(durationMs * 3 / 4);
    Arrays.fill(store.putCountByKind, 0);
    Arrays.fill(store.writtenBytesByKind, 0);
    store.otherWriteCount = 0;
    store.indexReadCount = 0;
    ingestedBytes = 0;
    measureController();
    long maxSnapshotBytes = 0;
    for (long elapsedMs = 0; elapsedMs < durationMs / 4; elapsedMs += 30_000) {
      scheduler.runFor(30_000);
      maxSnapshotBytes = Math.max(maxSnapshotBytes, controller.encodeSnapshot().length);
    }
    return collectFigures(durationMs, maxSnapshotBytes);
  }

  private void measureController() {
    RecordCodec<Command> codec = RecordCodec.of(Command.class);
    controller.setCommandListener(
        command -> {
          commandCount++;
          commandBytes += codec.encodeValue(command).length;
        });
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    controller.setOperationRunner(
        operation -> {
          long startNs = threads.getCurrentThreadCpuTime();
          operation.run();
          long cpuNs = threads.getCurrentThreadCpuTime() - startNs;
          controllerCpuNs += cpuNs;
          maxOperationNs = Math.max(maxOperationNs, cpuNs);
        });
  }

  private Figures collectFigures(long durationMs, long maxSnapshotBytes) {
    double hours = (double) durationMs / 4 / HOUR_MS;
    double gigabytes = ingestedBytes / 1e9;
    double dataWrites =
        (double) store.putCountByKind[ObjectFooter.Kind.DATA.ordinal()]
            + (double) store.putCountByKind[ObjectFooter.Kind.STAGED_DATA.ordinal()];
    double writes = (double) (Arrays.stream(store.putCountByKind).sum() + store.otherWriteCount);
    double writtenRatio =
        (double) Arrays.stream(store.writtenBytesByKind).sum() / (double) ingestedBytes;
    double storedRatio =
        (double) store.getStoredBytes()
            / partitions.stream()
                .mapToDouble(
                    partition ->
                        partition.bytesPerMs * (double) Math.min(durationMs, partition.retentionMs))
                .sum();
    double rootBytes =
        (double) store.writtenBytesByKind[ObjectFooter.Kind.ROOT_PAGES.ordinal()]
            / partitions.size()
            / hours;
    double indexReads = (double) store.indexReadCount / hours;
    double erasureRatio = (double) computeHourlyErasureBytes() * hours / (double) ingestedBytes;
    double seconds = hours * 3600;
    var controllerLoad =
        new ControllerLoad(
            (double) commandCount / seconds,
            (double) commandBytes / seconds,
            (double) controllerCpuNs / 1e9 / seconds,
            (double) maxOperationNs / 1e6);
    stopped = true;
    runners.forEach(MaintenanceRunner::close);
    scheduler.runFor(600_000);
    CompletableFuture<BucketVerifier.Report> verification =
        new BucketVerifier(createContext(), store, false).verifyBucket();
    scheduler.runUntil(verification::isDone, 10_000 * HOUR_MS);
    BucketVerifier.Report report = verification.join();
    assertEquals(List.of(), report.problems());
    store.stallsDataReads = true;
    long maxIndexReadCount = 0;
    long maxSeekMs = 0;
    long maxSeekBytes = 0;
    for (int seek = 0; seek < 1000; seek++) {
      long indexReadCount = store.indexReadCount;
      long indexReadBytes = store.indexReadBytes;
      maxSeekMs = Math.max(maxSeekMs, seekRandomly(seek % 2 == 0, durationMs));
      maxSeekBytes = Math.max(maxSeekBytes, store.indexReadBytes - indexReadBytes);
      maxIndexReadCount = Math.max(maxIndexReadCount, store.indexReadCount - indexReadCount);
    }
    return new Figures(
        partitions.size(),
        dataWrites / gigabytes,
        (writes - dataWrites) / hours,
        writes / gigabytes,
        writtenRatio,
        erasureRatio,
        storedRatio,
        maxSnapshotBytes,
        controller.getMaxCommandSizeBytes(),
        rootBytes,
        indexReads,
        report.objectCount(),
        report.dataBytes() / report.extentCount(),
        maxIndexReadCount,
        maxSeekMs,
        maxSeekBytes,
        report.extentCount(),
        store.getIndexBytes(),
        store.maxRootObjectBytes,
        controllerLoad);
  }

  /**
   * Returns the live bytes of the objects whose erasure became due in the last hour, under the
   * default deadline.
   */
  private long computeHourlyErasureBytes() {
    long dueTimeMs =
        scheduler.getWallTimeMs()
            - HistorySettings.readMaintenancePolicy(new Settings(Map.of())).eraseDelayMs();
    var reader = new BlockReader(createContext(), store, "verify");
    long liveBytes = 0;
    for (ShardHeader header : controller.createSnapshot().shards()) {
      for (UsageTable.Row row : scheduler.awaitResult(reader.readUsageTable(header.usageTable()))) {
        if (row.releaseTimeMs() <= dueTimeMs && row.releaseTimeMs() > dueTimeMs - HOUR_MS) {
          liveBytes += row.usage().liveBytes();
        }
      }
    }
    return liveBytes;
  }

  /** Returns the time until a reader with empty caches requests the data. */
  private long seekRandomly(boolean byOffset, long durationMs) {
    SimulatedPartition partition = partitions.get(random.nextInt(partitions.size()));
    long startOffset = controller.findPartition(partition.partitionId).logStartOffset();
    if (startOffset == partition.endOffset) {
      return 0;
    }
    var reader = new ColdReader(createContext(), store);
    long startTimeNs = scheduler.getTimeNs();
    long dataReadCount = store.dataReadCount;
    long timestamp =
        new ManualScheduler().getWallTimeMs()
            + durationMs
            - random.nextLong(Math.min(durationMs, partition.retentionMs));
    CompletableFuture<?> seek =
        byOffset
            ? reader.readBatches(
                new OffsetRange(
                    partition.partitionId,
                    random.nextLong(startOffset, partition.endOffset),
                    partition.endOffset),
                1,
                0,
                _ -> true)
            : reader.findOffset(
                new OffsetRange(partition.partitionId, startOffset, partition.endOffset),
                timestamp);
    scheduler.runUntil(() -> store.dataReadCount > dataReadCount || seek.isDone(), 10_000);
    assertFalse(seek.isCompletedExceptionally());
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - startTimeNs);
    scheduler.runFor(10_000);
    return elapsedMs;
  }

  /** Gives each partition, busiest first, to the broker with the least traffic. */
  private List<List<SimulatedPartition>> assignPartitions() {
    double[] weights =
        IntStream.rangeClosed(1, TOPIC_COUNT)
            .mapToDouble(rank -> settings.getValue(ZIPF) ? 1.0 / rank : 1)
            .toArray();
    double bytesPerMsAndWeight =
        settings.getValue(FLEET_RATE) / 1000.0 / Arrays.stream(weights).sum();
    List<List<SimulatedPartition>> fleet =
        Stream.<List<SimulatedPartition>>generate(ArrayList::new)
            .limit(settings.getValue(FLEET_SIZE))
            .toList();
    int fleetPartitionCount = settings.getValue(PARTITION_COUNT);
    double[] loads = new double[fleet.size()];
    for (int topic = 0; topic < TOPIC_COUNT; topic++) {
      long retentionMs =
          settings.getValue(RETENTION_MS)
              * RETENTION_SHARES_OF_168[topic % RETENTION_SHARES_OF_168.length]
              / 168;
      controller.putTopic(
          topic + 1, "topic-" + topic, Map.of("retention.ms", String.valueOf(retentionMs)));
      int partitionCount =
          fleetPartitionCount / TOPIC_COUNT + (topic < fleetPartitionCount % TOPIC_COUNT ? 1 : 0);
      for (int index = 0; index < partitionCount; index++) {
        var partition = new SimulatedPartition();
        partition.partitionId = PartitionIds.of(topic + 1, index);
        partition.bytesPerMs = bytesPerMsAndWeight * weights[topic] / partitionCount;
        partition.retentionMs = retentionMs;
        int brokerId =
            IntStream.range(0, loads.length)
                .boxed()
                .min(Comparator.comparingDouble(id -> loads[id]))
                .orElseThrow();
        loads[brokerId] += partition.bytesPerMs;
        fleet.get(brokerId).add(partition);
      }
    }
    return fleet;
  }

  private HistoryContext createContext() {
    return createContext(controller::getView);
  }

  private HistoryContext createContext(Supplier<ClusterView> view) {
    return new HistoryContext(
        settings, scheduler, scheduler, controller, view, new PrometheusRegistry());
  }

  private void startBroker(int brokerId, List<SimulatedPartition> owned) {
    long brokerEpoch = controller.registerBroker(brokerId);
    long walEpoch = controller.createWal(brokerId);
    owned.forEach(partition -> controller.createPartition(partition.partitionId, walEpoch));
    partitions.addAll(owned);
    // Nothing moves, and a new view after each commit would take much of the simulation's time.
    HistoryContext context = createContext(() -> initialView);
    runners.add(
        new MaintenanceRunner(
            context,
            store,
            new BlockReader(context, store, MaintenanceRunner.PURPOSE),
            extents ->
                CompletableFuture.completedFuture(
                    extents.stream()
                        .map(extent -> blankPayload.slice(0, (int) extent.dataSizeBytes()))
                        .toList()),
            _ -> {},
            () -> brokerEpoch,
            new SchedulerClock(scheduler)));
    runners.getLast().startPolling();
    long intervalMs =
        Math.min(
            30_000,
            (long)
                (settings.getValue(FLUSH_BYTES)
                    / owned.stream().mapToDouble(partition -> partition.bytesPerMs).sum()));
    var uploader = new FlushUploader(context, store, new SchedulerClock(scheduler));
    long startTimeMs = scheduler.getWallTimeMs();
    scheduler.scheduleMs(
        random.nextLong(intervalMs),
        () -> uploadFlush(uploader, walEpoch, owned, startTimeMs, intervalMs));
  }

  private void uploadFlush(
      FlushUploader uploader,
      long walEpoch,
      List<SimulatedPartition> owned,
      long startTimeMs,
      long intervalMs) {
    if (stopped) {
      return;
    }
    long timeMs = scheduler.getWallTimeMs();
    List<TailSlice> slices = new ArrayList<>();
    for (SimulatedPartition partition : owned) {
      long recordCount =
          drawPoisson(
              partition.bytesPerMs
                  * (double) (timeMs - startTimeMs)
                  / SizedSlice.RECORD_SIZE_BYTES);
      if (recordCount > 0) {
        slices.add(
            new SizedSlice(
                partition.partitionId,
                partition.endOffset,
                partition.endOffset + recordCount,
                startTimeMs,
                timeMs));
        partition.endOffset += recordCount;
        ingestedBytes += slices.getLast().getSizeBytes();
      }
    }
    scheduler.onCompletion(
        uploader.uploadFlush(walEpoch, walEpoch, slices, intervalMs),
        _ ->
            scheduler.scheduleMs(
                timeMs + intervalMs - scheduler.getWallTimeMs(),
                () -> uploadFlush(uploader, walEpoch, owned, timeMs, intervalMs)),
        failure -> {
          throw new AssertionError(failure);
        });
  }

  private long drawPoisson(double mean) {
    if (mean > 20) {
      return Math.round(random.nextGaussian(mean, Math.sqrt(mean)));
    }
    long count = 0;
    for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
      count++;
    }
    return count;
  }
}
