package io.tidelog.tools.bench.measure;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Accumulates the CPU time of a set of local processes, which may exit and be replaced. */
public final class CpuMeter {
  private final Supplier<List<Long>> pidSupplier;
  private Map<Long, Long> cpuNsByPid = Map.of();

  public CpuMeter(Supplier<List<Long>> pidSupplier) {
    this.pidSupplier = pidSupplier;
  }

  /** Returns the user and system time since the previous call, or since a new process started. */
  @CanIgnoreReturnValue
  public double takeCpuSeconds() {
    Map<Long, Long> previous = cpuNsByPid;
    cpuNsByPid = new HashMap<>();
    for (long pid : pidSupplier.get()) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(cpuTime -> cpuNsByPid.put(pid, cpuTime.toNanos()));
    }
    return cpuNsByPid.entrySet().stream()
            .mapToLong(entry -> entry.getValue() - previous.getOrDefault(entry.getKey(), 0L))
            .sum()
        / 1e9;
  }

  /** Returns the resident memory of the processes that the last {@link #takeCpuSeconds} found. */
  public long readResidentBytes() {
    return cpuNsByPid.keySet().stream().mapToLong(CpuMeter::readResidentBytes).sum();
  }

  private static long readResidentBytes(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException processExited) {
      return 0;
    }
  }
}
