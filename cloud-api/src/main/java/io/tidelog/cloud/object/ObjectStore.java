package io.tidelog.cloud.object;

import io.netty.buffer.ByteBuf;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A bucket with S3's semantics. Thread-safe. Futures complete on any thread and fail with {@link
 * ObjectStoreException}. Each call makes one attempt; the caller retries and hedges. A failed put
 * may still take effect, at any later time. The store verifies a checksum of each put, and refuses
 * a body that was damaged in transit.
 */
public interface ObjectStore extends AutoCloseable {
  /** The content of an object, which must stay readable until the put completes. */
  interface ObjectBody {
    long getSizeBytes();

    InputStream openStream();

    /** Returns the rate that a store should not exceed from now on. It may enforce a higher one. */
    default long getMaxBytesPerSecond() {
      return Long.MAX_VALUE;
    }
  }

  /** One entry of a listing. */
  record ObjectSummary(String key, long sizeBytes) {}

  /** Keys in lexicographic order. {@code continuationToken} is null on the last page. */
  record ObjectPage(List<ObjectSummary> objects, @Nullable String continuationToken) {}

  CompletableFuture<Void> putObject(String key, ObjectBody body);

  /**
   * Stores the object only if {@code key} does not exist, and fails with ALREADY_EXISTS otherwise.
   * The existing object may be that of the caller's own earlier attempt.
   */
  CompletableFuture<Void> putObjectIfAbsent(String key, ObjectBody body);

  /** Returns the ETag of the object, which changes whenever its content does. */
  CompletableFuture<String> readEntityTag(String key);

  /**
   * Replaces the object only if it still has {@code entityTag}. Fails with ALREADY_EXISTS if it has
   * another, which may be that of the caller's own earlier attempt, and with NOT_FOUND if it is
   * gone.
   */
  CompletableFuture<Void> replaceObject(String key, ObjectBody body, String entityTag);

  /** Reads exactly {@code sizeBytes} from {@code position}. The caller releases the result. */
  CompletableFuture<ByteBuf> readRange(String key, long position, int sizeBytes);

  /** Deletes at most 1,000 keys, and fails unless all are gone. */
  CompletableFuture<Void> deleteObjects(List<String> keys);

  /**
   * Deletes the content that puts have replaced under {@code key}, if the bucket keeps versions.
   */
  default CompletableFuture<Void> deleteReplacedVersions(String key) {
    return CompletableFuture.completedFuture(null);
  }

  CompletableFuture<ObjectPage> listObjects(String prefix, @Nullable String continuationToken);

  /** Returns the number of servers over which the keys are distributed. */
  default int getEndpointCount() {
    return 1;
  }

  /** Returns the index of the server that stores {@code key}. */
  default int getEndpointIndex(String key) {
    return 0;
  }

  @Override
  void close();
}
