package io.tidelog.cli.admin;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Forwards a line of progress when it has changed, at most once a second. Not thread-safe. */
public final class ProgressReporter {
  private static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private final Consumer<String> listener;
  private String lastLine = "";
  private long lastTimeNs = System.nanoTime();

  public ProgressReporter(Consumer<String> listener) {
    this.listener = listener;
  }

  public void reportLine(String line) {
    long nowNs = System.nanoTime();
    if (!line.equals(lastLine) && nowNs - lastTimeNs >= MIN_INTERVAL_NS) {
      lastLine = line;
      lastTimeNs = nowNs;
      listener.accept(line);
    }
  }
}
