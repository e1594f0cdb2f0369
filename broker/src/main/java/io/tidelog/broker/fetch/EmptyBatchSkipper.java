package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Completions;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Continues a cold read until its result has a record at or after the read's offset, or reaches
 * {@code endOffset}. KafkaJS advances only by records, as does kafka-go in compressed batches, so
 * they repeat a Fetch whose response has no such record. Thread-safe.
 */
final class EmptyBatchSkipper {
  private final long endOffset;
  private final boolean omitsEarlierRecords;
  private final Executor worker;
  private final LongFunction<CompletableFuture<ReadResult>> reader;
  private final CompletableFuture<ReadResult> result = new CompletableFuture<>();

  private EmptyBatchSkipper(
      long endOffset,
      boolean omitsEarlierRecords,
      Executor worker,
      LongFunction<CompletableFuture<ReadResult>> reader) {
    this.endOffset = endOffset;
    this.omitsEarlierRecords = omitsEarlierRecords;
    this.worker = worker;
    this.reader = reader;
  }

  /**
   * Cancelling the returned future cancels the current read of {@code reader}.
   *
   * @param omitsEarlierRecords whether an empty batch replaces a result that reaches {@code
   *     endOffset} and has only records below the read's offset
   * @param worker decompresses a batch whose header does not bound its last record's offset
   */
  static CompletableFuture<ReadResult> readRecords(
      long startOffset,
      long endOffset,
      boolean omitsEarlierRecords,
      Executor worker,
      LongFunction<CompletableFuture<ReadResult>> reader) {
    var skipper = new EmptyBatchSkipper(endOffset, omitsEarlierRecords, worker, reader);
    skipper.startRead(startOffset);
    return skipper.result;
  }

  private void startRead(long offset) {
    var _ =
        Completions.cancelWith(result, reader.apply(offset))
            .thenCompose(read -> inspectResult(read, offset))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(Completions.unwrapFailure(failure));
                  }
                });
  }

  private CompletableFuture<Void> inspectResult(ReadResult read, long offset) {
    boolean hasRecordFromOffset = hasGuaranteedRecord(read.batches(), offset);
    if (hasRecordFromOffset || !hasRecords(read.batches())) {
      handleResult(read, hasRecordFromOffset);
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(() -> searchFirstBatch(read, offset), worker);
  }

  /** Handles a result whose only records are in a compacted batch that contains {@code offset}. */
  private void searchFirstBatch(ReadResult read, long offset) {
    ByteBuf batches = read.batches();
    if (result.isDone()) {
      batches.release();
      return;
    }
    boolean hasRecordFromOffset;
    try {
      hasRecordFromOffset =
          RecordBatches.findOffset(
                  batches, batches.readerIndex(), RecordBatches.HIGHEST_TIMESTAMP, offset)
              .isPresent();
    } catch (RuntimeException e) {
      batches.release();
      throw e;
    }
    if (hasRecordFromOffset || !omitsEarlierRecords) {
      handleResult(read, hasRecordFromOffset);
      return;
    }
    batches.release();
    ByteBuf emptyBatch =
        RecordBatches.createEmptyBatch(
            offset, read.nextOffset(), RecordBatch.NO_PARTITION_LEADER_EPOCH);
    handleResult(new ReadResult(emptyBatch, read.nextOffset(), read.abortedTransactions()), false);
  }

  private void handleResult(ReadResult read, boolean hasRecordFromOffset) {
    if (read.nextOffset() < endOffset && !hasRecordFromOffset) {
      read.batches().release();
      startRead(read.nextOffset());
    } else if (!result.complete(read)) {
      read.batches().release();
    }
  }

  static boolean hasRecords(ByteBuf batches) {
    return hasGuaranteedRecord(batches, 0);
  }

  /** Returns whether a batch has more records than it has offsets below {@code offset}. */
  private static boolean hasGuaranteedRecord(ByteBuf batches, long offset) {
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += RecordBatches.getSizeBytes(batches, index)) {
      long earlierOffsetCount = Math.max(0, offset - RecordBatches.getBaseOffset(batches, index));
      if (batches.getInt(index + RecordBatches.RECORD_COUNT_OFFSET) > earlierOffsetCount) {
        return true;
      }
    }
    return false;
  }
}
