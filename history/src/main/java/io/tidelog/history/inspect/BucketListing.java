package io.tidelog.history.inspect;

import io.tidelog.cloud.object.ObjectListings;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.Completions;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.Shards;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Lists the objects of one cluster's log. */
public final class BucketListing {
  private BucketListing() {}

  /** Returns the size of each object, in id order. It lists the shards in parallel. */
  public static CompletableFuture<Map<ObjectId, Long>> listObjectSizes(
      ObjectStore store, String clusterId, Executor executor) {
    Map<ObjectId, Long> sizes = new ConcurrentSkipListMap<>();
    return Completions.awaitAll(
            IntStream.range(0, Shards.MIN_COUNT)
                .mapToObj(
                    shard ->
                        listPrefix(
                            store, ObjectKeys.formatPrefix(clusterId, shard), executor, sizes))
                .toList())
        .thenApply(_ -> sizes);
  }

  private static CompletableFuture<Void> listPrefix(
      ObjectStore store, String prefix, Executor executor, Map<ObjectId, Long> sizes) {
    return ObjectListings.visitObjects(
        store,
        prefix,
        executor,
        object -> {
          ObjectId objectId = ObjectKeys.parseKey(object.key());
          if (objectId != null) {
            sizes.put(objectId, object.sizeBytes());
          }
        });
  }
}
