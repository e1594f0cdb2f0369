package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import io.tidelog.common.Address;
import io.tidelog.link.source.SourceClient;
import io.tidelog.link.source.SourceMetadata;
import io.tidelog.link.source.SourceMetadata.Leader;
import io.tidelog.log.api.MirroredPartition;
import io.tidelog.metadata.model.LostRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/// Reads the partitions of one link that this broker owns, as a consumer of uncommitted records.
/// Confined to the client's scheduler. Each attempt of a {@link Cursor} takes these steps, and any
/// error starts another after a delay:
///
/// 1. Find the leader.
/// 2. If its epoch is new, check that it has not truncated what has been copied.
/// 3. Fetch from it, for as long as it answers.
final class SourceReader {
  /** Receives the results, on the client's scheduler. */
  interface Output {
    /** Takes over the chunks, which are in offset order for each task. */
    void acceptChunks(List<Chunk> chunks);

    void failTask(CopyTask task, String reason);

    /** Adds the source's {@code range} to {@link CopyTask#lostRanges}, in this or a later call. */
    void recordLostRange(CopyTask task, LostRange range);
  }

  private static final long MIN_BACKOFF_MS = 25;
  private static final long MAX_BACKOFF_MS = 1000;

  /** Stopping a topic is final, and one response may be damaged or come from a stale broker. */
  private static final int MAX_UNCOPYABLE_COUNT = 5;

  /** The connections to one leader. */
  private record Connections(
      Fetcher current,
      Fetcher backfill,
      OffsetProbe epochEnds,
      OffsetProbe logStarts,
      RetentionProbe retentions,
      LostRangeProbe lostRanges) {
    boolean isRunning() {
      return current.isRunning()
          || backfill.isRunning()
          || epochEnds.isRunning()
          || logStarts.isRunning()
          || retentions.isRunning()
          || lostRanges.isRunning();
    }
  }

  private final SourceClient client;
  private final SourceMetadata metadata;
  private final FetchLimits limits;
  private final IntSupplier maxBatchBytes;
  private final Output output;
  private final BatchScanner scanner = new BatchScanner();
  private final Map<String, Set<Cursor>> cursorsByTopicName = new HashMap<>();
  private final Map<Address, Connections> connectionsByAddress = new HashMap<>();

  /** The cursors whose next attempt starts once their topic's metadata has been refreshed. */
  private final Set<Cursor> unroutedCursors = new HashSet<>();

  private List<Chunk> chunks = new ArrayList<>();

  SourceReader(
      SourceClient client,
      SourceMetadata metadata,
      FetchLimits limits,
      IntSupplier maxBatchBytes,
      Output output) {
    this.client = client;
    this.metadata = metadata;
    this.limits = limits;
    this.maxBatchBytes = maxBatchBytes;
    this.output = output;
    metadata.addListener(this::updateRoutes);
  }

  void startTask(CopyTask task) {
    var cursor = new Cursor(task);
    cursorsByTopicName.computeIfAbsent(task.topic.name(), _ -> new LinkedHashSet<>()).add(cursor);
    if (metadata.findRoute(task.topic, task.partitionIndex) instanceof SourceMetadata.Found) {
      startAttempt(cursor);
    } else {
      awaitRoute(cursor);
    }
  }

  FetchLimits getLimits() {
    return limits;
  }

  int getLeaderCount() {
    return connectionsByAddress.size();
  }

