package io.tidelog.cli.command;

import io.netty.channel.EventLoopGroup;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Completions;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.TailKey;
import io.tidelog.log.WalInspection;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.Transport;
import io.tidelog.wal.WalStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the contents of a WAL, as a recoverer would find them. */
@Command(
    name = "inspect-wal",
    description = "Lists the WALs, or reads one from its replicas and lists its partitions.",
    footer =
        "%nIt attaches the volumes while it reads, and writes nothing. A broker can overwrite the frames of its WAL during the read, so repeat a failed read of an OPEN WAL.")
public final class InspectWalCommand implements Runnable {
  @Parameters(arity = "0..1", paramLabel = "WAL_EPOCH", description = "The WAL to read.")
  private @Nullable Long walEpoch;

  @Option(names = "--verify", description = "Also checks the checksums of the listed data.")
  private boolean verify;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadRunningClusterSettings();
    try (var admin = new ClusterAdmin(settings)) {
      ClusterView view = admin.fetchView();
      if (walEpoch == null) {
        view.wals().values().stream()
            .sorted(Comparator.comparingLong(Wal::walEpoch))
            .forEach(InspectWalCommand::printWal);
        return;
      }
      Wal wal = view.wals().get(walEpoch);
      if (wal == null) {
        throw new OperationException(
            "WAL %d does not exist. The WALs are %s.".formatted(walEpoch, view.wals().keySet()));
      }
      Map<TailKey, Tail> currentTails = listCurrentTails(admin, wal);
      printWal(wal);
      readStore(
          settings,
          VolumeServiceList.readEntry(view.entries()),
          wal,
          store -> printContents(store, wal, view, currentTails));
    }
  }

  private static Map<TailKey, Tail> listCurrentTails(ClusterAdmin admin, Wal wal) {
    return admin.listWalPartitions(wal.walEpoch()).stream()
        .flatMap(
            partition ->
                partition.tails().stream()
                    .filter(tail -> tail.walEpoch() == wal.walEpoch())
                    .map(
                        tail ->
                            Map.entry(
                                new TailKey(partition.partitionId(), tail.leaderEpoch()), tail)))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static void printWal(Wal wal) {
    System.out.printf(
        "WAL %d is %s, on volume %s of %d bytes, held by broker %d.%n",
        wal.walEpoch(),
        wal.phase(),
        String.join(", ", wal.getVolumeIds()),
        wal.capacityBytes(),
        wal.holderBrokerId());
  }

  /** Without host.id it attaches under a temporary identity, which only some back ends allow. */
  private static void readStore(
      Settings settings, VolumeServiceList services, Wal wal, Consumer<WalStore> read) {
    boolean temporaryHost = settings.getValue(VolumeSettings.HOST_ID).isEmpty();
    String hostId =
        temporaryHost
            ? "inspector-" + UUID.randomUUID()
            : settings.getValue(VolumeSettings.HOST_ID);
    EventLoopGroup group = Transport.createGroup("volumes", 1);
    VolumeBackend backend = VolumeBackend.loadBackend(settings);
    try (VolumeManager manager = backend.openManager(settings, group.next());
        VolumeHost host = backend.openHost(settings, hostId, group.next())) {
      manager.updateServices(services);
      host.updateRoutes(services);
      Set<String> attachedVolumeIds = ConcurrentHashMap.newKeySet();
      Function<String, BlockVolume> createVolume =
          volumeId ->
              new ReattachingVolume(
                  () ->
                      manager
                          .attachVolume(volumeId, hostId)
                          .thenRun(() -> attachedVolumeIds.add(volumeId))
                          .thenCompose(_ -> host.openVolume(volumeId)));
      try (var store =
          new WalStore(wal, createVolume, new EventLoopScheduler(group.next(), new Object()))) {
        read.accept(store);
      } finally {
        // A real host may be a standby. If it is not, the controller's audit detaches it.
        if (temporaryHost) {
          Completions.awaitAll(
                  attachedVolumeIds.stream()
                      .map(volumeId -> manager.forceDetachVolume(volumeId, hostId))
                      .toList())
              .join();
        }
      }
    } catch (CompletionException e) {
      throw new OperationException(
          "Cannot read WAL %d on volume %s: %s"
              .formatted(wal.walEpoch(), String.join(", ", wal.getVolumeIds()), e.getCause()));
    } finally {
      Transport.closeGroup(group);
    }
  }

  private void printContents(
      WalStore store, Wal wal, ClusterView view, Map<TailKey, Tail> currentTails) {
    WalInspection inspection =
        WalInspection.inspectWal(store, wal, view, currentTails, ForkJoinPool.commonPool()).join();
    System.out.printf(
        "Data is at positions %d to %d. Recovery reads %d bytes of state.%n%n",
        inspection.startPosition(), inspection.endPosition(), inspection.stateReadBytes());
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("PARTITION", "LEADER EPOCH", "START OFFSET", "END OFFSET", "BYTES", "PRODUCERS"));
    inspection.tails().stream()
        .sorted(Comparator.comparingLong(tail -> tail.key().partitionId()))
        .map(
            tail ->
                TextFormats.formatRow(
                    formatPartition(view, tail.key().partitionId()),
                    tail.key().leaderEpoch(),
                    tail.startOffset(),
                    tail.endOffset(),
                    tail.sizeBytes(),
                    tail.producerCount()))
        .forEach(rows::add);
    System.out.print(TextFormats.formatTable(rows));
    if (verify) {
      inspection.verifyFrames(store, ForkJoinPool.commonPool()).join();
      System.out.printf("%nEvery frame is valid.%n");
    }
  }

  private static String formatPartition(ClusterView view, long partitionId) {
    Topic topic = view.findTopic(partitionId);
    return (topic == null ? "(unknown topic)" : topic.name())
        + "-"
        + PartitionIds.getPartitionIndex(partitionId);
  }
}
