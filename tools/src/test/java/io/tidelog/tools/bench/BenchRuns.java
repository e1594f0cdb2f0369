package io.tidelog.tools.bench;

import java.util.Map;

/** Runs short benchmarks from a command line. */
final class BenchRuns implements Benchmark.Listener {
  private BenchRuns() {}

  /** Later arguments override the defaults of a small, short run. */
  static BenchResult runBench(String bootstrap, String arguments) {
    return runWithShapeDefaults(bootstrap, "--partitions 12 --topics 3 --consumers 1 " + arguments);
  }

  /** Keeps the partitions and the consumers of the shape. */
  static BenchResult runWithShapeDefaults(String bootstrap, String arguments) {
    BenchOptions options =
        BenchOptions.parseArguments(
            ("--assign --warmup 0 --duration 1 --rate 1 --producers 2 --light-threads 2 --timeout 20 "
                    + arguments)
                .split(" ", -1));
    return Benchmark.runLoad(bootstrap, options, Map.of(), new BenchRuns());
  }

  @Override
  public void onStep(String description) {}

  @Override
  public void onSample(BenchResult.Sample sample) {}
}
