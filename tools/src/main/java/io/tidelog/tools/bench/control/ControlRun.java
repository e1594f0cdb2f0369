package io.tidelog.tools.bench.control;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.bench.measure.CpuMeter;
import io.tidelog.tools.client.ArrivalSchedule;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.LoadPeriod;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * What the scenarios of one run share, and their two kinds of measurement.
 *
 * @param prefix starts the name of every topic, group and transactional id of the run
 */
record ControlRun(
    ClusterClient cluster, ControlOptions options, String prefix, CpuMeter serverCpu) {
  private static final int SIGNIFICANT_DIGITS = 3;

  /** Runs {@code task} with each index in its own thread, and waits for all. */
  static void runConcurrently(int threadCount, IntConsumer task) {
    try {
      CompletableFuture.allOf(
              IntStream.range(0, threadCount)
                  .mapToObj(
                      index ->
                          CompletableFuture.runAsync(
                              () -> task.accept(index), Thread.ofPlatform().daemon()::start))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw new OperationException("A client failed: " + e.getCause(), e);
    }
  }

  static void verifyResult(String subject, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new OperationException(
          "Wrong " + subject + ": expected=" + expected + ", actual=" + actual, null);
    }
  }

  Map<String, Object> buildClientConfig(Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(cluster.getConfig());
    config.putAll(overrides);
    return config;
  }

  /** Reports the elapsed time and the server's CPU time of {@code step}. */
  void measureStep(String name, Runnable step) {
    serverCpu.takeCpuSeconds();
    long startTimeNs = System.nanoTime();
    step.run();
    double elapsedSeconds = (System.nanoTime() - startTimeNs) / 1e9;
    printLine(name, "%.2f s, server CPU %.2f s", elapsedSeconds, serverCpu.takeCpuSeconds());
  }

  /**
   * Reports the latency and the server's CPU time of {@code operation}, which each client calls at
   * its share of a Poisson process. Latency counts from the intended start, so it includes the wait
   * for the client's previous operation.
   */
  <C> void measureOpenLoop(String name, List<C> clients, int ratePerSecond, Consumer<C> operation) {
    var _ = applyLoad(clients, ratePerSecond, operation);
    serverCpu.takeCpuSeconds();
    Histogram latenciesUs = applyLoad(clients, ratePerSecond, operation);
    printLine(
        name,
        "%.0f/s, p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, server CPU %.0f us each",
        latenciesUs.getTotalCount() / (double) options.durationSeconds,
        latenciesUs.getValueAtPercentile(50) / 1e3,
        latenciesUs.getValueAtPercentile(99) / 1e3,
        latenciesUs.getValueAtPercentile(99.9) / 1e3,
        serverCpu.takeCpuSeconds() * 1e6 / Math.max(1, latenciesUs.getTotalCount()));
  }

  private <C> Histogram applyLoad(List<C> clients, int ratePerSecond, Consumer<C> operation) {
    var latenciesUs = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    var period = new LoadPeriod(Duration.ofSeconds(options.durationSeconds));
    double clientRate = (double) ratePerSecond / clients.size();
    runConcurrently(
        clients.size(),
        index ->
            ArrivalSchedule.createPoisson(period, _ -> clientRate)
                .runAll(
                    LockSupport::parkNanos,
                    intendedTimeNs -> {
                      operation.accept(clients.get(index));
                      latenciesUs.recordValue((System.nanoTime() - intendedTimeNs) / 1000);
                    }));
    return latenciesUs;
  }

  @FormatMethod
  private void printLine(String name, @FormatString String format, Object... values) {
    System.out.println("%-44s".formatted(name) + String.format(Locale.ROOT, format, values));
  }
}
