package io.tidelog.wal;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.Wal;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The replicas of one WAL, as one process uses them: a writer {@linkplain #openWriter appends}, a
 * recoverer {@linkplain #fenceReplicas fences}, and anyone reads through a {@link RingReader}.
 *
 * <p>A WAL has one writer, which writes no position twice, so a replica can lack a frame but cannot
 * have another one. Every write quorum intersects every read quorum. Thread-safe.
 */
public final class WalStore implements AutoCloseable {
  private record TrustedMarkers(ReplicaMarkers markers, boolean trusted) {}

  private static final long RETURN_TIMEOUT_MS = 1_000;

  private final WalLayout layout;
  private final Scheduler scheduler;
  private final List<WalReplica> replicas;

  /**
   * Those that are declared lost, and that the latest {@link #fenceReplicas} has needed and found.
   */
  private final Set<WalReplica> returnedReplicas = ConcurrentHashMap.newKeySet();

  private volatile Wal wal;
  private volatile boolean endUnverified;

  /** Opens each volume at its first use. */
  public WalStore(Wal wal, VolumeHost host, Scheduler scheduler) {
    this(wal, volumeId -> new ReopeningVolume(() -> host.openVolume(volumeId)), scheduler);
  }

  /** The store closes the results of {@code createVolume}. */
  public WalStore(Wal wal, Function<String, BlockVolume> createVolume, Scheduler scheduler) {
    this.wal = wal;
    this.scheduler = scheduler;
    layout = WalLayout.of(wal);
    boolean hasPeers = wal.getVolumeIds().size() > 1;
    replicas =
        wal.getVolumeIds().stream()
            .map(
                id ->
                    new WalReplica(
                        wal.getVolumeIds().indexOf(id),
                        id,
                        createVolume.apply(id),
                        layout,
                        hasPeers))
            .toList();
  }

  public WalLayout getLayout() {
    return layout;
  }

  public int getReplicaCount() {
    return replicas.size();
  }

  /** Returns whether the writer stores markers before any frame, as that of 0.3.0 did not. */
  public boolean hasInitialMarkers() {
    return wal.replicas() != null;
  }

  /** Returns whether an {@link EndVote} has needed a replica that may have an old disk. */
  public boolean isEndUnverified() {
    return endUnverified;
  }

  /** Adopts the dropped and lost replicas of a later version of the same WAL. */
  public void updateWal(Wal current) {
    wal = current;
  }

  /**
   * Reserves the replicas and writes their initial markers. The writer uses those that succeed
   * within a second of a write quorum. After a VolumeException, the call may be repeated.
   */
  public CompletableFuture<WalWriter> openWriter(WalWriter.Listener listener) {
    return pollReplicas(
            ReplicaPoll.Policy.OPENING,
            replica -> replica.openWriter(wal.walEpoch(), scheduler),
            writers -> writers.size() >= getWriteQuorum())
        .thenApply(
            writers -> {
              if (writers.size() < getWriteQuorum()) {
                throw new WalOpenException(
                    WalOpenException.Reason.UNWRITABLE,
                    "Fewer than writeQuorum=" + getWriteQuorum() + " replicas exist");
              }
              return new WalWriter(
                  layout, writers, replicas.size(), getWriteQuorum(), scheduler, listener);
            });
  }

  /**
   * Reserves and fences a read quorum, even if an earlier recoverer has. Any other replica is
   * fenced before it votes. After a VolumeException, the call may be repeated.
   */
  public CompletableFuture<?> fenceReplicas(Wal revoked) {
    updateWal(revoked);
    replicas.forEach(replica -> replica.requireFence(revoked.holderEpoch()));
    returnedReplicas.clear();
    if (revoked.getLostVolumeIds().isEmpty()) {
      return pollFences();
    }
    return pollFences()
        .thenApply(Map::size)
        .exceptionallyCompose(
            error ->
                VolumeException.hasKind(
                        Completions.unwrapFailure(error), VolumeException.Kind.NOT_FOUND)
                    ? CompletableFuture.completedFuture(0)
                    : CompletableFuture.failedFuture(error))
        .thenCompose(
            fencedCount ->
                fencedCount >= getReadQuorum()
                    ? CompletableFuture.completedFuture(null)
                    : findReturnedReplicas().thenCompose(_ -> pollFences()));
  }

  private CompletableFuture<Map<WalReplica, Boolean>> pollFences() {
    return pollReadQuorum(replica -> replica.awaitFence().thenApply(_ -> true));
  }

  /**
   * Too few replicas remain, so a declaration may have named an intact one. One that accepts the
   * fence takes part in all later polls, like any replica that has restarted.
   */
  private CompletableFuture<Void> findReturnedReplicas() {
    List<WalReplica> declared = replicas.stream().filter(this::isLost).toList();
    List<CompletableFuture<Void>> fences = declared.stream().map(WalReplica::awaitFence).toList();
    var answered = CompletableFuture.allOf(fences.toArray(CompletableFuture[]::new));
    scheduler.execute(() -> scheduler.scheduleMs(RETURN_TIMEOUT_MS, () -> answered.complete(null)));
    return answered.handle(
        (_, _) -> {
          for (int index = 0; index < declared.size(); index++) {
            if (fences.get(index).state() == Future.State.SUCCESS) {
              returnedReplicas.add(declared.get(index));
            }
          }
          return null;
        });
  }

  private boolean isLost(WalReplica replica) {
    return wal.getLostVolumeIds().contains(replica.getVolumeId())
        && !returnedReplicas.contains(replica);
  }

  /** Reads the markers of any read quorum, which may show an old start of the state ring. */
  public CompletableFuture<WalMarkerSet> pollMarkers() {
    return pollReadQuorum(WalReplica::readMarkers).thenApply(WalMarkerSet::new);
  }

  /** Reads the markers of a trusted read quorum, or else of all replicas. */
  public CompletableFuture<WalMarkerSet> readMarkers() {
    return pollReplicas(
            ReplicaPoll.Policy.ALL_REPLICAS,
            this::readTrustedMarkers,
            answers -> answers.stream().filter(TrustedMarkers::trusted).count() >= getReadQuorum())
        .thenApply(
            answers -> {
              Map<WalReplica, ReplicaMarkers> markers = new LinkedHashMap<>();
              answers.forEach((replica, answer) -> markers.put(replica, answer.markers()));
              return new WalMarkerSet(markers);
            });
  }

  /** The reservations remain. */
  @Override
  public void close() {
    replicas.forEach(WalReplica::close);
  }

  void markEndUnverified() {
    endUnverified = true;
  }

  int getWriteQuorum() {
    return wal.getWriteQuorum();
  }

  int getReadQuorum() {
    return replicas.size() - getWriteQuorum() + 1;
  }

  /** Returns whether the writer has left {@code replica} out, so that it has no write to lose. */
  boolean isUnopened(WalReplica replica) {
    return wal.getUnopenedVolumeIds().contains(replica.getVolumeId());
  }

  List<WalReplica> listUnopenedReplicas() {
    return replicas.stream().filter(this::isUnopened).toList();
  }

  <T> CompletableFuture<Map<WalReplica, T>> pollReadQuorum(
      Function<WalReplica, CompletableFuture<T>> operation) {
    return pollReplicas(
        ReplicaPoll.Policy.ALL_REPLICAS, operation, answers -> answers.size() >= getReadQuorum());
  }

  /** Polls the replicas that are not lost, and the dropped ones last. */
  <T> CompletableFuture<Map<WalReplica, T>> pollReplicas(
      ReplicaPoll.Policy policy,
      Function<WalReplica, CompletableFuture<T>> operation,
      Predicate<Collection<T>> isSufficient) {
    Wal current = wal;
    List<WalReplica> candidates =
        replicas.stream()
            .filter(replica -> !isLost(replica))
            .sorted(
                Comparator.comparing(
                    replica -> current.getDroppedVolumeIds().contains(replica.getVolumeId())))
            .toList();
    return new ReplicaPoll<>(candidates, scheduler, policy, operation, isSufficient).startPoll();
  }

  private CompletableFuture<TrustedMarkers> readTrustedMarkers(WalReplica replica) {
    return replica
        .readMarkers()
        .thenCompose(
            markers ->
                replica
                    .isTrusted(markers)
                    .thenApply(
                        trusted -> new TrustedMarkers(markers, trusted || isUnopened(replica))));
  }
}
