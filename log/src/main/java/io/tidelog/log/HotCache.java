package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The newest segments of one WAL in off-heap memory, exactly as they are on the volume. Evicts the
 * oldest first, and reuses its memory unless a write or an upload still references it. Guarded by
 * the log's lock.
 */
final class HotCache {
  private record Segment(long number, ByteBuf buffer, List<SegmentRun> runs) {}

  private final LogContext context;
  private final int segmentSizeBytes;
  private final long maxSegmentCount;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private @Nullable ByteBuf spareBuffer;
  private boolean allocatingSpare;
  private boolean stopped;

  HotCache(LogContext context, int segmentSizeBytes) {
    this.context = context;
    this.segmentSizeBytes = segmentSizeBytes;
    this.maxSegmentCount = Math.max(2, context.hotCacheBytes / segmentSizeBytes);
    allocateSpare();
  }

  /** Adds a segment. Those from {@code firstUnconfirmedNumber} are never evicted. */
  ByteBuf openSegment(long number, long firstUnconfirmedNumber) {
    while (segments.size() >= maxSegmentCount
        && segments.getFirst().number() < firstUnconfirmedNumber) {
      evictOldestSegment();
    }
    ByteBuf buffer = spareBuffer == null ? allocateBuffer() : spareBuffer;
    spareBuffer = null;
    segments.add(new Segment(number, buffer, new ArrayList<>()));
    if (segments.size() < maxSegmentCount || segments.getFirst().buffer().refCnt() > 1) {
      allocateSpare();
    }
    return buffer;
  }

  /** Records where a batch of {@code run} is in the newest segment. */
  void indexBatch(SegmentRun run, int batchIndex) {
    if (run.batches == null) {
      Segment segment = segments.getLast();
      run.batches = new BatchList(segment.buffer());
      segment.runs().add(run);
    }
    run.batches.addBatch(batchIndex);
  }

  /** Frees the segments below {@code number}, of a WAL that gets no more. */
  void releaseSegments(long number) {
    stopped = true;
    while (!segments.isEmpty() && segments.getFirst().number() < number) {
      evictOldestSegment();
    }
    if (spareBuffer != null) {
      spareBuffer.release();
      spareBuffer = null;
    }
  }

  private void evictOldestSegment() {
    Segment segment = segments.removeFirst();
    segment.runs().forEach(run -> run.batches = null);
    offerSpare(segment.buffer());
  }

  // Touching new memory takes milliseconds, so the worker does it ahead of time.
  private void allocateSpare() {
    if (!allocatingSpare) {
      allocatingSpare = true;
      context.scheduler.onCompletion(
          CompletableFuture.supplyAsync(this::allocateBuffer, context.dependencies.worker()),
          buffer -> {
            allocatingSpare = false;
            offerSpare(buffer);
          },
          error -> {
            throw new IllegalStateException(
                "Cannot allocate segmentSizeBytes=" + segmentSizeBytes + " for the hot cache",
                error);
          });
    }
  }

  private void offerSpare(ByteBuf buffer) {
    if (spareBuffer == null && !stopped && buffer.refCnt() == 1) {
      spareBuffer = buffer;
    } else {
      buffer.release();
    }
  }

  private ByteBuf allocateBuffer() {
    return Unpooled.directBuffer(segmentSizeBytes, segmentSizeBytes).writeZero(segmentSizeBytes);
  }
}