  /** Ends the cursor's attempt. */
  void retryLater(Cursor cursor, String reason) {
    cursor.task.error = reason;
    cursor.leader = null;
    cursor.retention = null;
    cursor.attemptNumber++;
    long delayMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << Math.min(cursor.failureCount++, 8));
    client.getScheduler().scheduleMs(delayMs, () -> awaitRoute(cursor));
  }

  void handleError(Cursor cursor, String apiName, Errors error) {
    cursor.task.lagging |= !(error.exception() instanceof RetriableException);
    retryLater(cursor, SourceMetadata.describeError(apiName, error));
  }

  /** Takes one partition of a Fetch response that allowed it {@code maxBytes}. */
  void handlePartition(
      Cursor cursor, FetchResponseData.PartitionData data, ReferenceCounted memory, int maxBytes) {
    Errors error = Errors.forCode(data.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      cursor.attemptNumber++;
      getConnections(cursor)
          .logStarts()
          .requestOffset(cursor, start -> skipTo(cursor, start.offset()));
      return;
    }
    if (error != Errors.NONE) {
      handleError(cursor, "Fetch", error);
      return;
    }
    // Kafka reads its high watermark before the records, so some may be above it.
    ByteBuf batches =
        data.records() instanceof MemoryRecords records
                && cursor.getFetchOffset() < data.highWatermark()
            ? Unpooled.wrappedBuffer(records.buffer())
            : Unpooled.EMPTY_BUFFER;
    try {
      if (!tryAddChunk(cursor, batches, data, memory)) {
        cursor.task.sourceEndOffset = Math.max(cursor.task.sourceEndOffset, data.highWatermark());
        refetchWithRetention(cursor);
        return;
      }
    } catch (UncopyableDataException e) {
      handleUncopyable(cursor, requireNonNull(e.getMessage()));
      return;
    }
    if (batches.isReadable() || cursor.endOffset == data.highWatermark()) {
      cursor.uncopyableCount = 0;
    }
    cursor.task.sourceEndOffset = Math.max(cursor.task.sourceEndOffset, data.highWatermark());
    boolean backfills =
        cursor.endOffset < data.highWatermark()
            && (cursor.backfills || batches.readableBytes() >= maxBytes / 2);
    cursor.task.lagging =
        backfills || (cursor.endOffset < data.highWatermark() && !batches.isReadable());
    if (backfills != cursor.backfills) {
      cursor.backfills = backfills;
      cursor.attemptNumber++;
      startFetching(cursor);
    }
  }

  /** Ends a response. */
  void flushChunks() {
    if (!chunks.isEmpty()) {
      output.acceptChunks(chunks);
      chunks = new ArrayList<>();
    }
  }

  /** Returns false if the batches have a gap, and the cursor lacks the retention to check it. */
  private boolean tryAddChunk(
      Cursor cursor, ByteBuf batches, FetchResponseData.PartitionData data, ReferenceCounted memory)
      throws UncopyableDataException {
    long highWatermark = data.highWatermark();
    if (highWatermark > MirroredPartition.MAX_OFFSET) {
      throw new UncopyableDataException(
          "The source has highWatermark=%d, and the maximum is %d"
              .formatted(highWatermark, MirroredPartition.MAX_OFFSET));
    }
    BatchScanner.Result scanned =
        scanner.scanBatches(batches, cursor.endOffset, highWatermark, maxBatchBytes.getAsInt());
    long endOffset = scanned.endOffset();
    int endEpoch = scanned.lastEpoch();
    // A log's start may lie within a batch, so the gap below it waits for that batch, if any.
    if (endOffset < cursor.startOffset && cursor.startOffset == highWatermark) {
      endOffset = highWatermark;
      endEpoch = requireNonNull(cursor.leader).epoch();
    }
    if (cursor.retention == null
        && cursor.endOffset > cursor.startOffset
        && scanned.countRecords(batches) < endOffset - cursor.endOffset) {
      return false;
    }
    if (endOffset > cursor.endOffset) {
      long nowNs = client.getScheduler().getTimeNs();
      chunks.add(
          new Chunk(
              cursor.task,
              cursor.endOffset,
              endOffset,
              batches,
              scanned.batchIndexes(),
              endEpoch,
              cursor.startOffset,
              endOffset == highWatermark,
              nowNs,
              cursor.getTombstoneRetentionMs(nowNs),
              memory.retain()));
      cursor.endOffset = endOffset;
      cursor.sourceEpoch = endEpoch < 0 ? cursor.sourceEpoch : endEpoch;
    }
    return true;
  }

  private void refetchWithRetention(Cursor cursor) {
    cursor.attemptNumber++;
    getConnections(cursor)
        .retentions()
        .requestRetention(
            cursor,
            retentionMs -> {
              cursor.retention =
                  new Cursor.RetentionSample(retentionMs, client.getScheduler().getTimeNs());
              startFetching(cursor);
            });
  }

  private void skipTo(Cursor cursor, long logStartOffset) {
    if (logStartOffset > cursor.getFetchOffset()) {
      cursor.startOffset = logStartOffset;
      cursor.attemptNumber++;
      startFetching(cursor);
    } else {
      getConnections(cursor)
          .lostRanges()
          .requestRange(
              cursor,
              logStartOffset,
              (range, data, memory) -> {
                Errors error = Errors.forCode(data.errorCode());
                if (range != null) {
                  copyLostRange(cursor, range, data, memory);
                } else if (error != Errors.NONE && error != Errors.OFFSET_OUT_OF_RANGE) {
                  handleError(cursor, "Fetch", error);
                } else {
                  handleUncopyable(
                      cursor,
                      "The source has lost records: it has no offset %d, although its log starts at %d"
                          .formatted(cursor.getFetchOffset(), logStartOffset));
                }
              });
    }
  }

  /** Records the range first, or a consumer of the copy could cross it without an error. */
  private void copyLostRange(
      Cursor cursor,
      LostRange range,
      FetchResponseData.PartitionData data,
      ReferenceCounted memory) {
    if (cursor.task.lostRanges.contains(range)) {
      cursor.attemptNumber++;
      startFetching(cursor);
      handlePartition(cursor, data, memory, /* maxBytes= */ Integer.MAX_VALUE);
      flushChunks();
    } else {
      output.recordLostRange(cursor.task, range);
      cursor.task.lagging = true;
      retryLater(
          cursor,
          "The source has lost the offsets from %d to %d, which the controller has yet to record"
              .formatted(range.startOffset(), range.endOffset() - 1));
    }
  }

  void handleUncopyable(Cursor cursor, String reason) {
    cursor.task.lagging = true;
    if (++cursor.uncopyableCount < MAX_UNCOPYABLE_COUNT) {
      retryLater(cursor, reason);
    } else {
      failCursor(cursor, reason);
    }
  }

  private void failCursor(Cursor cursor, String reason) {
    cursor.leader = null;
    cursor.attemptNumber++;
    cursor.task.error = reason;
    output.failTask(cursor.task, reason);
  }

  private void awaitRoute(Cursor cursor) {
    unroutedCursors.add(cursor);
    var _ = metadata.findRoute(cursor.task.topic, cursor.task.partitionIndex);
    metadata.requestRefresh(cursor.task.topic.name());
  }

  private void updateRoutes(Set<String> topicNames) {
    unroutedCursors.removeIf(cursor -> cursor.task.cancelled);
    for (String name : topicNames) {
      Set<Cursor> cursors = cursorsByTopicName.getOrDefault(name, new HashSet<>());
      cursors.removeIf(cursor -> cursor.task.cancelled);
      if (cursors.isEmpty()) {
        cursorsByTopicName.remove(name);
      }
      for (Cursor cursor : cursors) {
        SourceMetadata.Route route =
            metadata.findRoute(cursor.task.topic, cursor.task.partitionIndex);
        // A leader that hangs reports no error, so the metadata alone ends its attempts.
        if (unroutedCursors.remove(cursor)
            || (cursor.leader != null
                && route instanceof SourceMetadata.Found(Leader leader)
                && leader.epoch() > cursor.leader.epoch())) {
          startAttempt(cursor);
        }
      }
    }
    connectionsByAddress.values().removeIf(connections -> !connections.isRunning());
  }

  private void startAttempt(Cursor cursor) {
    cursor.attemptNumber++;
    switch (metadata.findRoute(cursor.task.topic, cursor.task.partitionIndex)) {
      case SourceMetadata.Replaced(String reason) -> failCursor(cursor, reason);
      case SourceMetadata.Missing(String reason) -> retryLater(cursor, reason);
      case SourceMetadata.Found(Leader leader) -> {
        cursor.leader = leader;
        if (leader.epoch() < 0
            || cursor.sourceEpoch < 0
            || leader.epoch() == cursor.sourceEpoch
            || leader.epoch() == cursor.validatedEpoch) {
          startFetching(cursor);
        } else if (leader.epoch() < cursor.sourceEpoch) {
          retryLater(
              cursor,
              "The source's leader has epoch %d, and the copy has records of its epoch %d"
                  .formatted(leader.epoch(), cursor.sourceEpoch));
        } else {
          getConnections(cursor).epochEnds().requestOffset(cursor, end -> validateEnd(cursor, end));
        }
      }
    }
  }

  private void validateEnd(Cursor cursor, OffsetProbe.Answer end) {
    if (end.offset() >= 0 && end.offset() < cursor.endOffset) {
      handleUncopyable(
          cursor,
          "The source has truncated its log: its leader epoch %d ends at offset %d, and the copy at %d"
              .formatted(cursor.sourceEpoch, end.offset(), cursor.endOffset));
    } else if (end.epoch() >= 0 && end.epoch() < cursor.sourceEpoch) {
      getConnections(cursor)
          .logStarts()
          .requestOffset(cursor, start -> validateMissingEpoch(cursor, start.offset()));
    } else {
      acceptLeader(cursor);
    }
  }

  /**
   * A gap at the end of an empty log has its leader's epoch, which no other replica needs to know.
   */
  private void validateMissingEpoch(Cursor cursor, long logStartOffset) {
    if (logStartOffset >= cursor.endOffset) {
      acceptLeader(cursor);
    } else {
      handleUncopyable(
          cursor,
          "The source's log has diverged: its leader lacks leader epoch %d, which the copy has at offset %d"
              .formatted(cursor.sourceEpoch, cursor.endOffset - 1));
    }
  }

  private void acceptLeader(Cursor cursor) {
    cursor.validatedEpoch = requireNonNull(cursor.leader).epoch();
    startFetching(cursor);
  }

  private void startFetching(Cursor cursor) {
    Connections connections = getConnections(cursor);
    (cursor.backfills ? connections.backfill() : connections.current()).addCursor(cursor);
  }

  private Connections getConnections(Cursor cursor) {
    return connectionsByAddress.computeIfAbsent(
        requireNonNull(cursor.leader).address(),
        address ->
            new Connections(
                new Fetcher(this, client, address, /* backfills= */ false),
                new Fetcher(this, client, address, /* backfills= */ true),
                new OffsetProbe(this, client, address, OffsetProbe.Kind.EPOCH_END),
                new OffsetProbe(this, client, address, OffsetProbe.Kind.LOG_START),
                new RetentionProbe(this, client, address),
                new LostRangeProbe(this, client, address)));
  }
}
