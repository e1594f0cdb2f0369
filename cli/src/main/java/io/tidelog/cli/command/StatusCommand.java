package io.tidelog.cli.command;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.status.StatusCollector;
import io.tidelog.cli.status.StatusReport;
import io.tidelog.cli.status.VolumeServiceSummary;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.metadata.model.AuditEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the state of a cluster. */
@Command(
    name = "status",
    description = "Shows the nodes, their partitions, the object store's usage and any problems.")
public final class StatusCommand implements Callable<Integer> {
  @Option(names = "--json", description = "Prints JSON.")
  private boolean json;

  @Option(
      names = "--check",
      description = "Exits with code 1 if there is a problem on which an operator has to act.")
  private boolean check;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "First waits up to this time until there is no problem, as between the steps of a rolling restart.")
  private int waitSeconds;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws JsonProcessingException {
    OptionChecks.checkRange("--wait", waitSeconds, 0, Integer.MAX_VALUE);
    StatusReport report =
        waitForHealthyReport(this::collectStatus, Duration.ofSeconds(waitSeconds));
    if (json) {
      System.out.println(
          new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report));
    } else {
      printText(report);
    }
    return check && !report.problems().isEmpty() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  /** Returns the first report without problems, or the last one. A missing leader is a problem. */
  static StatusReport waitForHealthyReport(Supplier<StatusReport> collector, Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        StatusReport report = collector.get();
        if (report.problems().isEmpty() || System.nanoTime() - deadlineNs >= 0) {
          return report;
        }
      } catch (OperationException e) {
        if (System.nanoTime() - deadlineNs >= 0) {
          throw e;
        }
      }
      Polling.sleepFor(Duration.ofSeconds(1));
    }
  }

  private StatusReport collectStatus() {
    LocalCluster cluster = target.findLocalCluster();
    return cluster != null
        ? StatusCollector.collectLocalStatus(cluster)
        : StatusCollector.collectRemoteStatus(
            target.loadSettings(), target.hasSetting(ObjectStoreSettings.ENDPOINTS));
  }

  private static void printUnderReplicatedWals(StatusReport report) {
    List<List<String>> rows = new ArrayList<>();
    for (StatusReport.WalSummary wal : report.wals()) {
      if (wal.missingReplicaCount() > 0) {
        rows.add(
            TextFormats.formatRow(
                wal.walEpoch(),
                wal.phase(),
                wal.brokerId(),
                wal.missingReplicaCount(),
                String.join(",", wal.failedVolumeIds())));
      }
    }
    if (!rows.isEmpty()) {
      rows.addFirst(List.of("WAL", "PHASE", "BROKER", "MISSING REPLICAS", "FAILED VOLUMES"));
      System.out.print("\n" + TextFormats.formatTable(rows));
    }
  }

  private static void printText(StatusReport report) {
    System.out.println("Bootstrap     " + report.bootstrap());
    if (report.readerBootstrap() != null) {
      System.out.printf(
          "Readers       %s, %d desired%n", report.readerBootstrap(), report.desiredReaderCount());
    }
    if (report.console() != null) {
      System.out.println("Console       " + report.console());
    }
    StatusReport.Totals totals = report.cluster();
    if (totals != null) {
      System.out.printf(
          "Partitions    %d in %d topics, %d unavailable, %d moving%n",
          totals.partitionCount(),
          totals.topicCount(),
          totals.unavailablePartitionCount(),
          totals.movingPartitionCount());
    }
    ObjectUsage usage = report.objectStore();
    if (usage != null) {
      System.out.printf(
          Locale.ROOT,
          "Object store  %s in %d objects, %d PUTs, %d GETs, $%.4f%n",
          TextFormats.formatBytes(usage.storedBytes()),
          usage.objectCount(),
          usage.putCount(),
          usage.getCount(),
          usage.costUsd());
    }
    AuditEvent change = report.lastChange();
    if (change != null) {
      System.out.println(
          "Last change   " + TextFormats.escapeControls(TextFormats.formatEvent(change)));
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ROLE", "ID", "PID", "STATE", "ADDRESS", "PARTITIONS", "UNUPLOADED"));
    for (StatusReport.NodeStatus node : report.nodes()) {
      rows.add(
          TextFormats.formatRow(
              node.role(),
              node.id(),
              node.pid(),
              node.state(),
              node.address(),
              node.partitionCount(),
              node.unuploadedBytes() == null
                  ? null
                  : TextFormats.formatBytes(node.unuploadedBytes())));
    }
    System.out.print("\n" + TextFormats.formatTable(rows));
    if (report.volumeServices().size() > 1) {
      System.out.print("\n" + VolumeServiceSummary.formatTable(report.volumeServices()));
    }
    printUnderReplicatedWals(report);
    if (report.cluster() != null) {
      report.cluster().notices().forEach(notice -> System.out.println("\n" + notice));
    }
    report.problems().forEach(problem -> System.out.println("\n" + problem.formatText()));
    report.findings().forEach(finding -> System.out.println("\n" + finding.formatText()));
    report.warnings().forEach(System.err::println);
  }
}
