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
 * Distinguishes the cluster's bucket from a copy, which has the same {@link BucketMarkers}. A
 * broker writes a random key, and the controller leader reads it from its own bucket. Thread-safe.
 */
public final class BucketProbes {
  private static final String KEY_PREFIX = "access-probe-";

  private final ObjectStore store;
  private final Function<String, CompletableFuture<Boolean>> isMissingAtLeader;
  private final Map<Integer, CompletableFuture<Void>> probesByEndpointIndex = new HashMap<>();
  private final Map<Integer, String> keysByEndpointIndex = new ConcurrentHashMap<>();

  /** {@code isMissingAtLeader} returns the leader's result of {@link #isProbeMissing} for a key. */
  public BucketProbes(
      ObjectStore store, Function<String, CompletableFuture<Boolean>> isMissingAtLeader) {
    this.store = store;
    this.isMissingAtLeader = isMissingAtLeader;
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
        .thenCompose(_ -> isMissingAtLeader.apply(key))
        .thenAccept(
            missing -> {
              keysByEndpointIndex.remove(endpointIndex);
              // A failed deletion leaves one byte, and must not prevent uploads.
              var _ = store.deleteObjects(List.of(key));
              if (missing) {
                throw new ObjectStoreException(
                    Kind.DENIED,
                    "object.bucket and object.endpoints name different copies of the bucket on this broker and on the controller leader, at endpoint index %d."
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
