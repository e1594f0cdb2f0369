package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class EmptyBatchSkipperTest {
  private static final long END_OFFSET = 100;

  private final Map<Long, CompletableFuture<ReadResult>> readsByOffset = new HashMap<>();
  private final Queue<Runnable> workerTasks = new ArrayDeque<>();
  private final CompletableFuture<ReadResult> result = startRead(0, false);

  @Test
  void continuesToTheFirstResultWithARecord() {
    ReadResult skipped = completeEmptyRead(0, 10);
    assertFalse(result.isDone());
    assertEquals(0, skipped.batches().refCnt());
    var _ = completeEmptyRead(10, 20);
    MemoryRecords records =
        MemoryRecords.withRecords(30L, Compression.NONE, new SimpleRecord(new byte[1]));
    var expected =
        new ReadResult(
            Unpooled.wrappedBuffer(
                RecordBatches.createEmptyBatch(20, 30, -1),
                Unpooled.wrappedBuffer(records.buffer())),
            31,
            List.of());

    readsByOffset.get(20L).complete(expected);

    assertSame(expected, result.resultNow());
  }

  @Test
  void returnsAnEmptyBatchThatReachesTheEndOffset() {
    ReadResult expected = completeEmptyRead(0, END_OFFSET);

    assertSame(expected, result.resultNow());
  }

  @Test
  void propagatesTheFailureOfALaterRead() {
    var _ = completeEmptyRead(0, 10);
    var expected = new IOException("Injected read failure");

    readsByOffset.get(10L).completeExceptionally(expected);

    assertSame(expected, result.exceptionNow());
  }

  @Test
  void cancelsALaterRead() {
    var _ = completeEmptyRead(0, 10);

    result.cancel(false);

    assertTrue(readsByOffset.get(10L).isCancelled());
  }

  @Test
  void skipsABatchWhoseRecordsAreBelowTheOffset() {
    var future = startRead(15, false);
    ReadResult skipped = completeCompactedRead(15, 20, 14);
    workerTasks.remove().run();
    assertEquals(0, skipped.batches().refCnt());

    ReadResult expected = completeEmptyRead(20, END_OFFSET);

    assertSame(expected, future.resultNow());
  }

  @Test
  void returnsACompactedBatchWithARecordAtTheOffset() {
    var future = startRead(15, true);
    ReadResult expected = completeCompactedRead(15, 20, 15);

    workerTasks.remove().run();

    assertSame(expected, future.resultNow());
  }

  @Test
  void doesNotDecompressABatchWithMoreRecordsThanEarlierOffsets() {
    var future = startRead(11, true);

    ReadResult expected = completeCompactedRead(11, 20, 14);

    assertSame(expected, future.resultNow());
  }

  @Test
  void returnsEarlierRecordsOfTheLastBatch() {
    var future = startRead(15, false);
    ReadResult expected = completeCompactedRead(15, END_OFFSET, 14);

    workerTasks.remove().run();

    assertSame(expected, future.resultNow());
  }

  @Test
  void omitsEarlierRecordsOfTheLastBatchOnRequest() {
    var future = startRead(15, true);
    ReadResult replaced = completeCompactedRead(15, END_OFFSET, 14);

    workerTasks.remove().run();

    assertEquals(0, replaced.batches().refCnt());
    assertFalse(EmptyBatchSkipper.hasRecords(future.resultNow().batches()));
    assertEquals(END_OFFSET, future.resultNow().nextOffset());
  }

  @Test
  void releasesABatchAfterCancellationBeforeItsDecompression() {
    var future = startRead(15, false);
    ReadResult read = completeCompactedRead(15, 20, 14);

    future.cancel(false);
    workerTasks.remove().run();

    assertEquals(0, read.batches().refCnt());
    assertFalse(readsByOffset.containsKey(20L));
  }

  private CompletableFuture<ReadResult> startRead(long startOffset, boolean omitsEarlierRecords) {
    return EmptyBatchSkipper.readRecords(
        startOffset,
        END_OFFSET,
        omitsEarlierRecords,
        workerTasks::add,
        offset -> readsByOffset.computeIfAbsent(offset, _ -> new CompletableFuture<>()));
  }

  /** The result is one gzip batch with records at offset 10 and at {@code lastRecordOffset}. */
  private ReadResult completeCompactedRead(long readOffset, long endOffset, long lastRecordOffset) {
    try (var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(256), Compression.gzip().build(), TimestampType.CREATE_TIME, 10)) {
      builder.appendWithOffset(10, new SimpleRecord(new byte[1]));
      builder.appendWithOffset(lastRecordOffset, new SimpleRecord(new byte[1]));
      builder.overrideLastOffset(endOffset - 1);
      var read =
          new ReadResult(Unpooled.wrappedBuffer(builder.build().buffer()), endOffset, List.of());
      readsByOffset.get(readOffset).complete(read);
      return read;
    }
  }

  private ReadResult completeEmptyRead(long startOffset, long endOffset) {
    var read =
        new ReadResult(
            RecordBatches.createEmptyBatch(startOffset, endOffset, -1), endOffset, List.of());
    readsByOffset.get(startOffset).complete(read);
    return read;
  }
}
