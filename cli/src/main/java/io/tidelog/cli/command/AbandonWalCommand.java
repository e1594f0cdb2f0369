package io.tidelog.cli.command;

import io.netty.channel.EventLoopGroup;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.WalStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionLosses;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.rpc.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reopens the partitions of a WAL whose broker and volume are both gone. */
@Command(
    name = "abandon-wal",
    description = {
      "Discards the data of a WAL whose volume is lost, and reopens its partitions.",
      "Without --confirm it only lists the offsets that would be lost."
    })
public final class AbandonWalCommand implements Runnable {
  @Parameters(
      arity = "0..1",
      paramLabel = "WAL_EPOCH",
      description = "The WAL. Without it, the WALs that no broker writes are listed.")
  private @Nullable Long walEpoch;

  @Option(names = "--confirm", description = "Discards the listed offsets. This cannot be undone.")
  private boolean confirmed;

  @Option(
      names = "--force",
      description =
          "Abandons the WAL although a running broker has loaded it or its volume still exists, such as a corrupt one. The volume is deleted.")
  private boolean forced;

  @Mixin private TargetOptions target = new TargetOptions();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  @Override
  public void run() {
    Settings settings = target.loadRunningClusterSettings();
    try (var admin = new ClusterAdmin(settings)) {
      ClusterStatus cluster = admin.describeCluster();
      List<WalStatus> candidates =
          cluster.wals().stream().filter(status -> !status.wal().isWritable()).toList();
      if (walEpoch == null) {
        printCandidates(candidates);
        return;
      }
      Wal wal = selectWal(candidates, walEpoch);
      printLostOffsets(admin, wal.walEpoch(), wal.isLost());
      boolean hasRunningHolder =
          wal.phase() == Wal.Phase.RETIRED
              || (wal.holderBrokerId() != Broker.NO_BROKER && wal.endPosition() >= 0);
      if (hasRunningHolder) {
        System.out.printf(
            "Broker %d still holds this WAL, and may upload these records even without the volume.%n",
            wal.holderBrokerId());
      }
      if (!confirmed) {
        System.out.println("Nothing was changed. Add --confirm to discard these offsets.");
        return;
      }
      ClusterView view = admin.fetchView();
      // The volume can return while the command waits for other brokers or WALs.
      Runnable volumeCheck =
          forced
              ? () -> {}
              : () ->
                  wal.getVolumeIds().stream()
                      .filter(volumeId -> !wal.getLostVolumeIds().contains(volumeId))
                      .forEach(
                          volumeId ->
                              requireMissingVolume(
                                  settings, wal, volumeId, view, cluster.volumes()));
      volumeCheck.run();
      if (!forced && hasRunningHolder) {
        throw new OperationException(
            "Broker %d may upload WAL %d from its memory once the object store is available. If it cannot, add --force."
                .formatted(wal.holderBrokerId(), wal.walEpoch()));
      }
      publishLoss(admin, wal.walEpoch());
      admin.submitCommand(
          new OperatorCommand.AbandonWal(wal.walEpoch(), new Precondition(cluster.version(), 0)),
          timeoutOption.getTimeout(),
          volumeCheck,
          System.out::println);
      Polling.waitUntil(
          "every partition of WAL " + wal.walEpoch() + " has a new owner",
          timeoutOption.getTimeout(),
          () ->
              admin.listWalPartitions(wal.walEpoch()).stream()
                  .noneMatch(partition -> partition.walEpoch() == wal.walEpoch()));
      System.out.println("Abandoned WAL " + wal.walEpoch() + ". Its partitions are writable.");
    }
  }

  /**
   * Lets the coordinators refuse the commits of affected transactions. May precede AbandonWal,
   * because the WAL is not writable: a transaction that begins afterwards has no record in it.
   */
  private static void publishLoss(ClusterAdmin admin, long walEpoch) {
    String key = PartitionLosses.getKey(walEpoch);
    Map<String, byte[]> entries = admin.fetchView().entries();
    if (!entries.containsKey(key)) {
      byte[] value = PartitionLosses.encodeValue(admin.listWalPartitions(walEpoch), entries);
      admin.submitCommand(new TopicCommand.UpdateEntries(Map.of(key, value), List.of()));
    }
  }

  private static void printCandidates(List<WalStatus> candidates) {
    if (candidates.isEmpty()) {
      System.out.println("Every WAL has a writer.");
    }
    for (WalStatus status : candidates) {
      System.out.printf(
          "WAL %d on volume %s is %s: %d partitions are offline, and %d more have data in it.%n",
          status.wal().walEpoch(),
          String.join(", ", status.wal().getVolumeIds()),
          status.wal().phase(),
          status.partitionCount(),
          status.sealedPartitionCount());
    }
  }

