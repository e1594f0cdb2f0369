package io.tidelog.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStore.ObjectPage;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.common.Scheduler;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.ObjectFooter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A bucket that keeps the content of index objects, and only the size of data objects. */
final class SizedStore implements ObjectStore {
  private record StoredObject(ObjectFooter.Kind kind, long sizeBytes, byte[] content) {}

  final long[] putCountByKind = new long[ObjectFooter.Kind.values().length];
  final long[] writtenBytesByKind = new long[ObjectFooter.Kind.values().length];
  long otherWriteCount;
  long indexReadCount;
  long indexReadBytes;
  long maxRootObjectBytes;
  long dataReadCount;
  boolean stallsDataReads;

  private final Scheduler scheduler;
  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<String, StoredObject> objects = new TreeMap<>();

  SizedStore(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long getStoredBytes() {
    return objects.values().stream().mapToLong(StoredObject::sizeBytes).sum();
  }

  long getIndexBytes() {
    return objects.values().stream()
        .filter(object -> object.content() != null)
        .mapToLong(StoredObject::sizeBytes)
        .sum();
  }

  @Override
  public CompletableFuture<Void> putObjectIfAbsent(String key, ObjectBody body) {
    return putObject(key, body);
  }

  @Override
  public CompletableFuture<String> readEntityTag(String key) {
    throw new UnsupportedOperationException("The sizing runs no erasure");
  }

  @Override
  public CompletableFuture<Void> replaceObject(String key, ObjectBody body, String entityTag) {
    throw new UnsupportedOperationException("The sizing runs no erasure");
  }

  @Override
  public CompletableFuture<Void> putObject(String key, ObjectBody body) {
    ObjectFooter.Kind kind = ((ObjectContent.Body) body).getKind();
    boolean index = kind == ObjectFooter.Kind.LEAF_PAGES || kind == ObjectFooter.Kind.ROOT_PAGES;
    return scheduleResponse(
        body.getSizeBytes(),
        () -> {
          putCountByKind[kind.ordinal()]++;
          writtenBytesByKind[kind.ordinal()] += body.getSizeBytes();
          if (kind == ObjectFooter.Kind.ROOT_PAGES) {
            maxRootObjectBytes = Math.max(maxRootObjectBytes, body.getSizeBytes());
          }
          objects.put(
              key,
              new StoredObject(
                  kind, body.getSizeBytes(), index ? FakeObjectStore.readBody(body) : null));
          return null;
        });
  }

  /**
   * Counts a read of a data object and then stalls it or reports the object missing, which a job
   * tolerates.
   */
  @Override
  public CompletableFuture<ByteBuf> readRange(String key, long position, int sizeBytes) {
    byte[] content = objects.get(key).content();
    if (content == null) {
      dataReadCount++;
      return stallsDataReads
          ? new CompletableFuture<>()
          : CompletableFuture.failedFuture(
              new ObjectStoreException(
                  ObjectStoreException.Kind.NOT_FOUND, "No content for key=" + key, null));
    }
    indexReadCount++;
    indexReadBytes += sizeBytes;
    return scheduleResponse(
        sizeBytes, () -> Unpooled.wrappedBuffer(content, (int) position, sizeBytes));
  }

  @Override
  public CompletableFuture<Void> deleteObjects(List<String> keys) {
    return scheduleResponse(
        0,
        () -> {
          otherWriteCount++;
          keys.forEach(objects::remove);
          return null;
        });
  }

  @Override
  public CompletableFuture<ObjectPage> listObjects(String prefix, String continuationToken) {
    return scheduleResponse(
        0,
        () -> {
          otherWriteCount++;
          return FakeObjectStore.createPage(
              objects, StoredObject::sizeBytes, prefix, continuationToken);
        });
  }

  @Override
  public void close() {}

  /** Takes 50 to 200 ms, and a transfer at 55 MB/s. */
  private <T> CompletableFuture<T> scheduleResponse(long sizeBytes, Supplier<T> operation) {
    var response = new CompletableFuture<T>();
    scheduler.scheduleMs(
        random.nextInt(50, 200) + sizeBytes / 55_000, () -> response.complete(operation.get()));
    return response;
  }
}
