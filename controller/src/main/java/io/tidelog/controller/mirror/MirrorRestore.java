package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.common.Completions;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.metadata.state.ClusterState;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the controllers' state from the newest snapshot in the bucket and the mirror. Waits
 * while the bucket or a volume is unavailable, and fails with {@link MirrorConflictException}.
 * Confined to the scheduler.
 */
public final class MirrorRestore {
  /**
   * A rebuilt state.
   *
   * @param backupTimeMs when the snapshot from which the replay started was taken
   * @param lossless whether the mirror was complete; otherwise every WAL has been abandoned
   * @param inUse whether a controller still writes to the mirror
   * @param locked whether a process of this host prevented the replay of the mirror
   */
  public record Replay(
      ClusterState clusterState,
      long backupTimeMs,
      boolean lossless,
      boolean inUse,
      boolean locked) {}

  /** The first snapshot of a new generation, for an empty data directory. */
  public record RestoredSnapshot(Replay replay, long term, long index, byte[] snapshot) {}

  private record Attempt(
      String sourceKey, MirroredState state, Replay replay, MirrorReader.Outcome outcome) {}

  /**
   * Puts the new generation above any index that the controllers of the old one may still reach.
   */
  private static final long SKIPPED_INDEX_COUNT = 1L << 36;

  private static final int TERM_BITS_PER_GENERATION = 32;
  private static final int MAX_READ_ATTEMPT_COUNT = 5;

  private final MirrorContext context;
  private final @Nullable String requestedClusterId;
  private final boolean skipsStorageCheck;
  private final TaskScope scope;
  private final Generations generations;
  private final Map<String, Integer> readCountsByDamage = new HashMap<>();

  /** The numbers that another cluster or a copy has taken in this bucket, which a restore skips. */
  private final Set<Long> skippedGenerationNumbers = new HashSet<>();

  private boolean acceptsCredentialLoss;
  private Function<List<String>, CompletableFuture<Void>> verifyStopped =
      _ -> CompletableFuture.completedFuture(null);

  /** {@code requestedClusterId} selects among backups of several clusters, and may be null. */
  public MirrorRestore(MirrorContext context, @Nullable String requestedClusterId) {
    this(context, requestedClusterId, false);
  }

  /** {@code skipsStorageCheck} accepts a storage that has no volume of the cluster. */
  public MirrorRestore(
      MirrorContext context, @Nullable String requestedClusterId, boolean skipsStorageCheck) {
    this.context = context;
    this.skipsStorageCheck = skipsStorageCheck;
    this.requestedClusterId = requestedClusterId;
    scope = new TaskScope(context.scheduler());
    generations = new Generations(scope, context.backups());
  }

  /** Lets the restore continue without the backup's credentials if it cannot decrypt them. */
  public void acceptCredentialLoss() {
    acceptsCredentialLoss = true;
  }

  /**
   * {@code check} receives the addresses of the controllers whose mirror the restore is about to
   * fence, and fails if one of them runs. They write no heartbeat while they cannot reach it. Its
   * result must complete on the scheduler.
   */
  public void setControllerCheck(Function<List<String>, CompletableFuture<Void>> check) {
    verifyStopped = check;
  }

  /** Returns what a restore would recover, and writes nothing. */
  public CompletableFuture<Replay> inspectMirror() {
    return inspectNewestSnapshot(MirrorReader.Mode.INSPECT).thenApply(Attempt::replay);
  }

  /**
   * Fences the mirror and starts the next generation, unless a controller still uses the mirror.
   */
  public CompletableFuture<RestoredSnapshot> restoreState(boolean acceptsDataLoss) {
    return inspectNewestSnapshot(MirrorReader.Mode.PROBE)
        .thenCompose(
            inspection -> {
              verifyRestorable(inspection, acceptsDataLoss);
              // A restore without the mirror, as at a second site, does not affect its writers.
              return verifyStopped
                  .apply(
                      inspection.replay().lossless()
                          ? inspection.state().getControllerAddresses()
                          : List.of())
                  .thenCompose(_ -> findNewestSnapshot())
                  .thenCompose(
                      source ->
                          source.state().getNextGenerationNumber()
                                  == inspection.state().getNextGenerationNumber()
                              ? fenceAndRestore(source, acceptsDataLoss)
                              : restoreState(acceptsDataLoss));
            });
  }

  private CompletableFuture<RestoredSnapshot> fenceAndRestore(
      Source source, boolean acceptsDataLoss) {
    return replaySnapshot(source, MirrorReader.Mode.FENCE)
        .thenCompose(
            attempt -> {
              verifyStorage(attempt);
              verifyRestorable(attempt, acceptsDataLoss);
              return startGeneration(attempt.state())
                  .thenCompose(
                      stored ->
                          stored
                              ? CompletableFuture.completedFuture(createSnapshot(attempt))
                              : restoreState(acceptsDataLoss));
            });
  }

