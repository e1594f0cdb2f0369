package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Completions;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Continues a cold read until its result has a record or reaches {@code endOffset}. KafkaJS
 * advances only by records, so it repeats a Fetch whose batches are all empty. Thread-safe.
 */
final class EmptyBatchSkipper {
  private final long endOffset;
  private final LongFunction<CompletableFuture<ReadResult>> reader;
  private final CompletableFuture<ReadResult> result = new CompletableFuture<>();

  private EmptyBatchSkipper(long endOffset, LongFunction<CompletableFuture<ReadResult>> reader) {
    this.endOffset = endOffset;
    this.reader = reader;
  }

  /** Cancelling the returned future cancels the current read of {@code reader}. */
  static CompletableFuture<ReadResult> readRecords(
      long startOffset, long endOffset, LongFunction<CompletableFuture<ReadResult>> reader) {
    var skipper = new EmptyBatchSkipper(endOffset, reader);
    skipper.startRead(startOffset);
    return skipper.result;
  }

  private void startRead(long offset) {
    var _ =
        Completions.cancelWith(result, reader.apply(offset))
            .thenAccept(this::handleResult)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(Completions.unwrapFailure(failure));
                  }
                });
  }

  private void handleResult(ReadResult read) {
    if (read.nextOffset() < endOffset && !hasRecords(read.batches())) {
      read.batches().release();
      startRead(read.nextOffset());
    } else if (!result.complete(read)) {
      read.batches().release();
    }
  }

  static boolean hasRecords(ByteBuf batches) {
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += RecordBatches.getSizeBytes(batches, index)) {
      if (batches.getInt(index + RecordBatches.RECORD_COUNT_OFFSET) > 0) {
        return true;
      }
    }
    return false;
  }
}
