package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * The confirmed, unuploaded batches in a range of segments. It references the hot segments and
 * loads the others, so it stays readable until it is released. Guarded by the log's lock; the
 * worker reads only what the constructor has built.
 */
final class Flush {
  private record Part(
      TailKey key,
      long startOffset,
      long endOffset,
      List<Supplier<BatchList>> batchLists,
      List<AbortedTransaction> aborted) {}

  private final List<Part> parts = new ArrayList<>();
  private final Set<ByteBuf> retainedBuffers = Collections.newSetFromMap(new IdentityHashMap<>());
  private final TreeMap<Long, CompletableFuture<SegmentLoader.LoadedSegment>> loads =
      new TreeMap<>();
  private final LongFunction<CompletableFuture<SegmentLoader.LoadedSegment>> loadSegment;

  Flush(
      List<WalTail> tails,
      long endSegmentNumber,
      LongFunction<CompletableFuture<SegmentLoader.LoadedSegment>> loadSegment) {
    this.loadSegment = loadSegment;
    tails.forEach(tail -> addTail(tail, endSegmentNumber));
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Builds the slices on {@code worker} once every segment is in memory. */
  CompletableFuture<List<TailSlice>> createSlices(Executor worker) {
    return CompletableFuture.allOf(loads.values().toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ ->
                parts.stream()
                    .<TailSlice>map(
                        part ->
                            new SegmentSlice(
                                part.key(),
                                part.batchLists().stream().map(Supplier::get).toList(),
                                part.startOffset(),
                                part.endOffset(),
                                part.aborted()))
                    .toList(),
            worker);
  }

  void releaseSegments() {
    retainedBuffers.forEach(ByteBuf::release);
  }

  private void addTail(WalTail tail, long endSegmentNumber) {
    long startOffset = tail.getUploadedOffset();
    long endOffset = startOffset;
    List<Supplier<BatchList>> batchLists = new ArrayList<>();
    for (SegmentRun run : tail.getRuns(startOffset, tail.getConfirmedEndOffset())) {
      if (run.segmentNumber >= endSegmentNumber) {
        break;
      }
      batchLists.add(retainBatches(tail.key, run));
      endOffset = Math.min(run.endOffset, tail.getConfirmedEndOffset());
    }
    if (!batchLists.isEmpty()) {
      long markerEndOffset = endOffset;
      List<AbortedTransaction> aborted =
          tail.state.getAbortedTransactions(startOffset, endOffset).stream()
              .filter(transaction -> transaction.markerOffset() < markerEndOffset)
              .toList();
      parts.add(new Part(tail.key, startOffset, endOffset, batchLists, aborted));
    }
  }

  private Supplier<BatchList> retainBatches(TailKey key, SegmentRun run) {
    if (run.batches == null) {
      CompletableFuture<SegmentLoader.LoadedSegment> load =
          loads.computeIfAbsent(run.segmentNumber, loadSegment::apply);
      return () -> load.join().getBatches(key);
    }
    BatchList batches = run.batches.createSnapshot();
    if (retainedBuffers.add(batches.getBuffer())) {
      batches.getBuffer().retain();
    }
    return () -> batches;
  }
}