  private static void verifyRestorable(Attempt attempt, boolean acceptsDataLoss) {
    MirroredState state = attempt.state();
    if (attempt.replay().inUse()) {
      throw new MirrorConflictException(
          "A controller of cluster %s is running: it writes to the mirror's volumes %s. Nothing was changed. Stop all controllers first."
              .formatted(state.getClusterId(), state.getAppliedCursor().volumeSet().volumeIds()));
    }
    if (!attempt.replay().lossless() && !acceptsDataLoss) {
      throw new MirrorConflictException(
          describeLoss(attempt)
              + " Add --accept-data-loss to restore only the records that are in objects.");
    }
  }

  private static String describeLoss(Attempt attempt) {
    if (attempt.state().getGeneration() == null) {
      return "The backup " + attempt.sourceKey() + " names no mirror.";
    }
    MirrorCursor end = attempt.state().getAppliedCursor();
    if (attempt.outcome() == MirrorReader.Outcome.REVERTED) {
      return "The mirror's volumes %s end before the last decision that the bucket names, so they may be a former copy. First check that the volume.* settings name this cluster's storage."
          .formatted(end.volumeSet().volumeIds());
    }
    return attempt.outcome() == MirrorReader.Outcome.DAMAGED
        ? "The mirror's volumes %s lack a confirmed entry at position=%d."
            .formatted(end.volumeSet().volumeIds(), end.position())
        : "Too few of the mirror's volumes %s exist. First check that the volume.* settings name this cluster's storage."
            .formatted(end.volumeSet().volumeIds());
  }

  private CompletableFuture<Boolean> startGeneration(MirroredState state) {
    long number =
        LongStream.iterate(state.getNextGenerationNumber(), candidate -> candidate + 1)
            .filter(candidate -> !skippedGenerationNumbers.contains(candidate))
            .findFirst()
            .orElseThrow();
    return new SetCreation(context, scope, state, number)
        .createSet(0, Set.of())
        .thenCompose(
            volumeSet -> {
              var entry =
                  new LogEntry(
                      0,
                      context.random().nextLong(),
                      0,
                      new LogEntry.StartGeneration(number, volumeSet));
              state.addEntry(
                  state.getAppliedIndex() + SKIPPED_INDEX_COUNT, entry, entry.encodeEntry());
              return generations.storeGeneration(state, context.cipher());
            });
  }

  /** Brokers and controllers follow the highest term, so it exceeds all of earlier generations. */
  private static RestoredSnapshot createSnapshot(Attempt attempt) {
    MirroredState state = attempt.state();
    long term = (requireNonNull(state.getGeneration()).number() << TERM_BITS_PER_GENERATION) + 1;
    return new RestoredSnapshot(
        attempt.replay(), term, state.getAppliedIndex(), state.captureSnapshot().encodeSnapshot());
  }

  private CompletableFuture<Attempt> inspectNewestSnapshot(MirrorReader.Mode mode) {
    return findNewestSnapshot()
        .thenCompose(source -> replaySnapshot(source, mode))
        .thenApply(
            attempt -> {
              verifyStorage(attempt);
              return attempt;
            });
  }

  /** A wrong address, pool or region also reports that the mirror's volumes do not exist. */
  private void verifyStorage(Attempt attempt) {
    if (attempt.outcome() == MirrorReader.Outcome.OUTDATED && !skipsStorageCheck) {
      throw new MirrorConflictException(
          "The mirror's volumes are older than the backup %s, so they may be a former copy. Check the volume.* settings. If they are right, add --force."
              .formatted(attempt.sourceKey()));
    }
    if (attempt.outcome() == MirrorReader.Outcome.STORAGE_UNVERIFIED && !skipsStorageCheck) {
      throw new MirrorConflictException(
          "The storage that lacks a mirror volume has no other volume of cluster %s either. Nothing was changed. Check the volume.* settings. If they are right and those volumes are lost, add --force."
              .formatted(attempt.state().getClusterId()));
    }
  }

