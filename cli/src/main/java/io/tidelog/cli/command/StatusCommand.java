package io.tidelog.cli.command;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.status.StatusCollector;
import io.tidelog.cli.status.StatusReport;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.s3.ObjectUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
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

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws JsonProcessingException {
    LocalCluster cluster = target.findLocalCluster();
    StatusReport report =
        cluster != null
            ? StatusCollector.collectLocalStatus(cluster)
            : StatusCollector.collectRemoteStatus(
                target.loadSettings(), target.hasSetting(ObjectStoreSettings.ENDPOINTS));
    if (json) {
      System.out.println(
          new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(report));
    } else {
      printText(report);
    }
    return check && !report.problems().isEmpty() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private static void printText(StatusReport report) {
    System.out.println("Bootstrap     " + report.bootstrap());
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
    report.problems().forEach(problem -> System.out.println("\n" + problem.formatText()));
    report.warnings().forEach(System.err::println);
  }
}
