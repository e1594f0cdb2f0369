package io.tidelog.cloud.object;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.common.Completions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a store to the cluster's bucket. A put, a deletion or a listing is sent, and a key is
 * reported as missing, only after {@link BucketMarkers} has verified the endpoint. In any other
 * bucket, they fail with DENIED. Thread-safe.
 */
public final class VerifiedObjectStore implements ObjectStore {
  /** The server behind a URL can change while a process runs. */
  private static final long VERIFICATION_VALIDITY_NS = TimeUnit.SECONDS.toNanos(10);

  private final ObjectStore store;
  private final CompletableFuture<BucketMarkers> markers;
  private final LongSupplier clockNs;
  private final IntFunction<CompletableFuture<Void>> verifyWriteEndpoint;
  private final List<Endpoint> endpoints;

  /** Takes ownership of {@code store}. Verifications wait for {@code clusterId}. */
  public VerifiedObjectStore(
      ObjectStore store, CompletableFuture<String> clusterId, LongSupplier clockNs) {
    this(store, clusterId, clockNs, _ -> CompletableFuture.completedFuture(null));
  }

  /**
   * Each put and deletion also waits for {@code verifyWriteEndpoint}, which receives the endpoint's
   * index.
   */
  public VerifiedObjectStore(
      ObjectStore store,
      CompletableFuture<String> clusterId,
      LongSupplier clockNs,
      IntFunction<CompletableFuture<Void>> verifyWriteEndpoint) {
    this.verifyWriteEndpoint = verifyWriteEndpoint;
    this.store = store;
    this.clockNs = clockNs;
    markers = clusterId.thenApply(id -> new BucketMarkers(store, id));
    endpoints = IntStream.range(0, store.getEndpointCount()).mapToObj(Endpoint::new).toList();
  }

  @Override
  public CompletableFuture<Void> putObject(String key, ObjectBody body) {
    return verifyWrite(key).thenCompose(_ -> store.putObject(key, body));
  }

  @Override
  public CompletableFuture<Void> putObjectIfAbsent(String key, ObjectBody body) {
    return verifyWrite(key).thenCompose(_ -> store.putObjectIfAbsent(key, body));
  }

  @Override
  public CompletableFuture<String> readEntityTag(String key) {
    return verifyIfMissing(key, store.readEntityTag(key));
  }

  @Override
  public CompletableFuture<Void> replaceObject(String key, ObjectBody body, String entityTag) {
    return verifyWrite(key).thenCompose(_ -> store.replaceObject(key, body, entityTag));
  }

  @Override
  public CompletableFuture<ByteBuf> readRange(String key, long position, int sizeBytes) {
    return verifyIfMissing(key, store.readRange(key, position, sizeBytes));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return Completions.awaitAll(
            keys.stream().map(this::getEndpoint).distinct().map(Endpoint::verifyWrite).toList())
        .thenCompose(_ -> store.deleteObjects(keys));
  }

  @Override
  public CompletableFuture<Void> deleteReplacedVersions(String key) {
    return verifyWrite(key).thenCompose(_ -> store.deleteReplacedVersions(key));
  }

  @Override
  public CompletableFuture<ObjectPage> listObjects(
      String prefix, @Nullable String continuationToken) {
    return Completions.awaitAll(endpoints.stream().map(Endpoint::verifyMarker).toList())
        .thenCompose(_ -> store.listObjects(prefix, continuationToken));
  }

  @Override
  public int getEndpointCount() {
    return store.getEndpointCount();
  }

  @Override
  public int getEndpointIndex(String key) {
    return store.getEndpointIndex(key);
  }

  @Override
  public void close() {
    store.close();
  }

  private Endpoint getEndpoint(String key) {
    return endpoints.get(store.getEndpointIndex(key));
  }

  private CompletableFuture<Void> verifyEndpoint(String key) {
    return getEndpoint(key).verifyMarker();
  }

  private CompletableFuture<Void> verifyWrite(String key) {
    return getEndpoint(key).verifyWrite();
  }

  private <T> CompletableFuture<T> verifyIfMissing(String key, CompletableFuture<T> read) {
    return read.exceptionallyCompose(
        failure ->
            ObjectStoreException.classifyFailure(failure) == Kind.NOT_FOUND
                ? verifyEndpoint(key).thenCompose(_ -> read)
                : read);
  }

  /** The last verification of one endpoint, which concurrent requests share. */
  private final class Endpoint {
    private final int index;
    private @Nullable CompletableFuture<Void> verification;
    private long startTimeNs;

    Endpoint(int index) {
      this.index = index;
    }

    CompletableFuture<Void> verifyWrite() {
      return verifyMarker().thenCompose(_ -> verifyWriteEndpoint.apply(index));
    }

    synchronized CompletableFuture<Void> verifyMarker() {
      long nowNs = clockNs.getAsLong();
      if (verification == null
          || verification.isCompletedExceptionally()
          || (verification.isDone() && nowNs - startTimeNs > VERIFICATION_VALIDITY_NS)) {
        startTimeNs = nowNs;
        verification =
            markers
                .thenCompose(bucket -> bucket.verifyEndpoint(index))
                .exceptionallyCompose(
                    failure ->
                        CompletableFuture.failedFuture(
                            Completions.unwrapFailure(failure)
                                    instanceof BucketMismatchException mismatch
                                ? new ObjectStoreException(
                                    Kind.DENIED, String.valueOf(mismatch.getMessage()), mismatch)
                                : failure));
      }
      return verification;
    }
  }
}
