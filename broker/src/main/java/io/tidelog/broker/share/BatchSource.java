package io.tidelog.broker.share;

import io.netty.buffer.ByteBuf;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.partition.AbortedBatches;
import io.tidelog.history.api.ReadResult;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.ReadablePartition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads one partition for one share group: from the hot cache, or else from a few cold reads, which
 * all members share and which run ahead of them. Guarded by the share lock.
 */
final class BatchSource {
  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(BatchSource.class));
  private static final int MIN_COLD_READ_BYTES = 256 << 10;
  private static final int MAX_COLD_READ_BYTES = 4 << 20;
  private static final int MAX_CHUNK_COUNT = 4;
  private static final long CHUNK_LIFETIME_NS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Applies while memory is plentiful. A member with a slow handler gets its other partitions'
   * records while the read runs, and polls again only once it has handled them.
   */
  private static final long MAX_CHUNK_LIFETIME_NS = TimeUnit.SECONDS.toNanos(60);

  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ShareContext context;
  private final ReadablePartition partition;
  private final Runnable onRead;
  private final BatchRange range = new BatchRange();

  /** The most recently used one is last. */
  private final List<Chunk> chunks = new ArrayList<>();

  private @Nullable CompletableFuture<ReadResult> runningRead;
  private long retryTimeNs;

  /** The size of the last result if it exceeded its charge, and otherwise 0. */
  private int requiredBytes;

  /** The result of one cold read. It counts against the budget until no response needs it. */
  private final class Chunk extends AbstractReferenceCounted {
    final long startOffset;
    final boolean readCommitted;
    final ReadResult result;
    final List<StoredBatch> batches = new ArrayList<>();
    long lastUseNs = context.scheduler().getTimeNs();

    Chunk(long startOffset, boolean readCommitted, ReadResult result) {
      this.startOffset = startOffset;
      this.readCommitted = readCommitted;
      this.result = result;
      ByteBuf bytes = result.batches();
      context.coldReadMemory().addUsage(bytes.readableBytes());
      var aborted = new AbortedBatches(readCommitted ? result.abortedTransactions() : List.of());
      for (int index = bytes.readerIndex();
          index < bytes.writerIndex();
          index += batches.getLast().sizeBytes()) {
        batches.add(StoredBatch.parseBatch(this, bytes, index, aborted));
      }
    }

    StoredBatch.Sequence sliceFrom(long offset) {
      int low = 0;
      for (int high = batches.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (batches.get(middle).endOffset() <= offset) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return new StoredBatch.Sequence(batches.subList(low, batches.size()), result.nextOffset());
    }

    @Override
    protected void deallocate() {
      context.coldReadMemory().addUsage(-result.batches().readableBytes());
      result.batches().release();
    }

    @Override
    public ReferenceCounted touch(Object hint) {
      return this;
    }
  }

  /** {@code onRead} runs when a cold read has ended. */
  BatchSource(ShareContext context, ReadablePartition partition, Runnable onRead) {
    this.context = context;
    this.partition = partition;
    this.onRead = onRead;
    retryTimeNs = context.scheduler().getTimeNs();
  }

  /**
   * Returns the batches from the one that contains {@code offset}, or null if they are not in
   * memory yet. They are valid until the hot reader unpins its segments or this object is called
   * again.
   *
   * @param expectedEndOffset the batches that start below it are expected, if they fit
   * @param limitOffset the end of what the group may read
   */
  StoredBatch.@Nullable Sequence readBatches(
      long offset, long expectedEndOffset, long limitOffset, int maxBytes, boolean readCommitted) {
    Chunk chunk = findChunk(offset, readCommitted);
    if (chunk != null) {
      chunks.remove(chunk);
      chunks.add(chunk);
      chunk.lastUseNs = context.scheduler().getTimeNs();
      long nextOffset = chunk.result.nextOffset();
      if (nextOffset < limitOffset
          && findChunk(nextOffset, readCommitted) == null
          && !locateBatches(nextOffset, limitOffset, 1)) {
        startColdRead(nextOffset, limitOffset, readCommitted);
      }
      return chunk.sliceFrom(offset);
    }
    StoredBatch.Sequence hot =
        readHotBatches(
            offset, Math.min(expectedEndOffset, limitOffset), limitOffset, maxBytes, readCommitted);
    if (hot == null) {
      startColdRead(offset, limitOffset, readCommitted);
    }
    return hot;
  }

  /** Returns the size of the hot batches from {@code offset}, or at least {@code enoughBytes}. */
  int measureBytes(long offset, long limitOffset, int enoughBytes) {
    return locateBatches(offset, limitOffset, enoughBytes) && range.getNextOffset() >= limitOffset
        ? range.getSizeBytes()
        : enoughBytes;
  }

  /** Releases the chunks that are idle, and those that end at or below {@code offset}. */
  void releaseChunks(long nowNs, long offset) {
    MemoryBudget memory = context.coldReadMemory();
    long lifetimeNs =
        memory.getUsedBytes() < memory.getLimitBytes() / 4
            ? MAX_CHUNK_LIFETIME_NS
            : CHUNK_LIFETIME_NS;
    chunks.removeIf(
        chunk -> {
          boolean unused =
              nowNs - chunk.lastUseNs > lifetimeNs || chunk.result.nextOffset() <= offset;
          if (unused) {
            chunk.release();
          }
          return unused;
        });
  }

  void close() {
    chunks.forEach(Chunk::release);
    chunks.clear();
    CompletableFuture<ReadResult> read = runningRead;
    runningRead = null;
    if (read != null) {
      read.cancel(false);
    }
  }

  private @Nullable Chunk findChunk(long offset, boolean readCommitted) {
    for (Chunk chunk : chunks) {
      if (chunk.startOffset <= offset
          && offset < chunk.result.nextOffset()
          && chunk.readCommitted == readCommitted) {
        return chunk;
      }
    }
    return null;
  }

  private boolean locateBatches(long offset, long endOffset, int maxBytes) {
    return context
        .hotReader()
        .locateBatches(
            partition.getSlot(), partition.getVersion(), offset, endOffset, maxBytes, true, range);
  }

  private StoredBatch.@Nullable Sequence readHotBatches(
      long offset, long endOffset, long limitOffset, int maxBytes, boolean readCommitted) {
    long version = partition.getVersion();
    // The first call finds the end of the last batch, which may lie beyond endOffset.
    if (!locateBatches(endOffset - 1, limitOffset, 1)
        || range.getSizeBytes() == 0
        || !locateBatches(offset, range.getNextOffset(), maxBytes)) {
      return null;
    }
    var aborted =
        new AbortedBatches(
            readCommitted
                ? partition.getAbortedTransactions(offset, range.getNextOffset())
                : List.of());
    List<StoredBatch> batches = new ArrayList<>();
    boolean complete =
        range.getSizeBytes() > 0
            && context
                .hotReader()
                .readBatches(
                    partition.getSlot(),
                    version,
                    offset,
                    range,
                    (segment, index, _) ->
                        batches.add(
                            StoredBatch.parseBatch(
                                segment.getBuffer(), segment.getBuffer(), index, aborted)));
    return complete ? new StoredBatch.Sequence(batches, range.getNextOffset()) : null;
  }

  /**
   * Reads ahead only in the first half of the budget. The periodic check repeats a refused read.
   */
  private void startColdRead(long offset, long limitOffset, boolean readCommitted) {
    MemoryBudget memory = context.coldReadMemory();
    if (runningRead != null || context.scheduler().getTimeNs() - retryTimeNs < 0) {
      return;
    }
    long freeBytes = memory.getLimitBytes() / 2 - memory.getUsedBytes();
    if (memory.isExhausted() || (freeBytes <= 0 && !chunks.isEmpty())) {
      return;
    }
    int maxBytes = Math.clamp(freeBytes / 16, MIN_COLD_READ_BYTES, MAX_COLD_READ_BYTES);
    // A result has at least one whole batch.
    int chargedBytes =
        Math.max(
            Math.max(maxBytes, requiredBytes),
            context.maxBatchBytesByPartitionId().applyAsInt(partition.getPartitionId()));
    memory.addUsage(chargedBytes);
    CompletableFuture<ReadResult> read = partition.readCold(offset, limitOffset, maxBytes);
    runningRead = read;
    context
        .scheduler()
        .onCompletion(
            read,
            result -> {
              memory.addUsage(-chargedBytes);
              // A batch may be from before max.message.bytes was lowered.
              int sizeBytes = result.batches().readableBytes();
              requiredBytes = sizeBytes > chargedBytes ? sizeBytes : 0;
              if (requiredBytes > 0 && memory.isExhausted()) {
                result.batches().release();
                runningRead = null;
              } else {
                addChunk(new Chunk(offset, readCommitted, result));
              }
            },
            failure -> {
              memory.addUsage(-chargedBytes);
              if (runningRead != null) {
                runningRead = null;
                retryTimeNs = context.scheduler().getTimeNs() + RETRY_DELAY_NS;
                LOG.logEvent(
                    failure.getClass(),
                    () ->
                        "A share group's read of partitionId=%d at offset=%d failed, and will be repeated: %s"
                            .formatted(partition.getPartitionId(), offset, failure));
              }
            });
  }

  private void addChunk(Chunk chunk) {
    if (runningRead == null) {
      chunk.release();
      return;
    }
    runningRead = null;
    chunks.add(chunk);
    if (chunks.size() > MAX_CHUNK_COUNT) {
      chunks.removeFirst().release();
    }
    onRead.run();
  }
}
