package io.tidelog.cli.history;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.inspect.BucketListing;
import java.util.concurrent.ForkJoinPool;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lists the cluster's objects. */
@Command(
    name = "list",
    description = "Prints the key and the size in bytes of each of the log's objects.")
final class ListObjectsCommand implements Runnable {
  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadRunningClusterSettings();
    try (var admin = new ClusterAdmin(settings);
        var store = new S3ObjectStore(settings, "list", HistoryCommands.REQUEST_CONCURRENCY)) {
      String clusterId = admin.fetchView().clusterId();
      HistoryCommands.awaitResult(
              BucketListing.listObjectSizes(store, clusterId, ForkJoinPool.commonPool()))
          .forEach(
              (objectId, sizeBytes) ->
                  System.out.println(ObjectKeys.formatKey(clusterId, objectId) + " " + sizeBytes));
    }
  }
}
