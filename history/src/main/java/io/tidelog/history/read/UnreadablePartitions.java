package io.tidelog.history.read;

import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.model.Partition;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Counts the partitions in which a read or a timestamp lookup has stopped at a gap, or at a missing
 * or corrupt block. It repeats those requests one at a time, so that the count stays right after
 * the consumers have left. Confined to the scheduler.
 */
final class UnreadablePartitions {
  private static final long PROBE_DELAY_MS = 5000;
  private static final int MAX_REQUEST_COUNT_PER_PARTITION = 64;

  /** {@code position} is the offset of a read, or the timestamp of a lookup. */
  private record RequestKey(boolean lookup, long position) {}

  /** The request is obsolete once the log starts after {@code lastOffset}. */
  private record Probe(long lastOffset, Supplier<CompletableFuture<?>> repeatRequest) {}

  private final HistoryContext context;
  private final LinkedHashMap<Long, LinkedHashMap<RequestKey, Probe>> probesByPartitionId =
      new LinkedHashMap<>();
  private boolean closed;

  UnreadablePartitions(HistoryContext context) {
    this.context = context;
  }

  void recordFailedRead(
      OffsetRange range, Throwable failure, Supplier<CompletableFuture<?>> repeatRead) {
    addProbe(
        range.partitionId(),
        new RequestKey(false, range.startOffset()),
        new Probe(range.startOffset(), repeatRead),
        failure);
  }

  void recordFailedLookup(
      OffsetRange range,
      long timestamp,
      Throwable failure,
      Supplier<CompletableFuture<?>> repeatLookup) {
    addProbe(
        range.partitionId(),
        new RequestKey(true, timestamp),
        new Probe(range.endOffset() - 1, repeatLookup),
        failure);
  }

  void close() {
    closed = true;
  }

  /** Ignores a {@code failure} of the request, such as one during an outage of the store. */
  private void addProbe(long partitionId, RequestKey key, Probe probe, Throwable failure) {
    if (!ReadFailures.isMissingOrCorrupt(failure)) {
      return;
    }

    if (probesByPartitionId.isEmpty()) {
      context.scheduler().scheduleMs(PROBE_DELAY_MS, this::runFirstProbe);
    }
    var probes = probesByPartitionId.computeIfAbsent(partitionId, _ -> new LinkedHashMap<>());
    probes.putIfAbsent(key, probe);
    if (probes.size() > MAX_REQUEST_COUNT_PER_PARTITION) {
      probes.pollFirstEntry();
    }
    context.metrics().unreadablePartitions().set(probesByPartitionId.size());
  }

  private void runFirstProbe() {
    if (closed) {
      return;
    }

    long partitionId = probesByPartitionId.sequencedKeySet().getFirst();
    var probes = probesByPartitionId.sequencedValues().getFirst();
    RequestKey key = probes.sequencedKeySet().getFirst();
    Probe probe = probes.sequencedValues().getFirst();
    Runnable removeProbe =
        () -> {
          probes.remove(key);
          if (probes.isEmpty()) {
            probesByPartitionId.remove(partitionId);
          }
          context.metrics().unreadablePartitions().set(probesByPartitionId.size());
          if (!probesByPartitionId.isEmpty()) {
            context.scheduler().execute(this::runFirstProbe);
          }
        };
    Partition partition = context.view().get().findPartition(partitionId);
    // The view has no tails for the partitions of other brokers.
    if (partition == null
        || partition.tails().isEmpty()
        || partition.logStartOffset() > probe.lastOffset()) {
      removeProbe.run();
      return;
    }

    context
        .scheduler()
        .onCompletion(
            probe.repeatRequest().get(),
            _ -> removeProbe.run(),
            _ -> {
              probesByPartitionId.putLast(partitionId, probes);
              context.scheduler().scheduleMs(PROBE_DELAY_MS, this::runFirstProbe);
            });
  }
}
