package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Completions;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads the append time of each retried batch from the stored batch, since a producer's state has
 * no timestamps. An entry keeps NO_TIMESTAMP if its batch is deleted, or not read within {@link
 * #TIMEOUT_MS}, so that retries succeed while the object store fails. Confined to the log's thread.
 */
final class AppendTimeLookups {
  private static final long TIMEOUT_MS = 1000;

  /** Bounds the memory of the reads, which have no budget. */
  private static final int MAX_ACTIVE_COUNT = 16;

  /** The lookups of one request. Its entries may be reused once {@code completion} is done. */
  private static final class RequestLookup {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    final Queue<ProduceEntry> unstartedEntries;
    int remainingCount;

    RequestLookup(List<ProduceEntry> entries) {
      unstartedEntries = new ArrayDeque<>(entries);
      remainingCount = entries.size();
    }

    void finishEntry() {
      if (--remainingCount == 0) {
        completion.complete(null);
      }
    }
  }

  private final Log log;
  private final Queue<RequestLookup> waitingLookups = new ArrayDeque<>();
  private int activeCount;

  AppendTimeLookups(Log log) {
    this.log = log;
  }

  /**
   * Sets the times of the confirmed duplicates, and then runs {@code onComplete} as another task.
   */
  void resolveAppendTimes(ProduceRequest request, Runnable onComplete) {
    List<ProduceEntry> entries = new ArrayList<>();
    for (int index = 0; index < request.entryCount; index++) {
      if (request.entries[index].needsStoredAppendTime) {
        entries.add(request.entries[index]);
      }
    }
    var lookup = new RequestLookup(entries);
    var timer = log.getScheduler().scheduleMs(TIMEOUT_MS, () -> lookup.completion.complete(null));
    var _ =
        lookup.completion.thenRun(
            () -> {
              timer.cancelTask();
              log.getScheduler().execute(onComplete);
            });
    waitingLookups.add(lookup);
    startReads();
  }

  /** The requests take turns, so that a large one does not use up the timeouts of the others. */
  private void startReads() {
    while (activeCount < MAX_ACTIVE_COUNT && !waitingLookups.isEmpty()) {
      RequestLookup lookup = waitingLookups.remove();
      if (!lookup.completion.isDone()) {
        startRead(lookup, lookup.unstartedEntries.remove());
        if (!lookup.unstartedEntries.isEmpty()) {
          waitingLookups.add(lookup);
        }
      }
    }
  }

  private void startRead(RequestLookup lookup, ProduceEntry entry) {
    ReadablePartition partition = log.findReadablePartition(entry.partitionId);
    long endOffset = entry.baseOffset + entry.recordCount;
    if (partition == null
        || endOffset <= partition.getLogStartOffset()
        || endOffset > partition.getHighWatermark()) {
      lookup.finishEntry();
      return;
    }
    activeCount++;
    log.getScheduler()
        .onCompletion(
            Completions.cancelWith(
                lookup.completion, partition.readCold(endOffset - 1, endOffset, 1)),
            read -> {
              if (!lookup.completion.isDone()) {
                entry.logAppendTimeMs = findAppendTimeMs(read, entry);
              }
              read.batches().release();
              finishRead(lookup);
            },
            _ -> finishRead(lookup));
  }

  private void finishRead(RequestLookup lookup) {
    activeCount--;
    lookup.finishEntry();
    startReads();
  }

  /** Key compaction may have removed the batch. */
  private static long findAppendTimeMs(ReadResult read, ProduceEntry entry) {
    ByteBuf batches = read.batches();
    int index = batches.readerIndex();
    return batches.isReadable()
            && RecordBatches.getBaseOffset(batches, index) == entry.baseOffset
            && RecordBatches.getProducerId(batches, index) == entry.producerId
        ? RecordBatches.getMaxTimestamp(batches, index)
        : RecordBatch.NO_TIMESTAMP;
  }
}
