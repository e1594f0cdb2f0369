package io.tidelog.log;

import io.tidelog.common.Completions;
import io.tidelog.history.api.TailSlice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/**
 * The confirmed, unuploaded batches in a range of segments, which it retains until it is released.
 * The log's thread only acquires the segments; a worker then finds the batches.
 */
final class Flush {
  private static final int PREFETCH_COUNT = 64;

  private final Map<TailKey, SegmentSlice.Builder> buildersByKey = new LinkedHashMap<>();
  private final FlushCandidates candidates;
  private final long endSegmentNumber;
  private final List<CompletableFuture<SegmentBatches>> segments = new ArrayList<>();
  private long pinnedBytes;

  @SuppressWarnings("UnusedVariable") // See Log.prefetchPartitions.
  private int prefetchResult;

  /**
   * Covers the segments below {@code endSegmentNumber}.
   *
   * @param segmentRuns from {@link FlushCandidates#listSegmentRuns}
   */
  Flush(
      FlushCandidates candidates,
      List<SegmentRun> segmentRuns,
      long endSegmentNumber,
      SegmentSource source) {
    this.candidates = candidates;
    this.endSegmentNumber = endSegmentNumber;
    for (SegmentRun run : segmentRuns) {
      if (run.segmentNumber() < endSegmentNumber) {
        segments.add(source.acquireForUpload(run.segmentNumber()));
        if (source.isInMemory(run.segmentNumber())
            && segments.getLast().state() == Future.State.SUCCESS
            && segments.getLast().resultNow().buffer().isDirect()) {
          pinnedBytes += segments.getLast().resultNow().buffer().capacity();
        }
      }
    }
  }

  /** Returns the size of the hot cache's segments among those that it retains. */
  long getPinnedBytes() {
    return pinnedBytes;
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Builds the slices on {@code worker} once every segment is in memory. */
  CompletableFuture<List<TailSlice>> createSlices(Executor worker) {
    return Completions.awaitAll(segments)
        .thenApplyAsync(
            _ -> {
              candidates
                  .createBuilders(endSegmentNumber)
                  .forEach(builder -> buildersByKey.put(builder.getKey(), builder));
              segments.forEach(segment -> addBatches(segment.join()));
              return buildersByKey.values().stream().map(SegmentSlice.Builder::build).toList();
            },
            worker);
  }

  void releaseSegments() {
    for (CompletableFuture<SegmentBatches> segment : segments) {
      var _ = segment.thenAccept(batches -> batches.buffer().release());
    }
  }

  private void addBatches(SegmentBatches segment) {
    for (int batch = 0; batch < segment.batchCount(); batch++) {
      if (batch % PREFETCH_COUNT == 0) {
        prefetchResult += segment.prefetchHeaders(batch, PREFETCH_COUNT);
      }
      int index = segment.batchIndexes()[batch];
      SegmentSlice.Builder builder = buildersByKey.get(segment.getKey(index));
      if (builder != null) {
        builder.addIfInRange(segment, index);
      }
    }
  }
}
