package io.tidelog.cli.quorum;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.common.Completions;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.ControllerStorage;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.controller.mirror.MirrorContext;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.controller.raft.RaftDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Rebuilds a controller's data directory from the backup in the bucket and the mirror. */
@Command(
    name = "restore",
    description = {
      "Rebuilds the cluster's state after every controller has lost its disk.",
      "Without --into it only reports what a restore recovers."
    })
final class RestoreCommand implements Runnable {
  private static final int MAX_CHECK_ATTEMPT_COUNT = 10;

  @Option(
      names = "--into",
      paramLabel = "DATA_DIRECTORY",
      description = "The empty data.directory of one controller. The others must start empty.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Selects the cluster if the bucket has backups of several.")
  private @Nullable String clusterId;

  @Option(
      names = "--accept-data-loss",
      description =
          "If the mirror is incomplete, discards every WAL and restores only the records that are in objects.")
  private boolean acceptsDataLoss;

  @Option(
      names = "--force",
      description =
          "Counts a mirror volume as lost even if its storage has no other volume of the cluster, accepts volumes that are older than the backup, does not ask the former controllers whether they run, and does not wait for a third volume beside two whose services have restarted.")
  private boolean forced;

  @Option(
      names = "--discard-credentials",
      description =
          "Omits the backup's SCRAM users and links' credentials if the cluster.secret that encrypted them is lost.")
  private boolean discardsCredentials;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadSettings();
    LocalCluster cluster = target.findLocalCluster();
    if (cluster != null && cluster.getDirectory().isStopped()) {
      cluster.startServices();
      System.out.println("Started the cluster's storage services. `tidelog down` stops them.");
    }
    if (dataDirectory != null) {
      requireStoppedControllers(settings);
    }
    try (var storage = new ControllerStorage(settings, "restore")) {
      MirrorContext context = storage.getContext();
      var restore = new MirrorRestore(context, clusterId, forced);
      if (discardsCredentials) {
        restore.acceptCredentialLoss();
      }
      if (!forced) {
        restore.setControllerCheck(
            addresses ->
                CompletableFuture.runAsync(() -> requireStoppedControllers(settings, addresses))
                    .thenRunAsync(() -> {}, context.scheduler()));
      }
      if (dataDirectory == null) {
        MirrorRestore.Replay replay = awaitResult(context, restore::inspectMirror);
        printReplay(replay);
        if (replay.inUse()) {
          System.out.println(
              "A controller of this cluster is running, so a restore would be refused.");
        }
        System.out.printf(
            "Nothing was changed. Add --into DATA_DIRECTORY%s to restore it.%n",
            replay.lossless() ? "" : " --accept-data-loss");
        return;
      }
      RaftDirectory.requireEmptyDirectory(dataDirectory);
      MirrorRestore.RestoredSnapshot restored =
          awaitResult(context, () -> restore.restoreState(acceptsDataLoss));
      printReplay(restored.replay());
      RaftDirectory.createFromSnapshot(
          dataDirectory, restored.term(), restored.index(), restored.snapshot());
      System.out.println(
          "Restored into " + dataDirectory + ". Start all controllers, then the brokers.");
    } catch (CompletionException e) {
      throw new OperationException("Cannot restore: " + Completions.unwrapFailure(e).getMessage());
    } catch (IOException e) {
      throw new OperationException("Cannot restore into " + dataDirectory + ": " + e.getMessage());
    }
  }

  private static <T> T awaitResult(
      MirrorContext context, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation)
        .thenComposeAsync(Supplier::get, context.scheduler())
        .join();
  }

  private void requireStoppedControllers(Settings settings, List<String> addresses) {
    if (!addresses.isEmpty()) {
      requireStoppedControllers(
          settings.withValue(
              ControllerClientSettings.CONTROLLER_ADDRESSES, String.join(",", addresses)));
    }
  }

  private void requireStoppedControllers(Settings settings) {
    requireStoppedMembers(
        () -> {
          // A reused connection would time out in its handshake, which counts as unreachable.
          try (var client = new QuorumClient(settings)) {
            return client.describeMembers();
          }
        },
        forced);
  }

  /** A paused or slow controller accepts connections, so a missing answer proves no exit. */
  static void requireStoppedMembers(
      Supplier<List<QuorumClient.Member>> describeMembers, boolean forced) {
    for (int attemptCount = 1; ; attemptCount++) {
      List<QuorumClient.Member> members =
          describeMembers.get().stream().filter(member -> !member.unreachable()).toList();
      for (QuorumClient.Member member : members) {
        if (member.status() != null) {
          throw new OperationException(
              "Controller %d is running at %s. Stop all controllers first."
                  .formatted(member.nodeId(), member.address()));
        }
      }
      if (members.isEmpty() || forced) {
        return;
      }
      if (attemptCount == MAX_CHECK_ATTEMPT_COUNT) {
        QuorumClient.Member member = members.getFirst();
        throw new OperationException(
            "Cannot tell whether controller %d at %s is running: %s. Stop it, or add --force if no controller has that address."
                .formatted(member.nodeId(), member.address(), member.error()));
      }
    }
  }

  private static void printReplay(MirrorRestore.Replay replay) {
    RestoreReport.formatLines(replay).forEach(System.out::println);
  }
}
