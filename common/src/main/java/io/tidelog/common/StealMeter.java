package io.tidelog.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Measures the time for which the hypervisor ran other guests on this machine's cores. */
public final class StealMeter {
  // See proc_stat(5). The first line is the sum over all cores, in units of USER_HZ.
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICKS_PER_SECOND = 100;

  /** The steal time and the elapsed time, each summed over all cores. */
  public record CpuTimes(double stealSeconds, double totalSeconds) {
    public int computeStealPercent() {
      return totalSeconds <= 0
          ? 0
          : Math.clamp(Math.round(100 * stealSeconds / totalSeconds), 0, 100);
    }
  }

  private CpuTimes times = readTimes();

  /** Returns the times since the previous call, or since construction. */
  public CpuTimes takeTimes() {
    CpuTimes previous = times;
    times = readTimes();
    return new CpuTimes(
        times.stealSeconds - previous.stealSeconds, times.totalSeconds - previous.totalSeconds);
  }

  static CpuTimes parseTimes(String statText) {
    String[] fields = statText.split("\\s+", STEAL_FIELD_INDEX + 2);
    return new CpuTimes(
        Long.parseLong(fields[STEAL_FIELD_INDEX]) / TICKS_PER_SECOND,
        Arrays.stream(fields, 1, STEAL_FIELD_INDEX + 1).mapToLong(Long::parseLong).sum()
            / TICKS_PER_SECOND);
  }

  private static CpuTimes readTimes() {
    try {
      return parseTimes(Files.readString(Path.of("/proc/stat")));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the steal time from /proc/stat: " + e, e);
    }
  }
}
