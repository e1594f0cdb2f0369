package io.tidelog.tools.bench.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures the time for which the hypervisor ran other guests on this machine's cores. */
public final class StealMeter {
  // See proc_stat(5). The first line is the sum over all cores, in units of USER_HZ.
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICKS_PER_SECOND = 100;

  private double totalSeconds = readTotalSeconds();

  /** Returns the steal time of all cores since the previous call, or since construction. */
  public double takeStealSeconds() {
    double previousSeconds = totalSeconds;
    totalSeconds = readTotalSeconds();
    return totalSeconds - previousSeconds;
  }

  static double parseStealSeconds(String statText) {
    return Long.parseLong(statText.split("\\s+", STEAL_FIELD_INDEX + 2)[STEAL_FIELD_INDEX])
        / TICKS_PER_SECOND;
  }

  private static double readTotalSeconds() {
    try {
      return parseStealSeconds(Files.readString(Path.of("/proc/stat")));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the steal time from /proc/stat: " + e, e);
    }
  }
}
