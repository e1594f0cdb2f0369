package io.tidelog.tools.faults;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.checker.ResourceHistory;
import io.tidelog.tools.checker.ResourceHistory.Unit;
import io.tidelog.tools.harness.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Measures what the long-lived nodes and the cluster's storage use. Not thread-safe. */
final class ResourceSampler {
  private static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");
  private static final Pattern DIRECT_KIB =
      Pattern.compile(" Other \\(reserved=\\d+KB, committed=(\\d+)KB");
  private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s+(\\d+) kB");
  private static final Pattern THREAD_COUNT = Pattern.compile("Threads:\\s+(\\d+)");
  private static final Pattern UNREFERENCED_COUNT =
      Pattern.compile("Awaiting commit or deletion: +(\\d+)");
  private static final int HISTOGRAM_LINE_COUNT = 200;

  private final SandboxCluster cluster;
  private final ClusterControl control;
  private final List<LocalNode> longLivedNodes;
  private final ClientTrace trace;
  private final Path outputDirectory;
  private final ResourceHistory history = new ResourceHistory();
  private Duration sampleTime = Duration.ZERO;

  ResourceSampler(
      SandboxCluster cluster,
      ClusterControl control,
      List<LocalNode> longLivedNodes,
      ClientTrace trace,
      Path outputDirectory) {
    this.cluster = cluster;
    this.control = control;
    this.longLivedNodes = longLivedNodes;
    this.trace = trace;
    this.outputDirectory = outputDirectory;
  }

  /** Runs a full garbage collection in each long-lived node. No fault may be active. */
  void takeSample() throws IOException {
    sampleTime = Duration.ofNanos(trace.getTimeNs());
    for (LocalNode node : longLivedNodes) {
      sampleProcess(node);
    }
    sampleStorage();
    Files.writeString(outputDirectory.resolve("resources.csv"), history.formatCsv());
  }

  /** Adds a failure to the trace for each resource that still grows, and returns a table of all. */
  String reportGrowth() {
    history.findGrowth().forEach(growth -> trace.addFailure(Anomaly.RESOURCE_GROWTH, growth));
    return history.formatTable();
  }

  private void sampleProcess(LocalNode node) throws IOException {
    long pid = node.readLastPid();
    String histogram = runDiagnosticCommand(pid, "GC.class_histogram");
    addSample(node + " live heap", Unit.BYTES, parseNumber(HISTOGRAM_TOTAL, histogram));
    Files.write(
        Files.createDirectories(outputDirectory.resolve("histograms"))
            .resolve(node + "-" + sampleTime.toSeconds() + ".txt"),
        histogram.lines().limit(HISTOGRAM_LINE_COUNT).toList());
    String nativeMemory = runDiagnosticCommand(pid, "VM.native_memory");
    addSample(node + " direct memory", Unit.BYTES, parseNumber(DIRECT_KIB, nativeMemory) << 10);
    String status = Files.readString(Path.of("/proc/" + pid + "/status"));
    addSample(node + " resident memory", Unit.BYTES, parseNumber(RESIDENT_KIB, status) << 10);
    addSample(node + " threads", Unit.COUNT, parseNumber(THREAD_COUNT, status));
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      addSample(node + " file descriptors", Unit.COUNT, descriptors.count());
    }
  }

  private void sampleStorage() throws IOException {
    long volumeCount = 0;
    long volumeBytes = 0;
    for (LocalNode service : cluster.getNodes(Role.VOLUME_SERVICE)) {
      volumeCount += (long) service.scrapeMetrics().getSum("tidelog_volume_service_volumes");
      volumeBytes += measureDiskUsage(service.getDataDirectory());
    }
    addSample("volumes", Unit.COUNT, volumeCount);
    addSample("volumes on disk", Unit.BYTES, volumeBytes);
    MetricSamples store = cluster.getNodes(Role.OBJECT_SERVICE).getFirst().scrapeMetrics();
    // The recorded clients' records never expire, and keep a few small objects a minute alive.
    addSample(
        "objects", Unit.UNCHECKED_COUNT, (long) store.getSum("tidelog_object_service_objects"));
    addSample(
        "unreferenced objects",
        Unit.COUNT,
        parseNumber(UNREFERENCED_COUNT, control.runCommand("history", "verify")));
    addSample("bucket", Unit.BYTES, (long) store.getSum("tidelog_object_service_stored_bytes"));
    Path controllerDirectory = cluster.getNodes(Role.CONTROLLER).getFirst().getDataDirectory();
    addSample("controller-0 disk", Unit.BYTES, measureDiskUsage(controllerDirectory));
    addSample(
        "controller-0 snapshot",
        Unit.SNAPSHOT_BYTES,
        listFileSizes(controllerDirectory, "snapshot.*").max().orElse(0));
  }

  private void addSample(String resource, Unit unit, long value) {
    history.addSample(resource, unit, sampleTime, value);
  }

  private static String runDiagnosticCommand(long pid, String command) {
    return Sandbox.runCommand(JCMD, "-J-XX:TieredStopAtLevel=1", pid, command);
  }

  private static long measureDiskUsage(Path directory) {
    return listFileSizes(directory, "*").sum();
  }

  /** Counts allocated blocks, since volumes are sparse. Files may vanish meanwhile. */
  private static LongStream listFileSizes(Path directory, String namePattern) {
    return Sandbox.runCommand(
            "find",
            directory,
            "-ignore_readdir_race",
            "-type",
            "f",
            "-name",
            namePattern,
            "-printf",
            "%k\\n")
        .lines()
        .mapToLong(kibibytes -> Long.parseLong(kibibytes) << 10);
  }

  private static long parseNumber(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.find()) {
      throw new OperationException("No match of pattern=" + pattern + " in: " + text);
    }
    return Long.parseLong(matcher.group(1));
  }
}
