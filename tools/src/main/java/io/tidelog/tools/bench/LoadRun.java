package io.tidelog.tools.bench;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.bench.client.ClientPool;
import io.tidelog.tools.bench.client.StockClientFactory;
import io.tidelog.tools.bench.client.StockClientPool;
import io.tidelog.tools.bench.measure.DeliveryRecorder;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.protocol.ProtocolClientPool;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.checker.DigestChecker;
import io.tidelog.tools.checker.LoadAnomaly;
import io.tidelog.tools.checker.RecordDigests;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.LoadPeriod;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Runs and samples the clients of one process on existing topics. Confined to the calling thread,
 * except for {@link #mayConsume}.
 */
final class LoadRun {
  private static final long SECOND_NS = 1_000_000_000;

  private final ClusterClient cluster;
  private final BenchOptions options;
  private final Traffic traffic;
  private final TopicLayout layout;
  private final RunCoordinator coordinator;
  private final Benchmark.Listener listener;
  private final RunMetrics metrics;
  private final DigestChecker checker;

  /** The partitions whose end offsets this process verifies, even without groups. */
  private final List<Integer> consumedIndexes;

  private final List<DeliveryRecorder> groups;

  private final boolean isReplay;
  private final int consumersPerGroup;
  private final int warmupSeconds;
  private volatile OptionalLong startTimeNs = OptionalLong.empty();

  LoadRun(
      ClusterClient cluster,
      BenchOptions options,
      Traffic traffic,
      ProcessShare share,
      String runId,
      RunCoordinator coordinator,
      Benchmark.Listener listener) {
    this.cluster = cluster;
    this.options = options;
    this.traffic = traffic;
    this.coordinator = coordinator;
    this.listener = listener;
    layout = traffic.layout();
    consumersPerGroup = options.getConsumersPerGroup(share);
    isReplay = options.replayStart != null;
    warmupSeconds = isReplay ? 0 : options.warmupSeconds;
    consumedIndexes =
        IntStream.range(0, Math.max(1, options.groupCount))
            .boxed()
            .flatMap(groupIndex -> share.listConsumedIndexes(groupIndex).stream())
            .distinct()
            .toList();
    if (isReplay) {
      waitForStartTime();
    }
    long lookupStartNs = System.nanoTime();
    long[] initialEndOffsets = cluster.listOffsets(layout, consumedIndexes, OffsetSpec.latest());
    metrics = new RunMetrics(layout, initialEndOffsets, options.groupCount);
    checker = metrics.checker();
    long[] startOffsets = initialEndOffsets.clone();
    if (options.replayStart != null) {
      long[] foundOffsets =
          cluster.listOffsets(
              layout,
              consumedIndexes,
              OffsetSpec.forTimestamp(Math.max(0, options.replayStart.toEpochMilli())));
      Arrays.setAll(
          startOffsets,
          index -> foundOffsets[index] < 0 ? initialEndOffsets[index] : foundOffsets[index]);
      listener.onStep(
          "Found the offsets of %d partitions in %d ms"
              .formatted(consumedIndexes.size(), (System.nanoTime() - lookupStartNs) / 1_000_000));
    }
    groups =
        IntStream.range(0, options.groupCount)
            .mapToObj(
                index ->
                    new DeliveryRecorder(
                        "bench-"
                            + runId
                            + "-group-"
                            + index
                            + (options.processCount > 1 ? "-" + options.processIndex : ""),
                        index,
                        traffic,
                        metrics,
                        share.listConsumedIndexes(index),
                        startOffsets))
            .toList();
  }

  BenchResult measureLoad(
      int brokerCount,
      Map<String, Supplier<List<Long>>> pidsByName,
      Supplier<ServerMetrics.Scrape> scrapeServers) {
    var assignment =
        new ClientPool.Assignment(
            traffic,
            metrics,
            groups,
            consumersPerGroup,
            options.commitIntervalMs,
            this::mayConsume);
    ServerMetrics serverMetrics;
    Timeline timeline;
    RecordDigests acknowledged;
    try (ClientPool clients = createClients(assignment)) {
      listener.onStep(
          "Starting "
              + traffic.producerCount()
              + " producers and "
              + groups.size()
              + " consumer groups");
      clients.startClients();
      // Also before a warm-up: a node's first scrape loads classes, which must not be measured.
      ServerMetrics.Scrape initialScrape = scrapeServers.get();
      coordinator.waitForProcesses("clients");
      if (!isReplay) {
        waitForStartTime();
      }
      timeline = new Timeline(metrics, pidsByName);
      ServerMetrics.Scrape startScrape =
          sampleLoad(clients, timeline, scrapeServers).orElse(initialScrape);
      serverMetrics = ServerMetrics.subtractScrapes(startScrape, scrapeServers.get());
      listener.onStep("Verifying");
      if (!cluster.startStep("Flushing").pollUntil(clients::isLoadFinished)) {
        checker
            .getViolations()
            .addViolation(
                LoadAnomaly.FAILED_SEND,
                "sends are outstanding after --timeout %d",
                options.timeoutSeconds);
      }
      acknowledged = coordinator.sumDigests(checker.getAcknowledged());
      if (!isReplay) {
        cluster.startStep("Catching up").pollUntil(() -> haveGroupsReachedEnd(acknowledged));
      }
      timeline.addRemainingLatencies();
    }
    try {
      verifyCommits();
      if (!isReplay) {
        verifyRecords(acknowledged);
      }
    } catch (OperationException e) {
      checker.getViolations().addViolation(LoadAnomaly.CLIENT_ERROR, "%s", e.getMessage());
    }
    return createResult(brokerCount, timeline, serverMetrics);
  }

  private boolean haveGroupsReachedEnd(RecordDigests acknowledged) {
    for (DeliveryRecorder group : groups) {
      for (int index : group.consumedIndexes()) {
        if (group.getNextOffset(index) < checker.computeEndOffset(index, acknowledged)) {
          return false;
        }
      }
    }
    return true;
  }

  private void verifyCommits() {
    for (DeliveryRecorder group : groups) {
      Map<TopicPartition, Long> committed =
          cluster.readCommittedOffsets(group.groupId(), group.getPositions().keySet());
      for (int index : group.consumedIndexes()) {
        group.checks().checkCommit(index, committed.get(layout.getPartition(index)));
      }
    }
  }

  private void verifyRecords(RecordDigests acknowledged) {
    long[] endOffsets = cluster.listOffsets(layout, consumedIndexes, OffsetSpec.latest());
    consumedIndexes.forEach(
        index -> checker.checkEndOffset(index, endOffsets[index], acknowledged));
    for (DeliveryRecorder group : groups) {
      group.consumedIndexes().forEach(index -> group.checks().checkRecords(index, acknowledged));
    }
  }

  private ClientPool createClients(ClientPool.Assignment assignment) {
    boolean manualAssignment = options.manualAssignment || options.processCount > 1 || isReplay;
    return switch (options.getClient()) {
      case LIGHT ->
          new ProtocolClientPool(
              cluster,
              assignment,
              options.lightThreadCount,
              Duration.ofMillis(options.lightFetchIntervalMs));
      case JAVA ->
          new StockClientPool(
              cluster,
              assignment,
              new StockClientFactory(ClientLibrary.JAVA, cluster.getConfig()),
              manualAssignment);
      case LIBRDKAFKA -> {
        var config =
            new HashMap<String, Object>(Map.of("bootstrap.servers", cluster.getBootstrap()));
        config.putAll(options.librdkafkaConfigs);
        yield new StockClientPool(
            cluster,
            assignment,
            new StockClientFactory(new Librdkafka(options.librdkafkaFile), config),
            manualAssignment);
      }
    };
  }

  private void waitForStartTime() {
    if (options.startTime != null) {
      Duration delay = Duration.between(Instant.now(), options.startTime);
      if (delay.isNegative()) {
        throw new OperationException(
            "The clients were ready "
                + delay.negated().toMillis()
                + " ms after --start-time "
                + options.startTime,
            null);
      }
      listener.onStep("Waiting " + delay.toSeconds() + " s for --start-time");
      Deadline.sleepUntil(System.nanoTime() + delay.toNanos());
    }
  }

  /** Returns the scrape at the end of the warm-up, if there is one. */
  private Optional<ServerMetrics.Scrape> sampleLoad(
      ClientPool clients, Timeline timeline, Supplier<ServerMetrics.Scrape> scrapeServers) {
    int totalSeconds = warmupSeconds + options.durationSeconds;
    var period = new LoadPeriod(Duration.ofSeconds(totalSeconds));
    long startNs = period.getStartTimeNs();
    startTimeNs = OptionalLong.of(startNs);
    clients.startLoad(period);
    CompletableFuture<ServerMetrics.Scrape> scrape = null;
    boolean isReplayFinished = false;
    for (int second = 1; second <= totalSeconds && !isReplayFinished; second++) {
      long sampleTimeNs = startNs + second * SECOND_NS;
      if (isReplay) {
        isReplayFinished =
            new Deadline("Replaying", Duration.ofNanos(sampleTimeNs - System.nanoTime()))
                .pollUntil(() -> haveGroupsReachedEnd(checker.getAcknowledged()));
      } else {
        Deadline.sleepUntil(sampleTimeNs);
      }
      listener.onSample(timeline.takeSample(second <= warmupSeconds));
      if (second == warmupSeconds) {
        // An unresponsive node must not delay the next sample.
        scrape = CompletableFuture.supplyAsync(scrapeServers);
      }
      if (listener.isStopRequested()) {
        period.endNow();
        break;
      }
    }
    return Optional.ofNullable(scrape).map(CompletableFuture::join);
  }

  private boolean mayConsume() {
    return !isReplay
        || (startTimeNs.isPresent()
            && metrics.deliveries().getTotalBytes()
                <= traffic.getBytesPerSecond(0)
                    * (System.nanoTime() - startTimeNs.getAsLong())
                    / 1e9);
  }

  private BenchResult createResult(
      int brokerCount, Timeline timeline, ServerMetrics serverMetrics) {
    double seconds = timeline.measuredSeconds;
    List<Long> deliveredCounts =
        groups.stream().map(group -> group.checks().getDeliveredCount()).toList();
    long sizeBytes = isReplay ? timeline.measuredOutBytes : timeline.measuredInBytes;
    long recordCount =
        isReplay
            ? deliveredCounts.stream().mapToLong(count -> count).sum()
            : timeline.measuredRecordCount;
    double offeredBytesPerSecond =
        isReplay
            ? 0
            : IntStream.range(0, options.durationSeconds)
                .mapToDouble(
                    second -> traffic.getBytesPerSecond((warmupSeconds + second) * SECOND_NS))
                .average()
                .orElseThrow();
    Map<LoadAnomaly, Long> violationCounts = checker.getViolations().getCounts();
    return new BenchResult(
        BenchResult.FORMAT_VERSION,
        isReplay ? "replay" : options.shape.toString(),
        options.getClient().name().toLowerCase(Locale.ROOT),
        brokerCount,
        layout.getTopics().size(),
        layout.getPartitionCount(),
        traffic.producerCount(),
        seconds,
        offeredBytesPerSecond / 1e6,
        timeline.measuredInBytes / 1e6 / seconds,
        timeline.measuredOutBytes / 1e6 / seconds,
        recordCount / seconds,
        BenchResult.Latency.summarizeHistogram(timeline.acknowledgementTotal),
        BenchResult.Latency.summarizeHistogram(timeline.deliveryTotal),
        timeline.longestPauses,
        timeline.getCpuUsage(sizeBytes, recordCount),
        timeline.measuredStealSeconds / seconds,
        serverMetrics.getStageTimes(),
        serverMetrics.getVolumeTraffic(),
        checker.getAcknowledged().getTotalRecordCount(),
        deliveredCounts,
        groups.stream().mapToLong(group -> group.checks().getRedeliveredCount()).sum(),
        violationCounts.isEmpty(),
        violationCounts,
        checker.getViolations().getExamples(),
        timeline.samples);
  }
}
