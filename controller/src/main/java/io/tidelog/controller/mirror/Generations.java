package io.tidelog.controller.mirror;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.object.BucketMismatchException;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.Completions;
import io.tidelog.common.CredentialCipher;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.backup.BucketOwnership;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Decides through the bucket which state may start a generation. Waits out every failure. */
record Generations(TaskScope scope, BackupStore store) {
  /** Long enough for the transfer of a large snapshot, which has its own timeout. */
  static final long BUCKET_TIMEOUT_MS = 600_000;

  /**
   * Fails with MirrorConflictException if the bucket is another cluster's, or has decisions that
   * {@code state} lacks.
   */
  CompletableFuture<Void> verifyNoNewerState(MirroredState state) {
    boolean empty = state.getGeneration() == null && state.getClusterState().getVersion() == 0;
    CompletableFuture<Void> verification =
        state.getGeneration() == null
            ? CompletableFuture.completedFuture(null)
            : verifyBucket(state.getClusterId());
    return verification
        .thenCompose(_ -> listGenerations())
        .thenCompose(
            generations -> {
              if (!generations.isEmpty()
                  && generations.lastKey() >= state.getNextGenerationNumber()) {
                throw createConflict(empty, generations.lastEntry().getValue().key());
              }
              return listBackups();
            })
        .thenCompose(
            backups -> {
              for (BackupStore.Entry backup : backups) {
                if (empty
                    || (backup.clusterId().equals(state.getClusterId())
                        && backup.version() > state.getCommittedIndex())) {
                  throw createConflict(empty, backup.getKey());
                }
              }
              return empty ? verifyNoRecords() : CompletableFuture.completedFuture(null);
            });
  }

  /**
   * Stores the first snapshot of the state's generation unless that number is taken. Returns
   * whether the stored object is this generation's.
   */
  CompletableFuture<Boolean> storeGeneration(MirroredState state, CredentialCipher cipher) {
    MirroredState.Generation generation = requireNonNull(state.getGeneration());
    var backup =
        new BackupStore.Backup(scope.getWallTimeMs(), state.captureBackup(cipher).encodeSnapshot());
    CompletableFuture<Void> verification =
        generation.number() == 0
            ? CompletableFuture.completedFuture(null)
            : verifyBucket(state.getClusterId());
    return verification
        .thenCompose(
            _ ->
                scope.retryCall(
                    "store generation " + generation.number() + " in the bucket",
                    BUCKET_TIMEOUT_MS,
                    () -> store.putGenerationIfAbsent(generation.number(), backup)))
        .thenApply(
            stored ->
                generation.equals(MirroredState.decodeSnapshot(stored.snapshot()).getGeneration()));
  }

  /** Fails with MirrorConflictException unless the bucket is the cluster's. Writes nothing. */
  CompletableFuture<Void> verifyBucket(String clusterId) {
    return callOwnership(clusterId, BucketOwnership::findUnmarkedEndpoints).thenAccept(_ -> {});
  }

  /** Like {@link #verifyBucket}, and then writes the markers that the bucket lacks. */
  CompletableFuture<Void> markBucket(String clusterId) {
    return callOwnership(clusterId, BucketOwnership::writeMissingMarkers);
  }

  CompletableFuture<Void> refreshMarkers(String clusterId) {
    return callOwnership(clusterId, BucketOwnership::refreshMarkers);
  }

  CompletableFuture<NavigableMap<Long, ObjectStore.ObjectSummary>> listGenerations() {
    return scope.retryCall("list the bucket", BUCKET_TIMEOUT_MS, store::listGenerations);
  }

  CompletableFuture<List<BackupStore.Entry>> listBackups() {
    return scope.retryCall("list the bucket", BUCKET_TIMEOUT_MS, store::listBackups);
  }

  private <T> CompletableFuture<T> callOwnership(
      String clusterId, Function<BucketOwnership, CompletableFuture<T>> call) {
    var ownership =
        new BucketOwnership(
            store, clusterId, snapshot -> MirroredState.decodeSnapshot(snapshot).getClusterId());
    return scope.retryCall(
        "verify the bucket",
        BUCKET_TIMEOUT_MS,
        () ->
            call.apply(ownership)
                .exceptionallyCompose(
                    failure ->
                        CompletableFuture.failedFuture(
                            Completions.unwrapFailure(failure)
                                    instanceof BucketMismatchException mismatch
                                ? new MirrorConflictException(String.valueOf(mismatch.getMessage()))
                                : failure)));
  }

  private CompletableFuture<Void> verifyNoRecords() {
    return scope
        .retryCall("list the bucket", BUCKET_TIMEOUT_MS, store::findLogObjectKey)
        .thenAccept(
            key -> {
              if (key.isPresent()) {
                throw createConflict(true, key.get());
              }
            });
  }

  private static MirrorConflictException createConflict(boolean empty, String key) {
    return MirrorConflictException.requireRestore(
        empty
            ? "The controllers are empty, but the bucket belongs to a cluster: it has "
                + key
                + ". A new cluster needs another object.bucket."
            : "The controllers' disks are older than " + key + " in the bucket.");
  }
}
