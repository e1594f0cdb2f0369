package io.tidelog.history.read;

import io.tidelog.common.Scheduler;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.TopicView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Searches ahead for a client that looks up one timestamp in a topic's partitions, one request
 * after another. Confined to the scheduler.
 */
final class SearchPrefetcher {
  /** Finds the first record of {@code range} at or after {@code timestamp}. */
  interface Search {
    CompletableFuture<Optional<TimestampedOffset>> findOffset(
        OffsetRange range, long timestamp, BooleanSupplier cancelled);
  }

  private static final long TIME_TO_LIVE_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_SEQUENCE_COUNT = 64;
  private static final int MAX_WINDOW_PARTITION_COUNT = 64;

  private record Key(int topicNumber, long timestamp) {}

  private record Prefetch(
      OffsetRange range, CompletableFuture<Optional<TimestampedOffset>> result) {}

  private static final class Sequence {
    final Set<Long> searchedIds = new HashSet<>();
    final Map<Long, Prefetch> prefetches = new HashMap<>();
    CompletableFuture<?> latestLookup = new CompletableFuture<>();
    long lookupTimeNs;
    int windowPartitionCount;
  }

  private final Scheduler scheduler;
  private final Supplier<ClusterView> view;
  private final Search search;
  private final LinkedHashMap<Key, Sequence> sequences = new LinkedHashMap<>();

  SearchPrefetcher(Scheduler scheduler, Supplier<ClusterView> view, Search search) {
    this.scheduler = scheduler;
    this.view = view;
    this.search = search;
  }

  CompletableFuture<Optional<TimestampedOffset>> findOffset(
      OffsetRange range, long timestamp, BooleanSupplier cancelled) {
    var key = new Key(PartitionIds.getTopicNumber(range.partitionId()), timestamp);
    Sequence sequence = sequences.remove(key);
    if (sequence == null || scheduler.getTimeNs() - sequence.lookupTimeNs > TIME_TO_LIVE_NS) {
      sequence = new Sequence();
    }
    sequence.lookupTimeNs = scheduler.getTimeNs();
    sequences.put(key, sequence);
    if (sequences.size() > MAX_SEQUENCE_COUNT) {
      sequences.pollFirstEntry();
    }
    Prefetch prefetch = sequence.prefetches.remove(range.partitionId());
    CompletableFuture<Optional<TimestampedOffset>> result =
        prefetch != null
                && prefetch.range().equals(range)
                && !prefetch.result().isCompletedExceptionally()
            ? prefetch.result()
            : search.findOffset(range, timestamp, cancelled);
    sequence.searchedIds.add(range.partitionId());
    // The lookups of one request overlap, and need no prefetch.
    if (sequence.latestLookup.isDone()) {
      prefetchSearches(key, sequence);
    }
    sequence.latestLookup = result;
    return result;
  }

  /** Clients use any order, so each lookup starts more searches than the last. */
  private void prefetchSearches(Key key, Sequence sequence) {
    TopicView topic = view.get().topicsByNumber().get(key.topicNumber());
    if (topic == null) {
      return;
    }
    sequence.windowPartitionCount =
        Math.min(MAX_WINDOW_PARTITION_COUNT, 2 * sequence.windowPartitionCount + 8);
    int startedCount = 0;
    for (Partition partition : topic.partitions()) {
      if (startedCount == sequence.windowPartitionCount) {
        return;
      }
      long uploadedOffset =
          partition.tails().isEmpty() ? 0 : partition.tails().getFirst().startOffset();
      if (uploadedOffset > partition.logStartOffset()
          && sequence.searchedIds.add(partition.partitionId())) {
        var range =
            new OffsetRange(partition.partitionId(), partition.logStartOffset(), uploadedOffset);
        sequence.prefetches.put(
            partition.partitionId(),
            new Prefetch(range, search.findOffset(range, key.timestamp(), () -> false)));
        startedCount++;
      }
    }
  }
}
