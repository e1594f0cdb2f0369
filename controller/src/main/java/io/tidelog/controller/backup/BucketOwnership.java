package io.tidelog.controller.backup;

import io.tidelog.cloud.object.BucketMarkers;
import io.tidelog.cloud.object.BucketMismatchException;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStore.ObjectSummary;
import io.tidelog.cloud.object.ObjectStoreException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Decides whether a bucket is the cluster's, and writes its {@link BucketMarkers}. A bucket without
 * them belongs to the cluster of its first generation or, once a lifecycle rule has expired those,
 * of its backup. That object verifies only its own endpoint, whose marker is therefore written
 * last: once it exists, a missing marker means a wrong endpoint. Futures fail with {@link
 * BucketMismatchException}. Thread-safe.
 */
public final class BucketOwnership {
  private final BackupStore backups;
  private final ObjectStore store;
  private final BucketMarkers markers;
  private final Function<byte[], String> decodeClusterId;

  /** {@code decodeClusterId} returns the cluster id of a generation's snapshot. */
  public BucketOwnership(
      BackupStore backups, String clusterId, Function<byte[], String> decodeClusterId) {
    this.backups = backups;
    this.decodeClusterId = decodeClusterId;
    store = backups.getObjectStore();
    markers = new BucketMarkers(store, clusterId);
  }

  /** Verifies the bucket, and writes the markers that it does not have yet. */
  public CompletableFuture<Void> writeMissingMarkers() {
    return findUnmarkedEndpoints().thenCompose(this::writeMarkers);
  }

  /** Like {@link #writeMissingMarkers}, and then resets the age of every marker. */
  public CompletableFuture<Void> refreshMarkers() {
    return writeMissingMarkers()
        .thenCompose(
            _ -> writeMarkers(IntStream.range(0, store.getEndpointCount()).boxed().toList()));
  }

  private CompletableFuture<Void> writeMarkers(List<Integer> endpointIndexes) {
    var body = new ByteArrayBody(markers.clusterId().getBytes(StandardCharsets.UTF_8));
    CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
    for (int index : endpointIndexes) {
      written = written.thenCompose(_ -> store.putObject(markers.getKey(index), body));
    }
    return written;
  }

  /** Verifies the bucket, and returns the endpoints that need a marker, in the order of writing. */
  public CompletableFuture<List<Integer>> findUnmarkedEndpoints() {
    return markers
        .findMissingMarkers()
        .thenCompose(
            missing ->
                missing.isEmpty()
                    ? CompletableFuture.completedFuture(missing)
                    : findSnapshot(missing.getFirst())
                        .thenCompose(
                            snapshot ->
                                verifySnapshot(snapshot)
                                    .thenCompose(
                                        _ ->
                                            verifyPartialMarkers(
                                                store.getEndpointIndex(snapshot.key())))));
  }

  /** Returns the object that names the bucket's cluster. */
  private CompletableFuture<ObjectSummary> findSnapshot(int unmarkedIndex) {
    return backups
        .listGenerations()
        .thenCombine(
            backups.listBackups(),
            (generations, entries) -> {
              if (!generations.isEmpty()) {
                return generations.firstEntry().getValue();
              }
              if (entries.isEmpty()
                  || !entries.stream()
                      .allMatch(entry -> entry.clusterId().equals(markers.clusterId()))) {
                throw markers.createMissingMarkerError(unmarkedIndex);
              }
              return entries.getLast().getObject();
            });
  }

  private CompletableFuture<Void> verifySnapshot(ObjectSummary snapshot) {
    return backups
        .readBackup(snapshot)
        .thenApply(backup -> decodeClusterId.apply(backup.snapshot()))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    ObjectStoreException.classifyFailure(failure)
                            == ObjectStoreException.Kind.NOT_FOUND
                        ? createMismatch(snapshot.key() + " is on another endpoint than expected")
                        : failure))
        .thenAccept(
            ownerId -> {
              if (!ownerId.equals(markers.clusterId())) {
                throw createMismatch(snapshot.key() + " belongs to cluster " + ownerId);
              }
            });
  }

  /** Reads the markers after the listing, since another leader may be writing them. */
  private CompletableFuture<List<Integer>> verifyPartialMarkers(int lastIndex) {
    List<String> expectedKeys =
        IntStream.range(0, store.getEndpointCount()).mapToObj(markers::getKey).toList();
    return markers
        .listMarkerKeys()
        .thenCompose(
            listedKeys ->
                markers
                    .findMissingMarkers()
                    .thenApply(
                        missing -> {
                          for (int index : missing) {
                            if (listedKeys.contains(expectedKeys.get(lastIndex))
                                || listedKeys.contains(expectedKeys.get(index))
                                || !expectedKeys.containsAll(listedKeys)) {
                              throw markers.createMissingMarkerError(index);
                            }
                          }
                          return missing.stream()
                              .sorted(Comparator.comparing(index -> index == lastIndex))
                              .toList();
                        }));
  }

  private BucketMismatchException createMismatch(String evidence) {
    return new BucketMismatchException(markers.clusterId(), evidence);
  }
}
