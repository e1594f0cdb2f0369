package io.tidelog.cli.history;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cloud.object.BucketProbes;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.VerifiedObjectStore;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.Completions;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;

/** Groups the commands that examine the bucket. */
@Command(
    name = "history",
    description = "Examines and repairs the part of the log that is in the object store.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ListObjectsCommand.class,
      InspectObjectCommand.class,
      VerifyIndexCommand.class,
      RepairIndexCommand.class,
      ListJobsCommand.class
    })
public final class HistoryCommands {
  static final int REQUEST_CONCURRENCY = 32;

  /**
   * Runs {@code operation} against the running cluster of {@code settings}, and returns its result.
   */
  static <T> T runWithContext(
      Settings settings, BiFunction<HistoryContext, ObjectStore, CompletableFuture<T>> operation) {
    EventLoopGroup group = Transport.createGroup("history", 1);
    try (var admin = new ClusterAdmin(settings);
        var bucket = new S3ObjectStore(settings, "history", REQUEST_CONCURRENCY)) {
      ClusterView view = admin.fetchView();
      var store =
          new VerifiedObjectStore(
              bucket, CompletableFuture.completedFuture(view.clusterId()), System::nanoTime);
      var context =
          new HistoryContext(
              settings,
              new EventLoopScheduler(group.next(), new Object()),
              ForkJoinPool.commonPool(),
              admin.getClient(),
              () -> view,
              new PrometheusRegistry());
      return awaitResult(operation.apply(context, store));
    } finally {
      Transport.closeGroup(group);
    }
  }

  /** Throws if {@code settings} name a copy of the cluster's bucket. Writes to each endpoint. */
  static void requireOriginalBucket(Settings settings) {
    try (var admin = new ClusterAdmin(settings);
        var bucket = new S3ObjectStore(settings, "probe", 1)) {
      var store =
          new VerifiedObjectStore(
              bucket,
              CompletableFuture.completedFuture(admin.fetchView().clusterId()),
              System::nanoTime);
      var probes =
          new BucketProbes(
              store, key -> CompletableFuture.supplyAsync(() -> admin.isBucketProbeMissing(key)));
      for (int index = 0; index < store.getEndpointCount(); index++) {
        awaitResult(probes.verifyEndpoint(index));
      }
    }
  }

  /** Returns the result of object store requests, or throws an OperationException. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw new OperationException(
          "The request failed: " + Completions.unwrapFailure(e).getMessage());
    }
  }

  /** Prints {@code problems}, and throws an OperationException unless {@code problemCount} is 0. */
  static void reportProblems(List<String> problems, long problemCount) {
    problems.forEach(problem -> System.out.println("Problem: " + problem));
    if (problemCount > 0) {
      throw new OperationException("Problems found: " + problemCount + ".");
    }
    System.out.println("No problems found.");
  }
}
