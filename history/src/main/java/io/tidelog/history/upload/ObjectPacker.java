package io.tidelog.history.upload;

import io.tidelog.metadata.history.RetentionPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Groups data with similar lifetimes into objects, so that an object's content expires together.
 */
public final class ObjectPacker {
  /** An object smaller than the target size divided by this is staged rather than final. */
  public static final int MIN_OBJECT_SIZE_DIVISOR = 16;

  private static final long COMPACTED_LIFETIME_MS = TimeUnit.DAYS.toMillis(365);
  private static final long UNLIMITED_LIFETIME_MS = 10 * COMPACTED_LIFETIME_MS;

  /** Something to store, with its expected lifetime. */
  public record Item<T>(T value, long sizeBytes, long lifetimeMs) {}

  private ObjectPacker() {}

  /** Estimates for how long data stays live, ignoring retention by size. */
  public static long estimateLifetimeMs(RetentionPolicy policy) {
    return Math.min(
        policy.retentionMs(), policy.compacted() ? COMPACTED_LIFETIME_MS : UNLIMITED_LIFETIME_MS);
  }

  public static long sumSizeBytes(List<? extends Item<?>> items) {
    return items.stream().mapToLong(Item::sizeBytes).sum();
  }

  /**
   * Returns at most {@code maxClassCount} retention classes. It merges those neighbors that waste
   * the fewest byte-milliseconds. Items of equal lifetime keep their order.
   */
  public static <T> List<List<Item<T>>> groupByLifetime(List<Item<T>> items, int maxClassCount) {
    List<List<Item<T>>> classes =
        new ArrayList<>(
            items.stream()
                .collect(
                    Collectors.groupingBy(
                        Item<T>::lifetimeMs, TreeMap::new, Collectors.toCollection(ArrayList::new)))
                .values());
    List<Long> sizes =
        classes.stream()
            .map(ObjectPacker::sumSizeBytes)
            .collect(Collectors.toCollection(ArrayList::new));
    while (classes.size() > maxClassCount) {
      int index =
          IntStream.range(0, classes.size() - 1)
              .boxed()
              .min(
                  Comparator.comparingDouble(
                      lower ->
                          (double) sizes.get(lower)
                              * (double)
                                  (classes.get(lower + 1).getLast().lifetimeMs()
                                      - classes.get(lower).getLast().lifetimeMs())))
              .orElseThrow();
      classes.get(index).addAll(classes.remove(index + 1));
      sizes.set(index, sizes.get(index) + sizes.remove(index + 1));
    }
    return classes;
  }

  /**
   * Makes the partitions with equally many items neighbors, and otherwise keeps the order. A replay
   * takes one extent of each partition in turn, so it needs such neighbors at the same time.
   */
  public static <T> void sortForReplay(List<Item<T>> items, ToLongFunction<T> getPartitionId) {

    Map<Long, Long> itemCounts =
        items.stream()
            .collect(
                Collectors.groupingBy(
                    item -> getPartitionId.applyAsLong(item.value()), Collectors.counting()));
    items.sort(
        Comparator.comparingLong(
            item -> itemCounts.getOrDefault(getPartitionId.applyAsLong(item.value()), 0L)));
  }

  /** Splits {@code items} into at most {@code objectCount} consecutive lists of similar size. */
  public static <T> List<List<T>> splitEvenly(List<Item<T>> items, long objectCount) {
    long objectSizeBytes = Math.ceilDiv(sumSizeBytes(items), Math.max(1, objectCount));
    Map<Long, List<T>> objects = new TreeMap<>();
    long position = 0;
    for (Item<T> item : items) {
      objects.computeIfAbsent(position / objectSizeBytes, _ -> new ArrayList<>()).add(item.value());
      position += item.sizeBytes();
    }
    return List.copyOf(objects.values());
  }
}