  private CompletableFuture<Attempt> replaySnapshot(Source source, MirrorReader.Mode mode) {
    MirroredState state = source.state();
    if (!state.decryptCredentials(context.cipher()) && !acceptsCredentialLoss) {
      throw new MirrorConflictException(
          "The SCRAM credentials in %s are encrypted with another cluster.secret. Nothing was changed. Give the secret that the controllers last had as cluster.secret or cluster.previous.secret. If it is lost, add --discard-credentials, and create the users again."
              .formatted(source.key()));
    }
    verifyServiceList(state);
    // The index is read first, since running controllers advance it.
    return scope
        .retryCall(
            "list the bucket",
            Generations.BUCKET_TIMEOUT_MS,
            () -> context.backups().readLastIndex(state.getClusterId()))
        .thenCompose(
            lastIndex ->
                MirrorReader.replayMirror(context, state, mode, skipsStorageCheck)
                    .thenApply(
                        outcome ->
                            state.getAppliedIndex() < lastIndex
                                ? outcome.withLostDecisions()
                                : outcome))
        .thenCompose(
            outcome -> {
              verifyServiceList(state);
              if (!outcome.isIncomplete()) {
                return CompletableFuture.completedFuture(source.createAttempt(outcome));
              }
              // A leader deletes a set only after it has stored a newer backup.
              return findNewestSnapshot()
                  .thenCompose(
                      newest ->
                          newest.key().equals(source.key())
                              ? CompletableFuture.completedFuture(source.createAttempt(outcome))
                              : replaySnapshot(newest, mode));
            });
  }

  /**
   * Settings that name none of the stored volume services describe another site. An index that they
   * omit would make its cluster wait for the former site's service, or write to it.
   */
  private void verifyServiceList(MirroredState state) {
    VolumeServiceList stored = state.getClusterState().getVolumeServices();
    context.volumeManager().updateServices(VolumeServiceList.EMPTY);
    List<VolumeServiceList.Member> configured = context.volumeManager().getServices().members();
    context.updateServices(state);
    Set<String> usedIds = stored.getZoneByServiceId().keySet();
    if (usedIds.stream().anyMatch(id -> Integer.parseInt(id) >= configured.size())
        && configured.stream().noneMatch(member -> stored.hasAddress(member.address()))) {
      throw new MirrorConflictException(
          "The cluster's volume services have the indexes %s, and volume.service.addresses names none of them. Give it an address at each of those indexes, and an unused address at each other index."
              .formatted(usedIds));
    }
    int knownCount = context.volumeManager().getServices().members().size();
    int requiredCount = knownCount == 0 ? 0 : countRequiredServices(state);
    if (requiredCount > knownCount) {
      throw new MirrorConflictException(
          "The cluster has volumes on volume service %d, but volume.service.addresses ends at index %d. Nothing was changed. List at least %d services; an empty one stands for a lost one."
              .formatted(requiredCount - 1, knownCount - 1, requiredCount));
    }
  }

  /** The state has no list of its services until an operator has changed them. */
  private int countRequiredServices(MirroredState state) {
    Stream<String> mirrorIds =
        state.getGeneration() == null
            ? Stream.empty()
            : state.getAppliedCursor().volumeSet().volumeIds().stream();
    return Stream.concat(
            mirrorIds,
            state.getClusterState().getFleet().getVolumes().stream()
                .flatMap(volume -> Stream.ofNullable(volume.volumeId())))
        .mapToInt(volumeId -> Integer.parseInt(context.volumeManager().getServiceId(volumeId)) + 1)
        .max()
        .orElse(0);
  }

