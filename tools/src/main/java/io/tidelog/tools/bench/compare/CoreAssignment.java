package io.tidelog.tools.bench.compare;

import static io.tidelog.cli.config.OptionChecks.checkOption;
import static io.tidelog.cli.config.OptionChecks.checkRange;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The disjoint cores of one run's cluster, services included, and of its load generator. */
public record CoreAssignment(List<Integer> serverCores, List<Integer> clientCores) {
  /** Returns the cores in this process's affinity mask. */
  public static List<Integer> listAllowedCores() {
    try {
      String status = Files.readString(Path.of("/proc/self/status"));
      var mask =
          new BigInteger(
              status.replaceFirst("(?s).*\nCpus_allowed:\\s*(\\S+).*", "$1").replace(",", ""), 16);
      return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read /proc/self/status: " + e, e);
    }
  }

  /**
   * Divides {@code cores} equally among {@code runCount} simultaneous runs.
   *
   * @param serverCoreCount of each run; null selects 3/8 of its cores
   */
  public static List<CoreAssignment> divideCores(
      List<Integer> cores, int runCount, @Nullable Integer serverCoreCount) {
    int coresPerRun = cores.size() / runCount;
    checkOption(
        coresPerRun >= 2,
        "This --schedule needs %d cores, but the process may use %d."
            .formatted(2 * runCount, cores.size()));
    checkRange("--server-cores", serverCoreCount, 1, coresPerRun - 1);
    int splitIndex = Objects.requireNonNullElse(serverCoreCount, Math.round(coresPerRun * 3f / 8));
    return IntStream.range(0, runCount)
        .mapToObj(index -> cores.subList(index * coresPerRun, (index + 1) * coresPerRun))
        .map(
            share ->
                new CoreAssignment(
                    share.subList(0, splitIndex), share.subList(splitIndex, coresPerRun)))
        .toList();
  }

  /** Formats ascending {@code cores} as taskset's list, such as {@code 0-3,8}. */
  public static String formatCores(List<Integer> cores) {
    var text = new StringJoiner(",");
    int startIndex = 0;
    for (int index = 0; index < cores.size(); index++) {
      if (index + 1 == cores.size() || cores.get(index + 1) != cores.get(index) + 1) {
        text.add(cores.get(startIndex) + (startIndex == index ? "" : "-" + cores.get(index)));
        startIndex = index + 1;
      }
    }
    return text.toString();
  }
}
