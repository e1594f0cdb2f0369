package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class EmptyBatchSkipperTest {
  private static final long END_OFFSET = 100;

  private final Map<Long, CompletableFuture<ReadResult>> readsByOffset = new HashMap<>();
  private final CompletableFuture<ReadResult> result =
      EmptyBatchSkipper.readRecords(
          0,
          END_OFFSET,
          offset -> readsByOffset.computeIfAbsent(offset, _ -> new CompletableFuture<>()));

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

  private ReadResult completeEmptyRead(long startOffset, long endOffset) {
    var read =
        new ReadResult(
            RecordBatches.createEmptyBatch(startOffset, endOffset, -1), endOffset, List.of());
    readsByOffset.get(startOffset).complete(read);
    return read;
  }
}
