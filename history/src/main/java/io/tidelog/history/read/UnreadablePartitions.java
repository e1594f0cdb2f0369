package io.tidelog.history.read;

import io.tidelog.history.api.ReadResult;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.model.Partition;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Counts the partitions in which a read has stopped at a gap, or at a missing or corrupt block. It
 * repeats those reads one at a time, so that the count stays right after the consumers have left.
 * Confined to the scheduler.
 */
final class UnreadablePartitions {
  private static final long PROBE_DELAY_MS = 5000;

  private final HistoryContext context;
  private final Function<OffsetRange, CompletableFuture<ReadResult>> readRange;
  private final LinkedHashMap<Long, OffsetRange> rangesByPartitionId = new LinkedHashMap<>();
  private boolean closed;

  UnreadablePartitions(
      HistoryContext context, Function<OffsetRange, CompletableFuture<ReadResult>> readRange) {
    this.context = context;
    this.readRange = readRange;
  }

  /** Ignores a {@code failure} of the request, such as one during an outage of the store. */
  void recordFailure(OffsetRange range, Throwable failure) {
    if (!ReadFailures.isMissingOrCorrupt(failure)) {
      return;
    }

    if (rangesByPartitionId.isEmpty()) {
      context.scheduler().scheduleMs(PROBE_DELAY_MS, this::probeFirstRange);
    }
    rangesByPartitionId.putIfAbsent(range.partitionId(), range);
    context.metrics().unreadablePartitions().set(rangesByPartitionId.size());
  }

  void close() {
    closed = true;
  }

  private void probeFirstRange() {
    if (closed) {
      return;
    }

    OffsetRange range = rangesByPartitionId.sequencedValues().getFirst();
    Partition partition = context.view().get().findPartition(range.partitionId());
    // The view has no tails for the partitions of other brokers.
    if (partition == null
        || partition.tails().isEmpty()
        || partition.logStartOffset() > range.startOffset()) {
      removeRange(range);
      return;
    }

    context
        .scheduler()
        .onCompletion(
            readRange.apply(range),
            result -> {
              result.batches().release();
              removeRange(range);
            },
            _ -> {
              rangesByPartitionId.putLast(range.partitionId(), range);
              context.scheduler().scheduleMs(PROBE_DELAY_MS, this::probeFirstRange);
            });
  }

  private void removeRange(OffsetRange range) {
    rangesByPartitionId.remove(range.partitionId());
    context.metrics().unreadablePartitions().set(rangesByPartitionId.size());
    if (!rangesByPartitionId.isEmpty()) {
      context.scheduler().execute(this::probeFirstRange);
    }
  }
}
