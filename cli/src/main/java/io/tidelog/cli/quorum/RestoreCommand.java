package io.tidelog.cli.quorum;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.Completions;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.raft.RaftDirectory;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.ClusterState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Rebuilds a controller's data directory from the backup in the bucket. */
@Command(
    name = "restore",
    description = {
      "Restores the latest backup after every controller has lost its disk.",
      "Without --into it only lists the offsets that a restore recovers."
    })
final class RestoreCommand implements Runnable {
  @Option(
      names = "--into",
      paramLabel = "DATA_DIRECTORY",
      description =
          "The empty data.directory of one controller. The others must start empty. Once started, the cluster discards every WAL and every later object.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Selects the cluster if the bucket has backups of several.")
  private @Nullable String clusterId;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadSettings();
    if (dataDirectory != null) {
      requireStoppedControllers(settings);
    }
    try (var objects = new S3ObjectStore(settings, "restore", 1)) {
      var store = new BackupStore(objects, Runnable::run);
      BackupStore.Entry entry = selectBackup(store.listBackups().join());
      BackupStore.Backup backup = store.readBackup(entry).join();
      var state = new ClusterState();
      state.loadBackup(new ByteArrayInputStream(backup.snapshot()));
      System.out.printf(
          "The backup of cluster %s was taken at %s.%n",
          entry.clusterId(), Instant.ofEpochMilli(backup.timeMs()));
      state.getUpdate(Broker.NO_BROKER, 0).topics().forEach(topic -> printTopic(state, topic));
      if (dataDirectory == null) {
        System.out.println("Nothing was changed. Add --into DATA_DIRECTORY to restore it.");
      } else {
        writeDirectory(dataDirectory, state);
      }
    } catch (CompletionException | IOException e) {

      throw new OperationException(
          "Cannot read the backup: " + Completions.unwrapFailure(e).getMessage());
    }
  }

  private static void requireStoppedControllers(Settings settings) {
    try (var client = new QuorumClient(settings)) {
      for (QuorumClient.Member member : client.describeMembers()) {
        if (member.status() != null) {
          throw new OperationException(
              "Controller %d is running. Stop all controllers and brokers first."
                  .formatted(member.nodeId()));
        }
      }
    }
  }

  private BackupStore.Entry selectBackup(List<BackupStore.Entry> entries) {
    Map<String, BackupStore.Entry> latestByClusterId = new TreeMap<>();
    entries.forEach(entry -> latestByClusterId.put(entry.clusterId(), entry));
    if (entries.isEmpty()) {
      throw new OperationException("The bucket has no controller backup.");
    }
    BackupStore.Entry selected =
        clusterId != null
            ? latestByClusterId.get(clusterId)
            : latestByClusterId.size() == 1 ? entries.getLast() : null;
    if (selected == null) {
      throw new OperationException(
          "--cluster-id must be one of " + latestByClusterId.keySet() + ".");
    }
    return selected;
  }

  private static void printTopic(ClusterState state, Topic topic) {
    if (topic.isInternal()) {
      System.out.println(topic.name() + " restarts without its state.");
      return;
    }
    for (int index = 0; index < topic.partitionCount(); index++) {
      Partition partition =
          state.getPartitions().getPartition(PartitionIds.of(topic.topicNumber(), index));
      var recovered = new StringBuilder();
      long offset = partition.logStartOffset();
      for (Tail tail : partition.tails()) {
        if (offset < tail.startOffset()) {
          recovered.append(" %d-%d".formatted(offset, tail.startOffset() - 1));
        }
        offset = tail.endOffset();
      }
      System.out.printf(
          "%s-%d recovers %s and continues at offset %d.%n",
          topic.name(),
          index,
          recovered.isEmpty() ? "no record" : "offsets" + recovered,
          partition.tails().getLast().startOffset() + Wal.LOST_OFFSET_COUNT);
    }
  }

  private static void writeDirectory(Path directory, ClusterState state) {
    try {

      RaftDirectory.createFromSnapshot(directory, state.getVersion(), state.encodeSnapshot());
    } catch (IOException e) {
      throw new OperationException("Cannot restore into " + directory + ": " + e.getMessage());
    }
    System.out.println("Restored into " + directory + ". Start all controllers, then the brokers.");
  }
}
