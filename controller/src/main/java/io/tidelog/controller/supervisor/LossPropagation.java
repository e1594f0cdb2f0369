package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Completions;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionLosses;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Delays AbandonWal while a coordinator that lacks the entries of {@link PartitionLosses} could
 * commit the affected transactions. Its broker is either running, or the writer of a revoked WAL
 * that is not fenced yet. Confined to the supervisor's scheduler.
 */
final class LossPropagation {
  private static final long VOLUME_QUERY_INTERVAL_MS = 1000;

  /** Exceeds the interval at which a waiting `abandon-wal` repeats its request. */
  private static final long REQUEST_LIFETIME_MS = 3000;

  private final LeaderContext context;
  private final VolumeManager volumeManager;
  private final IntToLongFunction getAppliedVersion;

  /** WALs that are not awaited, because too few of their volumes exist for a fence. */
  private final Set<Long> exemptWalEpochs = new HashSet<>();

  /** WALs that are not awaited while an operator keeps requesting their abandonment too. */
  private final Map<Long, Long> requestExpiryMsByWalEpoch = new HashMap<>();

  private final Set<Long> recentlyQueriedWalEpochs = new HashSet<>();
  private long requiredVersion;

  /** {@code getAppliedVersion} takes a broker id. */
  LossPropagation(
      LeaderContext context, VolumeManager volumeManager, IntToLongFunction getAppliedVersion) {
    this.context = context;
    this.volumeManager = volumeManager;
    this.getAppliedVersion = getAppliedVersion;
  }

  /** Records that the state may have received such an entry at or before {@code version}. */
  void requireVersion(long version) {
    requiredVersion = version;
  }

  /** Records the request to abandon {@code walEpoch}, and returns its refusal or null. */
  @Nullable CommandResult findRefusal(long walEpoch, long currentVersion) {
    long nowMs = context.getTimeMs();
    requestExpiryMsByWalEpoch.values().removeIf(expiryMs -> expiryMs <= nowMs);
    requestExpiryMsByWalEpoch.put(walEpoch, nowMs + REQUEST_LIFETIME_MS);
    exemptWalEpochs.removeIf(
        exemptEpoch -> {
          Wal wal = context.getFleet().findWal(exemptEpoch);
          return wal == null || wal.isWritable();
        });
    List<Integer> brokerIds =
        context.getFleet().getBrokers().stream()
            .filter(Broker::isRunning)
            .map(Broker::brokerId)
            .filter(brokerId -> getAppliedVersion.applyAsLong(brokerId) < requiredVersion)
            .toList();
    if (!brokerIds.isEmpty()) {
      return createRefusal(
          "Brokers " + brokerIds + " have neither learned of the loss nor been fenced",
          currentVersion);
    }
    List<Wal> unfencedWals =
        context.getFleet().getWals().stream()
            .filter(wal -> wal.awaitsRecovery() && !exemptWalEpochs.contains(wal.walEpoch()))
            .filter(wal -> !requestExpiryMsByWalEpoch.containsKey(wal.walEpoch()))
            .filter(this::hasTransactionCoordinator)
            .toList();
    unfencedWals.forEach(this::queryVolume);
    return unfencedWals.isEmpty()
        ? null
        : createRefusal(
            "WALs %s are not recovered, so their brokers may still commit transactions that include the lost records. Make their volumes reachable, or abandon them while this command waits"
                .formatted(unfencedWals.stream().map(Wal::walEpoch).toList()),
            currentVersion);
  }

  private boolean hasTransactionCoordinator(Wal wal) {
    Set<Long> ownedIds = context.getPartitions().getOwnedIds(wal.walEpoch());
    return context.listInternalTopics().stream()
        .filter(topic -> topic.name().equals(Topic.TRANSACTION_STATE))
        .anyMatch(
            topic ->
                IntStream.range(0, topic.partitionCount())
                    .anyMatch(
                        index -> ownedIds.contains(PartitionIds.of(topic.topicNumber(), index))));
  }

  /** Exempts {@code wal} from later attempts if fewer than a majority of its volumes exist. */
  private void queryVolume(Wal wal) {
    if (!recentlyQueriedWalEpochs.add(wal.walEpoch())) {
      return;
    }
    Runnable allowQuery = () -> recentlyQueriedWalEpochs.remove(wal.walEpoch());
    List<CompletableFuture<Boolean>> answers =
        wal.getVolumeIds().stream()
            .filter(id -> !wal.getLostVolumeIds().contains(id))
            .map(volumeManager::hasVolume)
            .toList();
    context.onCompletion(
        Completions.awaitAll(answers),
        _ -> {
          if (answers.stream().filter(CompletableFuture::join).count() < wal.getWriteQuorum()) {
            exemptWalEpochs.add(wal.walEpoch());
          }
          context.scheduleMs(VOLUME_QUERY_INTERVAL_MS, allowQuery);
        },
        _ -> context.scheduleMs(VOLUME_QUERY_INTERVAL_MS, allowQuery));
  }

  private static CommandResult createRefusal(String message, long currentVersion) {
    return new CommandResult(
        CommandResult.Status.UNAVAILABLE, message, currentVersion, 0, List.of());
  }
}
