package io.tidelog.tools.faults;

import io.tidelog.tools.bench.BenchOptions;
import io.tidelog.tools.bench.BenchResult;
import io.tidelog.tools.bench.Benchmark;
import io.tidelog.tools.bench.ResultFormatter;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the load generator beside the recorded clients, which are too slow for a real load. */
final class BackgroundLoad implements Benchmark.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundLoad.class);

  /** The offered rate over the mean that a run must reach, since the load ends unflushed. */
  private static final double OFFERED_RATE_FACTOR = 1.1;

  private static final String ARGUMENTS =
      "--partitions 1000 --warmup 0 --duration 1000000 --timeout 300"
          + " --producers 8 --consumers 2 --topic-prefix load"
          + " --topic-config retention.ms=180000 --topic-config message.timestamp.after.max.ms="
          + Long.MAX_VALUE;

  private final CompletableFuture<Void> firstSample = new CompletableFuture<>();
  private final CompletableFuture<BenchResult> result;
  private final int minMbPerSecond;
  private volatile boolean stopRequested;

  /** Returns once the load is running. */
  BackgroundLoad(String bootstrap, int minMbPerSecond) {
    this.minMbPerSecond = minMbPerSecond;
    String arguments = ARGUMENTS + " --rate " + minMbPerSecond * OFFERED_RATE_FACTOR;
    BenchOptions options = BenchOptions.parseArguments(arguments.split(" ", -1));
    result =
        CompletableFuture.supplyAsync(
            () -> Benchmark.runLoad(bootstrap, options, Map.of(), this),
            task -> Thread.ofPlatform().daemon().name("load").start(task));
    CompletableFuture.anyOf(firstSample, result).join();
  }

  /** Ends the load, adds its violations to {@code trace}, and returns its report. */
  String finishLoad(ClientTrace trace) {
    stopRequested = true;
    try {
      BenchResult outcome = result.join();
      outcome
          .violationExamples()
          .forEach(example -> trace.addFailure(Anomaly.UNVERIFIED_LOAD, example));
      if (outcome.inMbPerSecond() < minMbPerSecond) {
        trace.addFailure(
            Anomaly.INVALID_RUN,
            "the load had inMbPerSecond="
                + outcome.inMbPerSecond()
                + ", expected "
                + minMbPerSecond);
      }
      return ResultFormatter.formatResult(outcome);
    } catch (CompletionException e) {
      trace.addFailure(Anomaly.UNVERIFIED_LOAD, e.toString());
      return "";
    }
  }

  @Override
  public void onStep(String description) {
    LOG.info("{}", description);
  }

  @Override
  public void onSample(BenchResult.Sample sample) {
    firstSample.complete(null);
    LOG.info("{}", ResultFormatter.formatSample(sample));
  }

  @Override
  public boolean isStopRequested() {
    return stopRequested;
  }
}
