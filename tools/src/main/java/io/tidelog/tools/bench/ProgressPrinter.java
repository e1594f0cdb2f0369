package io.tidelog.tools.bench;

import java.io.PrintStream;
import java.util.function.Consumer;

/** Prints each step and sample of a run, and then passes the sample to {@code sampleListener}. */
public record ProgressPrinter(PrintStream output, Consumer<BenchResult.Sample> sampleListener)
    implements Benchmark.Listener {
  @Override
  public void onStep(String description) {
    output.println(description);
  }

  @Override
  public void onSample(BenchResult.Sample sample) {
    output.println(ResultFormatter.formatSample(sample));
    sampleListener.accept(sample);
  }
}
