package io.tidelog.simulation;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;

/** Runs a range of seeds and prints the failures and the coverage. See simulation/run. */
public final class SimulationRunner {
  private record Coverage(long seedCount, long totalCount) {}

  private static final int MAX_PRINTED_FAILURE_COUNT = 30;

  private final Map<String, Coverage> coverageByPath = new TreeMap<>();
  private final Map<String, Integer> failureCountsByCause = new TreeMap<>();
  private int failureCount;
  private long eventCount;
  private long digest;

  private SimulationRunner() {}

  /** The arguments are the first seed, the seed count and the thread count. */
  public static void main(String[] arguments) {
    if (arguments.length != 3 || !String.join(" ", arguments).matches("\\d+( [1-9]\\d*){2}")) {
      System.err.println("Usage: simulation/run [--trace] FIRST_SEED SEED_COUNT THREAD_COUNT");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    int seedCount = Integer.parseInt(arguments[1]);
    long startTimeNs = System.nanoTime();
    var runner = new SimulationRunner();
    try (var executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[2]))) {
      for (int index = 0; index < seedCount; index++) {
        long seed = firstSeed + index;
        executor.execute(() -> runner.runSeed(seed, seedCount == 1));
      }
    }
    runner.printReport(seedCount, (System.nanoTime() - startTimeNs) / 1e9);
    System.exit(runner.failureCount == 0 ? 0 : 1);
  }

  private void runSeed(long seed, boolean printsStack) {
    try {
      recordSuccess(Simulation.runSeed(seed));
    } catch (RuntimeException | Error e) {
      recordFailure(seed, e);
      if (printsStack) {
        e.printStackTrace(System.out);
      }
    }
  }

  private synchronized void recordSuccess(Trace trace) {
    eventCount += trace.getEventCount();
    digest ^= trace.getDigest();
    trace
        .getCounts()
        .forEach(
            (path, count) ->
                coverageByPath.merge(
                    path,
                    new Coverage(1, count),
                    (sum, _) -> new Coverage(sum.seedCount() + 1, sum.totalCount() + count)));
  }

  private synchronized void recordFailure(long seed, Throwable error) {
    String message = error instanceof Violation ? error.getMessage() : error.toString();
    String cause =
        error instanceof Violation
            ? message.substring(0, message.indexOf(']') + 1)
            : error.getClass().getSimpleName();
    failureCountsByCause.merge(cause, 1, Integer::sum);
    if (failureCount++ < MAX_PRINTED_FAILURE_COUNT) {
      System.out.printf("FAILED seed=%d %.300s%n", seed, message.lines().findFirst().orElse(""));
    }
  }

  private synchronized void printReport(int seedCount, double durationSeconds) {
    System.out.printf("%-52s %10s %14s%n", "path", "seeds", "occurrences");
    coverageByPath.forEach(
        (path, coverage) ->
            System.out.printf(
                Locale.ROOT,
                "%-52s %10d %14d%n",
                path,
                coverage.seedCount(),
                coverage.totalCount()));
    System.out.printf(
        Locale.ROOT,
        "RESULT seeds=%d failures=%d %s events=%d digest=%016x seconds=%.1f%n",
        seedCount,
        failureCount,
        failureCountsByCause,
        eventCount,
        digest,
        durationSeconds);
  }
}
