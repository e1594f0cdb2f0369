package io.tidelog.history.cleaner;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.io.BlockReader;
import io.tidelog.metadata.history.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Visits the batches of consecutive extents, and reads the next group of them meanwhile. Its steps
 * run one after another, on the executor.
 */
final class BatchScan {
  private static final int MAX_GROUP_BYTES = 32 << 20;
  private static final int MAX_GROUP_EXTENT_COUNT = 256;

  private final BlockReader reader;
  private final CleanedOutput output;
  private final Deque<Extent> unread;
  private final Deque<ByteBuf> payloads = new ArrayDeque<>();
  private CompletableFuture<List<ByteBuf>> nextGroup = CompletableFuture.completedFuture(List.of());

  BatchScan(BlockReader reader, CleanedOutput output, List<Extent> extents) {
    this.reader = reader;
    this.output = output;
    unread = new ArrayDeque<>(extents);
  }

  /**
   * Passes each batch and its bytes to {@code visitor}, up to the end of the extent in which {@code
   * continues} turns false.
   */
  CompletableFuture<Void> visitBatches(
      Executor executor, BooleanSupplier continues, BiConsumer<RecordBatch, ByteBuffer> visitor) {
    if (continues.getAsBoolean()) {
      readNextGroup();
    }
    return AsyncLoops.repeatWhile(
            executor,
            () ->
                continues.getAsBoolean()
                    ? visitNextExtent(visitor)
                    : CompletableFuture.completedFuture(false))
        .whenComplete(
            (_, _) -> {
              payloads.forEach(ByteBuf::release);
              var _ = nextGroup.thenAccept(group -> group.forEach(ByteBuf::release));
            });
  }

  private CompletableFuture<Boolean> visitNextExtent(BiConsumer<RecordBatch, ByteBuffer> visitor) {
    if (payloads.isEmpty()) {
      return nextGroup.thenApply(
          group -> {
            readNextGroup();
            return payloads.addAll(group);
          });
    }
    ByteBuf batches = payloads.getFirst();
    while (batches.isReadable() && !output.isFull()) {
      RecordBatch batch = RecordBatches.wrapBatch(batches, batches.readerIndex());
      visitor.accept(batch, batches.readSlice(batch.sizeInBytes()).nioBuffer().slice());
    }
    if (!batches.isReadable()) {
      payloads.removeFirst().release();
    }
    return output.writeObjectIfFull().thenApply(_ -> true);
  }

  private void readNextGroup() {
    List<Extent> group = new ArrayList<>();
    for (long sizeBytes = 0;
        !unread.isEmpty() && sizeBytes < MAX_GROUP_BYTES && group.size() < MAX_GROUP_EXTENT_COUNT;
        sizeBytes += group.getLast().dataSizeBytes()) {
      group.add(unread.removeFirst());
    }
    nextGroup = reader.readExtents(group);
  }
}