  /** Returns the last generation's newest backup, or else that generation's first snapshot. */
  private CompletableFuture<Source> findNewestSnapshot() {
    return generations
        .listGenerations()
        .thenCompose(
            objects ->
                objects.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.<Source>empty())
                    : findLastGeneration(objects))
        .thenCompose(
            generationStart ->
                generations
                    .listBackups()
                    .thenCompose(backups -> selectSource(generationStart.orElse(null), backups)));
  }

  /** Returns the first snapshot of the requested cluster's last generation in {@code objects}. */
  private CompletableFuture<Optional<Source>> findLastGeneration(
      NavigableMap<Long, ObjectStore.ObjectSummary> objects) {
    return readGeneration(objects.lastEntry().getValue())
        .thenCompose(
            last -> {
              String clusterId = last.state().getClusterId();
              if (objects.size() == 1 || clusterId.equals(requestedClusterId)) {
                return CompletableFuture.completedFuture(Optional.of(last));
              }
              if (requestedClusterId != null) {
                skippedGenerationNumbers.add(objects.lastKey());
                return findLastGeneration(objects.headMap(objects.lastKey(), false));
              }
              return readGeneration(objects.firstEntry().getValue())
                  .thenApply(first -> Stream.of(first.state().getClusterId(), clusterId))
                  .thenApply(clusterIds -> selectClusterId(clusterIds.distinct().toList()))
                  .thenApply(_ -> Optional.of(last));
            });
  }

  private CompletableFuture<Source> readGeneration(ObjectStore.ObjectSummary object) {
    return readListedSource(object)
        .thenApply(
            source ->
                source.orElseThrow(
                    () ->
                        new MirrorConflictException(
                            "%s is on another endpoint than expected. Check the list in object.endpoints."
                                .formatted(object.key()))));
  }

  private CompletableFuture<Source> selectSource(
      @Nullable Source generationStart, List<BackupStore.Entry> backups) {
    String clusterId =
        selectClusterId(
            generationStart != null
                ? List.of(generationStart.state().getClusterId())
                : backups.stream().map(BackupStore.Entry::clusterId).distinct().toList());
    if (generationStart != null) {
      return generations
          .verifyBucket(clusterId)
          .thenCompose(_ -> readNewestSource(clusterId, generationStart, backups))
          .thenApply(
              source -> {
                // An earlier generation has the newest backup only if a copy started the later
                // ones.
                LongStream.range(
                        source.state().getNextGenerationNumber(),
                        generationStart.state().getNextGenerationNumber())
                    .forEach(skippedGenerationNumbers::add);
                return source;
              });
    }
    // Only a backup that names no generation can be in a bucket without one.
    return readNewestSource(clusterId, null, backups)
        .thenCompose(
            source ->
                source.state().getGeneration() == null
                    ? CompletableFuture.completedFuture(source)
                    : generations.verifyBucket(clusterId).thenApply(_ -> source));
  }

  private CompletableFuture<Source> readNewestSource(
      String clusterId, @Nullable Source generationStart, List<BackupStore.Entry> backups) {
    Optional<BackupStore.Entry> newest =
        backups.stream()
            .filter(backup -> backup.clusterId().equals(clusterId))
            .max(Comparator.comparingLong(BackupStore.Entry::version));
    if (newest.isEmpty()
        || (generationStart != null
            && newest.get().version() <= generationStart.state().getAppliedIndex())) {
      return CompletableFuture.completedFuture(requireNonNull(generationStart));
    }
    return readListedSource(newest.get().getObject())
        .thenCompose(
            backup ->
                backup.map(CompletableFuture::completedFuture).orElseGet(this::findNewestSnapshot));
  }

  private String selectClusterId(List<String> clusterIds) {
    if (clusterIds.isEmpty()) {
      throw new MirrorConflictException("The bucket has no controller backup.");
    }
    if (requestedClusterId == null
        ? clusterIds.size() > 1
        : !clusterIds.contains(requestedClusterId)) {
      throw new MirrorConflictException("--cluster-id must be one of " + clusterIds + ".");
    }
    return Objects.requireNonNullElse(requestedClusterId, clusterIds.getFirst());
  }

  /** Returns empty if a newer backup has replaced {@code object} since the listing. */
  private CompletableFuture<Optional<Source>> readListedSource(ObjectStore.ObjectSummary object) {
    return scope
        .retryCall(
            "read " + object.key(),
            Generations.BUCKET_TIMEOUT_MS,
            () ->
                context
                    .backups()
                    .readBackup(object)
                    .thenApply(Optional::of)
                    .exceptionallyComposeAsync(
                        failure ->
                            context
                                .backups()
                                .isReplaced(object)
                                .thenComposeAsync(
                                    replaced ->
                                        replaced
                                            ? CompletableFuture.completedFuture(
                                                Optional.<BackupStore.Backup>empty())
                                            : classifyReadFailure(failure),
                                    scope),
                        scope))
        .thenApply(
            backup ->
                backup.map(
                    stored ->
                        new Source(
                            object.key(),
                            stored.timeMs(),
                            MirroredState.decodeSnapshot(stored.snapshot()))));
  }

  private CompletableFuture<Optional<BackupStore.Backup>> classifyReadFailure(Throwable failure) {
    Throwable error = Completions.unwrapFailure(failure);
    if (error instanceof ObjectStoreException storeError
        && storeError.getKind() == ObjectStoreException.Kind.NOT_FOUND) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    // Damage in transit differs between reads, and damage to the stored object does not.
    String message = String.valueOf(error.getMessage());
    boolean damaged =
        error instanceof UncheckedIOException
            && readCountsByDamage.merge(message, 1, Integer::sum) >= MAX_READ_ATTEMPT_COUNT;
    return CompletableFuture.failedFuture(damaged ? new MirrorConflictException(message) : error);
  }

  private record Source(String key, long timeMs, MirroredState state) {
    Attempt createAttempt(MirrorReader.Outcome outcome) {
      boolean lossless = !outcome.isIncomplete();
      boolean locked = outcome == MirrorReader.Outcome.LOCKED;
      if (!lossless) {
        state.abandonWals();
      }
      return new Attempt(
          key,
          state,
          new Replay(
              state.getClusterState(),
              timeMs,
              lossless,
              locked || outcome == MirrorReader.Outcome.IN_USE,
              locked),
          outcome);
    }
  }
}
