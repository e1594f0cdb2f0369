package io.tidelog.history.read;

import io.tidelog.metadata.history.IndexEntry;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The last few decoded lists of entries. A fast sequential reader would otherwise decode thousands
 * of entries for each read; a larger cache would only move them to the old generation. Not
 * thread-safe.
 */
final class DecodedEntryCache<K, E extends IndexEntry> {
  private static final int MAX_LIST_COUNT = 8;

  private final LinkedHashMap<K, List<E>> entriesByKey =
      new LinkedHashMap<>(2 * MAX_LIST_COUNT, 0.75f, true);
  private final Function<byte[], List<E>> decoder;

  DecodedEntryCache(Function<byte[], List<E>> decoder) {
    this.decoder = decoder;
  }

  /**
   * Returns the unmodifiable entries of {@code key}, and calls {@code loader} unless they are
   * cached.
   */
  CompletableFuture<List<E>> getEntries(K key, Function<K, CompletableFuture<byte[]>> loader) {
    List<E> cached = entriesByKey.get(key);
    return cached != null
        ? CompletableFuture.completedFuture(cached)
        : loader.apply(key).thenApply(bytes -> decodeAndStore(key, bytes));
  }

  private List<E> decodeAndStore(K key, byte[] bytes) {
    List<E> entries = Collections.unmodifiableList(decoder.apply(bytes));
    entriesByKey.put(key, entries);
    if (entriesByKey.size() > MAX_LIST_COUNT) {
      entriesByKey.pollFirstEntry();
    }
    return entries;
  }
}
