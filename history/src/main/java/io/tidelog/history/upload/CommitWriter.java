package io.tidelog.history.upload;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Completions;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.history.upload.FlushPlanner.PlannedObject;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Compresses and writes the objects of one commit of a flush, two at a time. Thread-safe. */
final class CommitWriter {
  private static final int PARALLEL_ENCODER_COUNT = 2;

  /** An encoder waits for the PUT of an object that holds more heap than this. */
  private static final int MAX_UNAWAITED_HEAP_BYTES = 8 << 20;

  private final HistoryContext context;
  private final ObjectWriter writer;
  private final FlushPlanner.Commit commit;
  private final long holderEpoch;
  private final long compressionDeadlineNs;
  private final LongSupplier pacingWindowMs;
  private final Queue<PlannedObject> remainingObjects;
  private final Queue<CompletableFuture<Void>> writes = new ConcurrentLinkedQueue<>();
  private final Map<ObjectId, HistoryCommand.NewObject> objects = new ConcurrentSkipListMap<>();
  private final Map<PendingExtent, Extent> extents =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /**
   * An object that starts after {@code compressionDeadlineNs} is stored plain, so that compression
   * never lets the WAL fill. The PUTs start evenly over {@code pacingWindowMs}, unless they finish
   * sooner.
   */
  CommitWriter(
      HistoryContext context,
      ObjectWriter writer,
      FlushPlanner.Commit commit,
      long holderEpoch,
      long compressionDeadlineNs,
      LongSupplier pacingWindowMs) {
    this.pacingWindowMs = pacingWindowMs;
    this.context = context;
    this.writer = writer;
    this.commit = commit;
    this.holderEpoch = holderEpoch;
    this.compressionDeadlineNs = compressionDeadlineNs;
    remainingObjects = new ConcurrentLinkedQueue<>(commit.objects());
  }

  /** Completes, also with a failure, only once no slice is being read. */
  CompletableFuture<Void> writeObjects() {
    CompletableFuture<Void> encoded =
        Completions.awaitAll(
            IntStream.range(0, PARALLEL_ENCODER_COUNT)
                .mapToObj(_ -> AsyncLoops.repeatWhile(context.executor(), this::startNextObject))
                .toList());
    return encoded
        .exceptionally(_ -> null)
        .thenCompose(_ -> Completions.awaitAll(writes))
        .thenCompose(_ -> encoded);
  }

  List<HistoryCommand.NewObject> listObjects() {
    return List.copyOf(objects.values());
  }

  List<HistoryCommand.TailExtents> listTails() {
    return commit.runs().stream()
        .map(
            run ->
                new HistoryCommand.TailExtents(
                    run.slice().getPartitionId(),
                    run.slice().getLeaderEpoch(),
                    IndexCodec.encodeEntries(
                        run.extents().stream()
                            .map(extent -> requireNonNull(extents.get(extent)))
                            .toList()),
                    run.openAtEnd()))
        .toList();
  }

  private CompletableFuture<Boolean> startNextObject() {
    PlannedObject planned = remainingObjects.poll();
    if (planned == null) {
      return CompletableFuture.completedFuture(false);
    }
    ObjectId objectId = context.allocateObjectId(holderEpoch);
    ObjectBuilder builder =
        context.scheduler().getTimeNs() - compressionDeadlineNs < 0
            ? new ObjectBuilder(objectId, planned.kind(), context.createCompressor())
            : new ObjectBuilder(objectId, planned.kind());
    planned.extents().forEach(pending -> extents.put(pending, builder.addExtent(pending)));
    ObjectContent content = builder.finishObject();
    objects.put(objectId, content.describeObject());
    CompletableFuture<Void> write = writer.writeObject(content);
    writes.add(write);
    if (content.computeCompressedBytes() > MAX_UNAWAITED_HEAP_BYTES) {
      // The objects after the deadline are plain, and hold no heap.
      long remainingNs = compressionDeadlineNs - context.scheduler().getTimeNs();
      return write.applyToEither(
          context.awaitDelay(Math.max(0, Math.ceilDiv(remainingNs, 1_000_000))), _ -> true);
    }
    long delayMs = pacingWindowMs.getAsLong() * PARALLEL_ENCODER_COUNT / commit.objects().size();
    return delayMs == 0
        ? CompletableFuture.completedFuture(true)
        : write.applyToEither(context.awaitDelay(delayMs), _ -> true);
  }
}
