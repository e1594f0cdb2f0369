package io.tidelog.cloud.object;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStore.ObjectSummary;
import io.tidelog.common.Completions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The objects whose existence identifies a bucket as the cluster's: {@code
 * cluster-markers/CLUSTER/INDEX-of-COUNT-SALT}, one on each endpoint. The salt is the lowest with
 * which the key hashes to that endpoint, so a reordered, longer or shorter list of endpoints does
 * not find them. Only a controller writes them. Thread-safe.
 */
public record BucketMarkers(ObjectStore store, String clusterId) {
  /** The controllers' backups, which identify a bucket until it has markers. */
  public static final String BACKUP_PREFIX = "controller-backups/";

  private static final String MARKER_PREFIX = "cluster-markers/";

  public String getKey(int endpointIndex) {
    for (int salt = 0; ; salt++) {
      String key =
          MARKER_PREFIX
              + clusterId
              + "/"
              + endpointIndex
              + "-of-"
              + store.getEndpointCount()
              + "-"
              + salt;
      if (store.getEndpointIndex(key) == endpointIndex) {
        return key;
      }
    }
  }

  /** Returns the indexes of the endpoints that lack their marker. */
  public CompletableFuture<List<Integer>> findMissingMarkers() {
    List<CompletableFuture<Boolean>> reads =
        IntStream.range(0, store.getEndpointCount()).mapToObj(this::hasMarker).toList();
    return Completions.awaitAll(reads)
        .thenApply(
            _ ->
                IntStream.range(0, reads.size())
                    .filter(index -> !reads.get(index).join())
                    .boxed()
                    .toList());
  }

  public CompletableFuture<Boolean> hasMarker(int endpointIndex) {
    return store
        .readRange(getKey(endpointIndex), 0, 1)
        .thenAccept(ByteBuf::release)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                switch (ObjectStoreException.classifyFailure(failure)) {
                  case NOT_FOUND -> CompletableFuture.completedFuture(false);
                  // An operator may create an empty marker.
                  case INVALID_RANGE -> CompletableFuture.completedFuture(true);
                  default -> CompletableFuture.failedFuture(failure);
                });
  }

  /** Returns the cluster's markers on all endpoints, including those of other endpoint lists. */
  public CompletableFuture<List<String>> listMarkerKeys() {
    return listKeys(MARKER_PREFIX);
  }

  /**
   * Fails with {@link BucketMismatchException} unless the endpoint has its marker, or the bucket
   * has a backup of the cluster and no controller has written a marker yet.
   */
  CompletableFuture<Void> verifyEndpoint(int endpointIndex) {
    return hasMarker(endpointIndex)
        .thenCompose(found -> found ? CompletableFuture.completedFuture(true) : hasOnlyBackup())
        // A controller may have written the marker between the two requests.
        .thenCompose(
            found -> found ? CompletableFuture.completedFuture(true) : hasMarker(endpointIndex))
        .thenAccept(
            found -> {
              if (!found) {
                throw createMissingMarkerError(endpointIndex);
              }
            });
  }

  public BucketMismatchException createMissingMarkerError(int endpointIndex) {
    return new BucketMismatchException(
        clusterId,
        "the endpoint at index %d lacks the key %s"
            .formatted(endpointIndex, getKey(endpointIndex)));
  }

  private CompletableFuture<Boolean> hasOnlyBackup() {
    return listMarkerKeys()
        .thenCombine(
            listKeys(BACKUP_PREFIX), (markers, backups) -> markers.isEmpty() && !backups.isEmpty());
  }

  private CompletableFuture<List<String>> listKeys(String prefix) {
    return store
        .listObjects(prefix + clusterId + "/", null)
        .thenApply(page -> page.objects().stream().map(ObjectSummary::key).toList());
  }
}
