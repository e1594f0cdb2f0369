package io.tidelog.cli.history;

import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.history.inspect.BucketVerifier;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Verifies the index against the bucket. */
@Command(
    name = "verify",
    description =
        "Checks every index page, and that each object exists with the recorded size and reference count. The cluster may be under load.")
final class VerifyIndexCommand implements Runnable {
  @Option(
      names = "--read-data",
      description = "Also reads every extent, and checks its checksum and its batches.")
  private boolean readsData;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    printReport(
        HistoryCommands.runWithContext(
            target.loadRunningClusterSettings(),
            (context, store) -> new BucketVerifier(context, store, readsData).verifyBucket()));
  }

  private static void printReport(BucketVerifier.Report report) {
    System.out.print(
        TextFormats.formatTable(
            List.of(
                TextFormats.formatRow("Partitions:", report.partitionCount()),
                List.of(
                    "Extents:",
                    "%d (%s)"
                        .formatted(
                            report.extentCount(), TextFormats.formatBytes(report.dataBytes()))),
                List.of(
                    "Objects:",
                    "%d (%s)"
                        .formatted(
                            report.objectCount(), TextFormats.formatBytes(report.storedBytes()))),
                TextFormats.formatRow(
                    "Awaiting commit or deletion:", report.unreferencedObjectCount()),
                TextFormats.formatRow("Deleted during the check:", report.replacedObjectCount()))));
    HistoryCommands.reportProblems(report.problems(), report.problemCount());
  }
}
