package io.tidelog.history.read;

import io.tidelog.common.Scheduler;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches ahead for a client that looks up one timestamp in many partitions, one request after
 * another. Confined to the scheduler.
 */
final class SearchPrefetcher {
  /** A match, and the parts of the index that change whenever a record is removed. */
  record SearchResult(
      Optional<TimestampedOffset> match, long logStartOffset, @Nullable IndexRoot root) {
    boolean isValidFor(PartitionIndex index) {
      return logStartOffset == index.logStartOffset()
          && Objects.equals(root, index.history().root());
    }
  }

  /**
   * Finds the first record of {@code range} at or after {@code timestamp}. Returns {@code
   * prefetched} if that is valid for the current index.
   */
  interface Search {
    CompletableFuture<SearchResult> findOffset(
        OffsetRange range,
        long timestamp,
        @Nullable SearchResult prefetched,
        BooleanSupplier cancelled);
  }

  private static final long TIME_TO_LIVE_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_SEQUENCE_COUNT = 64;
  private static final int WINDOW_GROWTH_FACTOR = 8;
  private static final int MIN_WINDOW_PARTITION_COUNT = 32;
  private static final int MAX_WINDOW_PARTITION_COUNT = 2048;

  private record Prefetch(OffsetRange range, CompletableFuture<SearchResult> result) {}

  private static final class Sequence {
    final Set<Long> searchedIds = new HashSet<>();
    final Map<Long, Prefetch> prefetches = new HashMap<>();
    CompletableFuture<?> latestLookup = new CompletableFuture<>();
    long lookupTimeNs;
    final Set<Integer> topicNumbers = new HashSet<>();
    int windowPartitionCount;
  }

  private final Scheduler scheduler;
  private final Supplier<ClusterView> view;
  private final Search search;
  private final LinkedHashMap<Long, Sequence> sequences = new LinkedHashMap<>();

  SearchPrefetcher(Scheduler scheduler, Supplier<ClusterView> view, Search search) {
    this.scheduler = scheduler;
    this.view = view;
    this.search = search;
  }

  CompletableFuture<Optional<TimestampedOffset>> findOffset(
      OffsetRange range, long timestamp, BooleanSupplier cancelled) {
    int topicNumber = PartitionIds.getTopicNumber(range.partitionId());
    Sequence sequence = sequences.remove(timestamp);
    if (sequence == null || scheduler.getTimeNs() - sequence.lookupTimeNs > TIME_TO_LIVE_NS) {
      sequence = new Sequence();
    }
    sequence.lookupTimeNs = scheduler.getTimeNs();
    sequences.put(timestamp, sequence);
    if (sequences.size() > MAX_SEQUENCE_COUNT) {
      sequences.pollFirstEntry();
    }
    Prefetch prefetch = sequence.prefetches.remove(range.partitionId());
    CompletableFuture<SearchResult> result =
        prefetch != null
                && prefetch.range().equals(range)
                && !prefetch.result().isCompletedExceptionally()
            ? prefetch
                .result()
                .thenCompose(found -> search.findOffset(range, timestamp, found, cancelled))
            : search.findOffset(range, timestamp, null, cancelled);
    sequence.searchedIds.add(range.partitionId());
    // The lookups of one request overlap, and need no prefetch.
    if (sequence.latestLookup.isDone()) {
      if (sequence.topicNumbers.add(topicNumber) || prefetch == null) {
        sequence.windowPartitionCount =
            Math.clamp(
                (long) WINDOW_GROWTH_FACTOR * sequence.windowPartitionCount,
                MIN_WINDOW_PARTITION_COUNT,
                MAX_WINDOW_PARTITION_COUNT);
        prefetchSearches(topicNumber, timestamp, sequence);
      }
    }
    sequence.latestLookup = result;
    return result.thenApply(SearchResult::match);
  }

  /** Searches the client's current topic first, and others only once it has looked up two. */
  private void prefetchSearches(int topicNumber, long timestamp, Sequence sequence) {
    List<OffsetRange> ranges =
        view.get().topicsByNumber().entrySet().stream()
            .filter(topic -> topic.getKey() == topicNumber || sequence.topicNumbers.size() > 1)
            .sorted(
                Comparator.comparingLong(
                    topic -> Integer.toUnsignedLong(topic.getKey() - topicNumber)))
            .flatMap(topic -> topic.getValue().partitions().stream())
            .filter(
                partition ->
                    !partition.tails().isEmpty()
                        && !sequence.searchedIds.contains(partition.partitionId()))
            .map(
                partition ->
                    new OffsetRange(
                        partition.partitionId(),
                        partition.logStartOffset(),
                        partition.tails().getFirst().startOffset()))
            .filter(range -> range.startOffset() < range.endOffset())
            .limit(sequence.windowPartitionCount)
            .toList();
    for (OffsetRange range : ranges) {
      sequence.searchedIds.add(range.partitionId());
      sequence.prefetches.put(
          range.partitionId(),
          new Prefetch(
              range,
              search.findOffset(
                  range,
                  timestamp,
                  null,
                  () ->
                      sequence.latestLookup.isDone()
                          && scheduler.getTimeNs() - sequence.lookupTimeNs > TIME_TO_LIVE_NS)));
    }
  }
}
