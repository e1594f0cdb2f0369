package io.tidelog.cli.history;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.HistoryContext;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.Transport;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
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
    Settings settings = target.loadRunningClusterSettings();
    EventLoopGroup group = Transport.createGroup("verify", 1);
    try (var admin = new ClusterAdmin(settings);
        var store = new S3ObjectStore(settings, "verify", HistoryCommands.REQUEST_CONCURRENCY)) {
      ClusterView view = admin.fetchView();
      var context =
          new HistoryContext(
              settings,
              new EventLoopScheduler(group.next(), new Object()),
              ForkJoinPool.commonPool(),
              admin.getClient(),
              () -> view,
              new PrometheusRegistry());
      printReport(
          HistoryCommands.awaitResult(
              new BucketVerifier(context, store, readsData).verifyBucket()));
    } finally {
      Transport.closeGroup(group);
    }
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
