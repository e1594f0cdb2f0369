package io.tidelog.cloud.object;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Distinguishes the cluster's bucket from a copy, which has the same {@link BucketMarkers}. A node
 * writes a random key, and the controllers read it from their own buckets. Thread-safe.
 */
public final class BucketProbes {
  private static final String KEY_PREFIX = "access-probe-";

  private final ObjectStore store;
  private final Function<String, CompletableFuture<Boolean>> isMissingAtControllers;
  private final Map<Integer, CompletableFuture<Void>> probesByEndpointIndex = new HashMap<>();
  private final Map<Integer, String> keysByEndpointIndex = new ConcurrentHashMap<>();

  /**
   * {@code isMissingAtControllers} returns the controllers' result of {@link #isProbeMissing} for a
   * key.
   */
  public BucketProbes(
      ObjectStore store, Function<String, CompletableFuture<Boolean>> isMissingAtControllers) {
    this.store = store;
    this.isMissingAtControllers = isMissingAtControllers;
  }

  /** Returns whether the endpoint of {@code key} has the cluster's marker, but not that key. */
  public static CompletableFuture<Boolean> isProbeMissing(BucketMarkers bucket, String key) {
    return bucket
        .store()
        .readRange(key, 0, 1)
        .thenAccept(ByteBuf::release)
        .thenApply(_ -> false)
        .exceptionallyCompose(
            failure ->
                ObjectStoreException.classifyFailure(failure) == Kind.NOT_FOUND
                    ? bucket.hasMarker(bucket.store().getEndpointIndex(key))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Fails with DENIED if the endpoint is a copy. Only a failed probe is repeated. */
  public synchronized CompletableFuture<Void> verifyEndpoint(int endpointIndex) {
    CompletableFuture<Void> probe = probesByEndpointIndex.get(endpointIndex);
    if (probe == null || probe.isCompletedExceptionally()) {
      probe = sendProbe(endpointIndex);
      probesByEndpointIndex.put(endpointIndex, probe);
    }
    return probe;
  }

  /** A PUT that failed may have been applied, or be applied later, so a retry uses the same key. */
  private CompletableFuture<Void> sendProbe(int endpointIndex) {
    String key = keysByEndpointIndex.computeIfAbsent(endpointIndex, this::createKey);
    CompletableFuture<Void> put = store.putObject(key, new ByteArrayBody(new byte[1]));
    return put.exceptionallyCompose(
            _ ->
                store
                    .readRange(key, 0, 1)
                    .thenAccept(ByteBuf::release)
                    .exceptionallyCompose(_ -> put))
        .thenCompose(_ -> isMissingAtControllers.apply(key))
        .thenAccept(
            missing -> {
              keysByEndpointIndex.remove(endpointIndex);
              // A failed deletion leaves one byte, and must not prevent uploads.
              var _ = store.deleteObjects(List.of(key));
              if (missing) {
                throw new ObjectStoreException(
                    Kind.DENIED,
                    "object.bucket and object.endpoints name different copies of the bucket on this node and on most controllers, at endpoint index %d."
                        .formatted(endpointIndex),
                    null);
              }
            });
  }

  private String createKey(int endpointIndex) {
    while (true) {
      String key = KEY_PREFIX + UUID.randomUUID();
      if (store.getEndpointIndex(key) == endpointIndex) {
        return key;
      }
    }
  }
}
