package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.produce.ProduceEntry.ContentComparison;
import io.tidelog.common.Completions;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads the append time of each retried batch from the stored batch, since a producer's state has
 * no timestamps. An entry keeps NO_TIMESTAMP if its batch is deleted, or not read within {@link
 * #TIMEOUT_MS}, so that retries succeed while the object store fails.
 *
 * <p>It also compares the records of a suspected restart with the stored ones. The producer's state
 * has the checksum of the stored bytes, which a retry lacks if the broker rewrites it differently,
 * as after a change of the topic's compression or timestamp type. Other apparent duplicates are
 * compared without timestamps, which KafkaJS and Sarama renew in a retry. Confined to the log's
 * thread.
 */
final class AppendTimeLookups {
  private static final long TIMEOUT_MS = 1000;

  /** Longer, because the answer depends on the comparison. */
  private static final long COMPARISON_TIMEOUT_MS = 5000;

  /** Bounds the memory of the reads, which have no budget. */
  private static final int MAX_ACTIVE_COUNT = 16;

  /** The lookups of one request. Its entries may be reused once {@code completion} is done. */
  private static final class RequestLookup {
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    final Queue<ProduceEntry> unstartedEntries;
    final Executor worker;
    int remainingCount;

    RequestLookup(List<ProduceEntry> entries, Executor worker) {
      this.worker = worker;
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
  private final HotReader hotReader;
  private final Queue<RequestLookup> waitingLookups = new ArrayDeque<>();
  private int activeCount;

  AppendTimeLookups(Log log) {
    this.log = log;
    hotReader = log.createHotReader();
  }

  /**
   * Sets the times and the evidence of the confirmed duplicates, and then runs {@code onComplete}
   * as another task.
   *
   * @param worker decompresses the stored batches
   */
  void resolveAppendTimes(ProduceRequest request, Executor worker, Runnable onComplete) {
    List<ProduceEntry> entries = new ArrayList<>();
    boolean needsComparison = false;
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      if (entry.needsStoredBatch()) {
        entries.add(entry);
      }
      needsComparison |= entry.needsRecordComparison || entry.duplicateBatch != null;
    }
    var lookup = new RequestLookup(entries, worker);
    long timeoutMs = needsComparison ? COMPARISON_TIMEOUT_MS : TIMEOUT_MS;
    var timer = log.getScheduler().scheduleMs(timeoutMs, () -> lookup.completion.complete(null));
    var _ =
        lookup.completion.thenRun(
            () -> {
              timer.cancelTask();
              entries.forEach(entry -> entry.duplicateBatch = null);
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
    if (partition == null || endOffset > partition.getHighWatermark()) {
      lookup.finishEntry();
      return;
    }
    if (endOffset <= partition.getLogStartOffset()) {
      entry.needsRecordComparison = false;
      entry.contentComparison = ContentComparison.NONE;
      lookup.finishEntry();
      return;
    }
    activeCount++;
    log.getScheduler()
        .onCompletion(
            Completions.cancelWith(lookup.completion, readBatch(partition, endOffset)),
            read -> applyRead(lookup, entry, read),
            _ -> finishRead(lookup));
  }

  /** Reads the batch before {@code endOffset}. A cached one needs no object store. */
  private CompletableFuture<ReadResult> readBatch(ReadablePartition partition, long endOffset) {
    long offset = endOffset - 1;
    var range = new BatchRange();
    if (hotReader.locateBatches(partition, offset, endOffset, 1, true, range)
        && range.getSizeBytes() > 0) {
      ByteBuf copy = Unpooled.wrappedBuffer(new byte[range.getSizeBytes()]).clear();
      boolean cached =
          hotReader.readBatches(
              partition,
              offset,
              range,
              (segment, index, sizeBytes) ->
                  copy.writeBytes(segment.getBuffer(), index, sizeBytes));
      hotReader.unpinSegments();
      if (cached) {
        return CompletableFuture.completedFuture(new ReadResult(copy, endOffset, List.of()));
      }
    }
    return partition.readCold(offset, endOffset, 1);
  }

  private void applyRead(RequestLookup lookup, ProduceEntry entry, ReadResult read) {
    ByteBuf batches = read.batches();
    if (!lookup.completion.isDone()) {
      if (entry.needsStoredAppendTime) {
        entry.logAppendTimeMs = findAppendTimeMs(read, entry);
      }
      entry.needsRecordComparison &=
          containsBatch(batches, entry)
              && entry.baseTimestamp
                  == batches.getLong(batches.readerIndex() + RecordBatches.BASE_TIMESTAMP_OFFSET);
      if (entry.needsRecordComparison) {
        int checksum = entry.recordsChecksum;
        compareRecords(
            lookup,
            batches,
            () -> checksum == BatchValidator.computeRecordsChecksum(batches, batches.readerIndex()),
            equal -> {
              entry.needsRecordComparison = false;
              if (equal) {
                entry.duplicateEvidence = DuplicateEvidence.SAME_CHECKSUM;
              }
            });
        return;
      }
      // Key compaction may have removed some of the records.
      if (entry.duplicateBatch != null
          && containsBatch(batches, entry)
          && entry.recordCount
              == batches.getInt(batches.readerIndex() + RecordBatches.RECORD_COUNT_OFFSET)) {
        ByteBuf duplicate = Unpooled.wrappedBuffer(entry.duplicateBatch);
        compareRecords(
            lookup,
            batches,
            () ->
                Arrays.equals(
                    BatchValidator.computeDigestWithoutTimestamps(duplicate, 0),
                    BatchValidator.computeDigestWithoutTimestamps(batches, batches.readerIndex())),
            equal -> {
              entry.contentComparison =
                  equal ? ContentComparison.EQUAL : ContentComparison.DIFFERENT;
              if (!equal) {
                entry.duplicateEvidence = DuplicateEvidence.DIFFERENT_CHECKSUM;
              }
            });
        return;
      }
      entry.contentComparison = ContentComparison.NONE;
    }
    batches.release();
    finishRead(lookup);
  }

  /** Releases {@code batches}. */
  private void compareRecords(
      RequestLookup lookup,
      ByteBuf batches,
      BooleanSupplier comparison,
      Consumer<Boolean> onResult) {
    log.getScheduler()
        .onCompletion(
            // Unlike supplyAsync, this turns the executor's rejection into a failed future.
            CompletableFuture.completedFuture(comparison)
                .thenApplyAsync(BooleanSupplier::getAsBoolean, lookup.worker)
                .whenComplete((_, _) -> batches.release()),
            equal -> {
              if (!lookup.completion.isDone()) {
                onResult.accept(equal);
              }
              finishRead(lookup);
            },
            _ -> finishRead(lookup));
  }

  private void finishRead(RequestLookup lookup) {
    activeCount--;
    lookup.finishEntry();
    startReads();
  }

  private static long findAppendTimeMs(ReadResult read, ProduceEntry entry) {
    ByteBuf batches = read.batches();
    return containsBatch(batches, entry)
        ? RecordBatches.getMaxTimestamp(batches, batches.readerIndex())
        : RecordBatch.NO_TIMESTAMP;
  }

  /** Key compaction may have removed the batch. */
  private static boolean containsBatch(ByteBuf batches, ProduceEntry entry) {
    int index = batches.readerIndex();
    return batches.isReadable()
        && RecordBatches.getBaseOffset(batches, index) == entry.baseOffset
        && RecordBatches.getProducerId(batches, index) == entry.producerId;
  }
}
