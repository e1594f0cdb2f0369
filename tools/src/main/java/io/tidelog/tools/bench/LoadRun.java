package io.tidelog.tools.bench;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.bench.client.ClientPool;
import io.tidelog.tools.bench.client.StockClientFactory;
import io.tidelog.tools.bench.client.StockClientPool;
import io.tidelog.tools.bench.measure.DeliveryVerifier;
import io.tidelog.tools.bench.measure.LoadViolations;
import io.tidelog.tools.bench.measure.RecordDigests;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.protocol.ProtocolClientPool;
import io.tidelog.tools.bench.traffic.LoadPeriod;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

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
  private final RunVerifier verifier;
  private final List<DeliveryVerifier> groups;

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
    metrics =
        RunMetrics.createMetrics(
            layout.getPartitionCount(), options.groupCount, new LoadViolations());
    // Without groups, the end offsets are still verified.
    List<Integer> consumedIndexes =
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
                    new DeliveryVerifier(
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
    verifier =
        new RunVerifier(
            cluster, layout, metrics.violations(), groups, consumedIndexes, initialEndOffsets);
  }

  BenchResult measureLoad(int brokerCount, Map<String, Supplier<List<Long>>> pidsByName) {
    var assignment =
        new ClientPool.Assignment(
            traffic,
            metrics,
            groups,
            consumersPerGroup,
            options.commitIntervalMs,
            this::mayConsume);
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
      coordinator.waitForProcesses("clients");
      if (!isReplay) {
        waitForStartTime();
      }
      timeline = new Timeline(metrics, pidsByName);
      sampleLoad(clients, timeline);
      listener.onStep("Verifying");
      if (!cluster.startStep("Flushing").pollUntil(clients::isLoadFinished)) {
        metrics
            .violations()
            .addViolation(
                LoadViolations.Kind.FAILED_SEND,
                "sends are outstanding after --timeout " + options.timeoutSeconds);
      }
      acknowledged = coordinator.sumDigests(metrics.acknowledged());
      if (!isReplay) {
        cluster
            .startStep("Catching up")
            .pollUntil(() -> verifier.haveGroupsReachedEnd(acknowledged));
      }
      timeline.addRemainingLatencies();
    }
    try {
      verifier.verifyCommits();
      if (!isReplay) {
        verifier.verifyRecords(acknowledged);
      }
    } catch (OperationException e) {
      metrics
          .violations()
          .addViolation(LoadViolations.Kind.CLIENT_ERROR, String.valueOf(e.getMessage()));
    }
    return createResult(brokerCount, timeline);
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

  private void sampleLoad(ClientPool clients, Timeline timeline) {
    int totalSeconds = warmupSeconds + options.durationSeconds;
    var period = new LoadPeriod(Duration.ofSeconds(totalSeconds));
    long startNs = period.getStartTimeNs();
    startTimeNs = OptionalLong.of(startNs);
    clients.startLoad(period);
    boolean isReplayFinished = false;
    for (int second = 1; second <= totalSeconds && !isReplayFinished; second++) {
      long sampleTimeNs = startNs + second * SECOND_NS;
      if (isReplay) {
        isReplayFinished =
            new Deadline("Replaying", Duration.ofNanos(sampleTimeNs - System.nanoTime()))
                .pollUntil(() -> verifier.haveGroupsReachedEnd(metrics.acknowledged()));
      } else {
        Deadline.sleepUntil(sampleTimeNs);
      }
      listener.onSample(timeline.takeSample(second <= warmupSeconds));
      if (listener.isStopRequested()) {
        period.endNow();
        return;
      }
    }
  }

  private boolean mayConsume() {
    return !isReplay
        || (startTimeNs.isPresent()
            && metrics.deliveries().getTotalBytes()
                <= traffic.getBytesPerSecond(0)
                    * (System.nanoTime() - startTimeNs.getAsLong())
                    / 1e9);
  }

  private BenchResult createResult(int brokerCount, Timeline timeline) {
    double seconds = timeline.getMeasuredSeconds();
    List<Long> deliveredCounts = groups.stream().map(DeliveryVerifier::getDeliveredCount).toList();
    long sizeBytes = isReplay ? timeline.getMeasuredOutBytes() : timeline.getMeasuredInBytes();
    long recordCount =
        isReplay
            ? deliveredCounts.stream().mapToLong(count -> count).sum()
            : timeline.getMeasuredRecordCount();
    double offeredBytesPerSecond =
        isReplay
            ? 0
            : IntStream.range(0, options.durationSeconds)
                .mapToDouble(
                    second -> traffic.getBytesPerSecond((warmupSeconds + second) * SECOND_NS))
                .average()
                .orElseThrow();
    Map<LoadViolations.Kind, Long> violationCounts = metrics.violations().getCounts();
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
        timeline.getMeasuredInBytes() / 1e6 / seconds,
        timeline.getMeasuredOutBytes() / 1e6 / seconds,
        recordCount / seconds,
        timeline.getAcknowledgementLatency(),
        timeline.getEndToEndLatency(),
        timeline.getLongestPauses(),
        timeline.getCpuUsage(sizeBytes, recordCount),
        metrics.acknowledged().getTotalRecordCount(),
        deliveredCounts,
        groups.stream().mapToLong(DeliveryVerifier::getRedeliveredCount).sum(),
        violationCounts.isEmpty(),
        violationCounts,
        metrics.violations().getExamples(),
        timeline.getSamples());
  }
}
