package io.tidelog.tools.failover;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.log.LogSettings;
import io.tidelog.tools.bench.BenchOptions;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.bench.Benchmark;
import io.tidelog.tools.bench.ProgressPrinter;
import io.tidelog.tools.bench.ResultFormatter;
import io.tidelog.tools.harness.ClusterHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Repeats a scenario's event under verified load, and collects the figures of every run. */
final class ScenarioRunner implements Scenario.Figures {
  private static final String COMMON_LOAD_ARGUMENTS =
      "--warmup 4 --commit-interval-ms 100 --consumers 2 --idle-producers 1000";

  private final Scenario scenario;
  private final ScenarioOptions options;
  private final List<String> loadArguments;
  private final Map<String, List<Double>> valuesByName = new LinkedHashMap<>();
  private @Nullable ClusterHarness harness;
  private @Nullable CompletableFuture<Void> event;

  /** Throws picocli's ParameterException if {@code loadArguments} are invalid. */
  ScenarioRunner(Scenario scenario, ScenarioOptions options, List<String> loadArguments) {
    this.scenario = scenario;
    this.options = options;
    this.loadArguments = loadArguments;
    createLoadOptions("");
    createLoadOptions("--duration " + options.initialLoadSeconds);
  }

  /** Creates the topics and their producer state, with a load that also warms up every JVM. */
  void prepareCluster(ClusterHarness target) {
    runLoad(target, "--warmup 0 --duration " + options.initialLoadSeconds);
    new IdlePartitions(options).createPartitions(target);
    if (options.idlePartitionCount > 0) {
      // The first event should not find the brokers still creating these partitions.
      runLoad(target, "--warmup 0 --duration 10 --idle-producers 0");
    }
  }

  void runScenario(ClusterHarness target) {
    // Successive runs with the object store down would otherwise fill the WALs.
    long flushBytes = target.getCluster().getClientSettings().getValue(LogSettings.FLUSH_BYTES);
    Polling.waitUntil(
        "no broker has more than flush.bytes=" + flushBytes + " to upload",
        ClusterHarness.TIMEOUT,
        () ->
            target.getAdmin().describeCluster().brokers().stream()
                .allMatch(broker -> broker.unuploadedBytes() <= flushBytes));
    scenario.prepareRun(target);
    if (options.objectStoreDown) {
      target.setObjectStoreAvailable(false);
    }
    harness = target;
    event = null;
    BenchResult result = runLoad(target, "--idle-producers 0");
    awaitEvent();
    addFigure("longest write pause, ms", result.longestPauseMs().write());
    // A pause ends when any producer's batch is acknowledged, so it hides a single stuck producer.
    addFigure("slowest acknowledgement, ms", result.acknowledgementMs().max());
    addFigure("longest consume pause, ms", result.longestPauseMs().consume());
    addFigure("longest commit pause, ms", result.longestPauseMs().commit());
    addFigure(
        "write pause in the second before the event, ms",
        result.timeline().stream()
            .filter(sample -> !sample.warmup())
            .findFirst()
            .map(sample -> sample.longestPauseMs().write())
            .orElse(Double.NaN));
    addFigure("ingest, MB/s", result.inMbPerSecond());
    scenario.finishRun(target, result, this);
    target.setObjectStoreAvailable(true);
  }

  /** Returns a table with one row per figure. */
  synchronized String formatFigures() {
    String format = "%-48s %6s %9s %9s %9s %9s%n";
    return String.format(format, "", "count", "min", "median", "p99", "max")
        + valuesByName.entrySet().stream()
            .map(
                entry ->
                    String.format(
                        format,
                        entry.getKey(),
                        entry.getValue().size(),
                        formatQuantile(entry.getValue(), 0),
                        formatQuantile(entry.getValue(), 0.5),
                        formatQuantile(entry.getValue(), 0.99),
                        formatQuantile(entry.getValue(), 1)))
            .collect(Collectors.joining());
  }

  @Override
  public synchronized void addFigure(String name, double value) {
    System.err.printf(Locale.ROOT, "%s: %.1f%n", name, value);
    valuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  private void startEventIfDue(BenchResult.Sample sample) {
    ClusterHarness target = harness;
    if (target != null && event == null && !sample.warmup()) {
      event =
          CompletableFuture.runAsync(
              () -> scenario.runEvent(target, this), Thread::startVirtualThread);
    }
  }

  private void awaitEvent() {
    if (event == null) {
      throw new OperationException("The load ended before the event began.");
    }
    if (!event.isDone()) {
      addFigure("runs whose event outlasted the load", 1);
    }
    try {
      event.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @CanIgnoreReturnValue
  private BenchResult runLoad(ClusterHarness target, String overrides) {
    BenchResult result =
        Benchmark.runLoad(
            options.haproxy != null
                ? ResettingProxy.BOOTSTRAP
                : options.bootstrapAll ? listBrokerAddresses(target) : target.getBootstrap(),
            createLoadOptions(overrides),
            Map.of(),
            new ProgressPrinter(System.err, this::startEventIfDue));
    if (!result.verified()) {
      throw new OperationException("Verification failed:\n" + ResultFormatter.formatResult(result));
    }
    return result;
  }

  @CanIgnoreReturnValue
  private BenchOptions createLoadOptions(String overrides) {
    return BenchOptions.parseArguments(
        Stream.of(
                splitArguments(COMMON_LOAD_ARGUMENTS + " " + scenario.getLoadArguments()),
                loadArguments.stream(),
                splitArguments("--topic-prefix " + Measurements.TOPIC_PREFIX + " " + overrides))
            .flatMap(arguments -> arguments)
            .toArray(String[]::new));
  }

  private static String listBrokerAddresses(ClusterHarness target) {
    return target.getAdmin().fetchView().brokers().values().stream()
        .map(broker -> broker.kafkaAddress().toString())
        .collect(Collectors.joining(","));
  }

  private static Stream<String> splitArguments(String text) {
    return Arrays.stream(text.strip().split(" ", -1));
  }

  private static String formatQuantile(List<Double> values, double quantile) {
    int rank = Math.max(1, (int) Math.ceil(quantile * values.size()));
    return String.format(Locale.ROOT, "%.1f", values.stream().sorted().toList().get(rank - 1));
  }
}