  private static Wal selectWal(List<WalStatus> candidates, long walEpoch) {
    return candidates.stream()
        .map(WalStatus::wal)
        .filter(wal -> wal.walEpoch() == walEpoch)
        .findFirst()
        .orElseThrow(
            () ->
                new OperationException(
                    "WAL %d does not exist, or a broker still writes it. The WALs without a writer are %s."
                        .formatted(
                            walEpoch,
                            candidates.stream().map(status -> status.wal().walEpoch()).toList())));
  }

  private static void printLostOffsets(ClusterAdmin admin, long walEpoch, boolean abandoned) {
    List<Partition> partitions = admin.listWalPartitions(walEpoch);
    ClusterView view = admin.fetchView();
    for (Partition partition : partitions) {
      Topic topic = view.findTopic(partition.partitionId());
      for (Tail tail : partition.tails()) {
        if (topic != null && tail.walEpoch() == walEpoch) {
          List<String> losses =
              abandoned && hasExpiredLoss(partition, tail)
                  ? List.of("only expired offsets; it continues at offset " + tail.startOffset())
                  : describeLosses(topic, tail, partition.lostRanges());
          for (String loss : losses) {
            System.out.printf(
                "%s-%d loses %s.%n",
                topic.name(), PartitionIds.getPartitionIndex(partition.partitionId()), loss);
          }
        }
      }
    }
  }

  /** A lost range is removed once the log start offset has passed it. */
  static boolean hasExpiredLoss(Partition partition, Tail tail) {
    return tail.endOffset() == Tail.OPEN_END
        && tail.startOffset() >= Wal.LOST_OFFSET_COUNT
        && partition.getRetainedStartOffset() >= tail.startOffset()
        && partition.lostRanges().stream()
            .noneMatch(range -> range.leaderEpoch() == tail.leaderEpoch());
  }

  static List<String> describeLosses(Topic topic, Tail tail, List<LostRange> lostRanges) {
    List<String> losses = new ArrayList<>(List.of(describeLoss(topic, tail, lostRanges)));
    for (OpenTransaction open : tail.listTransactionsToAbort()) {
      losses.add(
          "the transaction of producer %d from offset %d, which is aborted even if it committed"
              .formatted(open.producerId(), open.firstOffset()));
    }
    return losses;
  }

  private static String describeLoss(Topic topic, Tail tail, List<LostRange> lostRanges) {
    if (tail.endOffset() != Tail.OPEN_END) {
      return "offsets %d to %d".formatted(tail.startOffset(), tail.endOffset() - 1);
    }
    // After an earlier command, the recoverer's upload may have raised the tail's start.
    LostRange range =
        lostRanges.stream()
            .filter(recorded -> recorded.leaderEpoch() == tail.leaderEpoch())
            .findFirst()
            .orElse(LostRange.of(tail));
    return "every record from offset %d and its %s; it continues at offset %d"
        .formatted(
            range.startOffset(),
            topic.isInternal() ? "groups' later commits or its transactions" : "producer state",
            range.endOffset());
  }

  private static void requireMissingVolume(
      Settings settings, Wal wal, String missingId, ClusterView view, List<Volume> volumes) {
    EventLoopGroup group = Transport.createGroup("volumes", 1);
    try (VolumeManager manager =
        VolumeBackend.loadBackend(settings).openManager(settings, group.next())) {
      String clusterId = view.clusterId();
      manager.updateServices(VolumeServiceList.readEntry(view.entries()));
      if (manager.hasVolume(missingId).orTimeout(1, TimeUnit.MINUTES).join()) {
        throw new OperationException(
            "Volume %s still exists, so WAL %d may be recovered. Add --force to delete both."
                .formatted(missingId, wal.walEpoch()));
      }
      // A wrong pool, region or address also reports that the volume does not exist.
      String serviceId = manager.getServiceId(missingId);
      // A listing may omit new volumes, but only a listing has the mirror's.
      for (Volume volume : volumes) {
        String volumeId = volume.volumeId();
        if (volumeId != null
            && !volumeId.equals(missingId)
            && manager.getServiceId(volumeId).equals(serviceId)
            && manager.hasVolume(volumeId).orTimeout(1, TimeUnit.MINUTES).join()) {
          return;
        }
      }
      if (manager.listVolumes().orTimeout(1, TimeUnit.MINUTES).join().stream()
          .noneMatch(
              volume ->
                  volume.clientToken().contains(clusterId)
                      && manager.getServiceId(volume.volumeId()).equals(serviceId))) {
        throw new OperationException(
            "The storage that lacks volume %s has no other volume of cluster %s either. Check the volume.* settings. If they are right, add --force."
                .formatted(missingId, clusterId));
      }
    } catch (CompletionException e) {
      throw new OperationException(
          "Cannot verify that volume %s is lost (%s). Add --force to skip this check."
              .formatted(missingId, e.getMessage()));
    } finally {
      Transport.closeGroup(group);
    }
  }
}
