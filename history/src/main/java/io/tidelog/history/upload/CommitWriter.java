package io.tidelog.history.upload;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Completions;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.history.io.PutWatchdog;
import io.tidelog.history.upload.FlushPlanner.PlannedObject;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Compresses and writes the objects of one commit of a flush. Each object has the interval of the
 * {@link FlushSchedule} that its bytes take. Its compression lasts up to half of that, and its PUT
 * the rest. Thread-safe.
 */
final class CommitWriter {
  private record ScheduledObject(PlannedObject planned, long startPosition, long endPosition) {}

  private static final int PARALLEL_ENCODER_COUNT = 2;

  /** An encoder compresses this much, in about 5 ms, before it waits for the schedule. */
  private static final int ENCODER_STEP_BYTES = 2 << 20;

  /** An encoder waits for the PUT of an object that holds more heap than this. */
  private static final int MAX_UNAWAITED_HEAP_BYTES = 8 << 20;

  private final HistoryContext context;
  private final ObjectWriter writer;
  private final PutWatchdog watchdog;
  private final FlushPlanner.Commit commit;
  private final long holderEpoch;
  private final long compressionDeadlineNs;
  private final FlushSchedule schedule;
  private final List<ScheduledObject> scheduledObjects = new ArrayList<>();
  private final Queue<CompletableFuture<Void>> writes = new ConcurrentLinkedQueue<>();
  private final Map<ObjectId, HistoryCommand.NewObject> objects = new ConcurrentSkipListMap<>();
  private final Map<PendingExtent, Extent> extents =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /**
   * An object that starts after {@code compressionDeadlineNs} is stored plain, so that compression
   * never lets the WAL fill. The commit's bytes start at {@code startPosition} of {@code schedule}.
   */
  CommitWriter(
      HistoryContext context,
      ObjectWriter writer,
      PutWatchdog watchdog,
      FlushPlanner.Commit commit,
      long holderEpoch,
      long compressionDeadlineNs,
      FlushSchedule schedule,
      long startPosition) {
    this.schedule = schedule;
    this.context = context;
    this.writer = writer;
    this.watchdog = watchdog;
    this.commit = commit;
    this.holderEpoch = holderEpoch;
    this.compressionDeadlineNs = compressionDeadlineNs;
    long position = startPosition;
    for (PlannedObject planned : commit.objects()) {
      long sizeBytes =
          planned.extents().stream().mapToLong(extent -> extent.payload().getSizeBytes()).sum();
      scheduledObjects.add(new ScheduledObject(planned, position, position + sizeBytes));
      position += sizeBytes;
    }
  }

  /** Completes, also with a failure, only once no slice is being read. */
  CompletableFuture<Void> writeObjects() {
    CompletableFuture<Void> encoded =
        AsyncLoops.runWithWorkers(
            context.executor(),
            scheduledObjects,
            PARALLEL_ENCODER_COUNT,
            object ->
                schedule
                    .awaitPosition(object.startPosition())
                    .thenComposeAsync(_ -> new Encoder(object).startObject(), context.executor()));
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

  /** Builds one object. One thread uses it at a time. */
  private final class Encoder {
    private final ScheduledObject object;
    private final ObjectId objectId = context.allocateObjectId(holderEpoch);
    private final ObjectBuilder builder;
    private final Iterator<PendingExtent> remainingExtents;
    private long compressedInputBytes;

    Encoder(ScheduledObject object) {
      this.object = object;
      PlannedObject planned = object.planned();
      remainingExtents = planned.extents().iterator();
      builder =
          context.scheduler().getTimeNs() - compressionDeadlineNs < 0
              ? new ObjectBuilder(objectId, planned.kind(), context.createCompressor())
              : new ObjectBuilder(objectId, planned.kind());
    }

    /** Completes when the next object may be encoded. */
    CompletableFuture<Void> startObject() {
      return AsyncLoops.repeatWhile(context.executor(), this::addExtents)
          .thenCompose(_ -> startPut());
    }

    private CompletableFuture<Boolean> addExtents() {
      long stepEndBytes = compressedInputBytes + ENCODER_STEP_BYTES;
      while (remainingExtents.hasNext() && compressedInputBytes < stepEndBytes) {
        PendingExtent pending = remainingExtents.next();
        Extent extent = builder.addExtent(pending);
        extents.put(pending, extent);
        if (extent.location().getPayloadSizeBytes() != extent.dataSizeBytes()) {
          compressedInputBytes += extent.dataSizeBytes();
        }
      }
      return remainingExtents.hasNext()
          ? schedule
              .awaitPosition(object.startPosition() + compressedInputBytes / 2)
              .thenApply(_ -> true)
          : CompletableFuture.completedFuture(false);
    }

    private CompletableFuture<Void> startPut() {
      ObjectContent content = builder.finishObject();
      objects.put(objectId, content.describeObject());
      CompletableFuture<Void> write =
          writer.writeObject(
              content,
              schedule.createRateLimit(
                  content.getUsage().sizeBytes(), object.startPosition(), object.endPosition()),
              watchdog);
      writes.add(write);
      if (content.computeCompressedBytes() <= MAX_UNAWAITED_HEAP_BYTES) {
        return CompletableFuture.completedFuture(null);
      }
      // The objects after the deadline are plain, and hold no heap.
      long remainingNs = compressionDeadlineNs - context.scheduler().getTimeNs();
      return write.acceptEither(
          context.awaitDelay(Math.max(0, Math.ceilDiv(remainingNs, 1_000_000))), _ -> {});
    }
  }
}
