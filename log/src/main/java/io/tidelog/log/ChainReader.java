package io.tidelog.log;

import io.netty.buffer.Unpooled;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.history.api.ColdReadClient;
import io.tidelog.history.api.History;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One read or search of a partition's chain of extents and tails. A tail can be uploaded or change
 * its holder meanwhile, so a step that a holder refuses is repeated on the current view. It starts
 * on the caller's thread, and each later step runs on the thread that completed the previous one.
 */
public final class ChainReader {
  /** Where the chain and its links are. Thread-safe. */
  public interface Source {
    /** Returns the partition with its tails, or null if it was deleted. */
    @Nullable Partition findChain();

    History getHistory();

    Scheduler getScheduler();

    /** Sends a request to the holder of a WAL. */
    CompletableFuture<PeerResponse> callHolder(PeerRequest request, long timeoutMs);
  }

  private record OwnerSource(LogContext context, long partitionId) implements Source {
    @Override
    public @Nullable Partition findChain() {
      return context.getView().findPartition(partitionId);
    }

    @Override
    public History getHistory() {
      return context.dependencies.history();
    }

    @Override
    public Scheduler getScheduler() {
      return context.scheduler;
    }

    @Override
    public CompletableFuture<PeerResponse> callHolder(PeerRequest request, long timeoutMs) {
      if (request instanceof PeerRequest.ReadTail) {
        context.countEvent(LogEvent.TAIL_READ);
      }
      return context.callHolder(request, timeoutMs);
    }
  }

  /** Offsets up to {@code endOffset} that are all in {@code tail}, or all in objects. */
  private record Link(@Nullable Tail tail, long endOffset, long uploadedOffset) {}

  private static final Logger LOG = LoggerFactory.getLogger(ChainReader.class);

  private static final long TAIL_TIMEOUT_MS = 3_000;
  private static final long RETRY_DELAY_MS = 25;
  private static final int MAX_RETRY_COUNT = 8;

  private final Source source;
  private final ReadablePartition partition;
  private final long partitionId;
  private int retryCount;

  ChainReader(LogContext context, ReadablePartition partition) {
    this(new OwnerSource(context, partition.getPartitionId()), partition);
  }

  public ChainReader(Source source, ReadablePartition partition) {
    this.source = source;
    this.partition = partition;
    this.partitionId = partition.getPartitionId();
  }

  public CompletableFuture<ReadResult> readBatches(
      long offset, long endOffset, int maxBytes, ColdReadClient client) {
    var result = new CompletableFuture<ReadResult>();
    runStep(result, () -> readLink(offset, endOffset, maxBytes, client, result));
    return result;
  }

  public CompletableFuture<Optional<TimestampedOffset>> findOffset(long timestamp) {
    var result = new CompletableFuture<Optional<TimestampedOffset>>();
    long startOffset = partition.getLogStartOffset();
    long endOffset = partition.getHighWatermark();
    runStep(
        result,
        () ->
            searchLinks(
                timestamp, new BestTimestampMatch(timestamp), startOffset, endOffset, result));
    return result;
  }

  private void readLink(
      long offset,
      long endOffset,
      int maxBytes,
      ColdReadClient client,
      CompletableFuture<ReadResult> result) {
    Link link = findLink(offset, endOffset, result);
    if (link == null) {
      return;
    }
    // The objects have the aborted transactions below uploadedOffset. The state keeps some of them
    // for the hot cache, also after key compaction has removed their markers.
    List<AbortedTransaction> recent =
        partition.getAbortedTransactions(Math.max(offset, link.uploadedOffset()), link.endOffset());
    // The log applies a view before it removes the transactions that the view shows as uploaded.
    if (!link.equals(findLink(offset, endOffset, result))) {
      readLink(offset, endOffset, maxBytes, client, result);
      return;
    }
    Tail tail = link.tail();
    if (tail == null) {
      continueAfter(
          result,
          Completions.cancelWith(
              result,
              source
                  .getHistory()
                  .readBatches(
                      partitionId,
                      offset,
                      link.endOffset(),
                      maxBytes,
                      link.uploadedOffset(),
                      client)),
          // Key compaction may have removed a marker within the result since the read began.
          read ->
              completeRead(
                  result,
                  replaceEmptyResult(read),
                  recent.stream()
                      .filter(aborted -> aborted.markerOffset() >= read.nextOffset())
                      .toList()),
          result::completeExceptionally);
      return;
    }
    callHolder(
        new PeerRequest.ReadTail(
            tail.walEpoch(),
            new TailKey(partitionId, tail.leaderEpoch()),
            offset,
            link.endOffset(),
            maxBytes,
            source instanceof OwnerSource && client.skipsVolume()),
        PeerResponse.TailBatches.class,
        read -> {
          client.recordNextSegment(tail.walEpoch(), read.nextSegmentNumber());
          if (read.batches().length == 0) {
            result.cancel(false);
            return;
          }
          completeRead(
              result,
              new ReadResult(Unpooled.wrappedBuffer(read.batches()), read.nextOffset(), List.of()),
              recent);
        },
        () -> readLink(offset, endOffset, maxBytes, client, result),
        result);
  }

  /**
   * Moves a consumer past compacted offsets at the end of a read, such as those before the last
   * stable offset or a lost range. It would otherwise repeat the same Fetch.
   */
  private static ReadResult replaceEmptyResult(ReadResult read) {
    if (read.batches().isReadable()) {
      return read;
    }
    long endOffset = read.nextOffset();
    read.batches().release();
    return new ReadResult(
        RecordBatches.createEmptyBatch(
            endOffset - 1, endOffset, RecordBatch.NO_PARTITION_LEADER_EPOCH),
        endOffset,
        List.of());
  }

  private static void completeRead(
      CompletableFuture<ReadResult> result, ReadResult read, List<AbortedTransaction> recent) {
    List<AbortedTransaction> aborted =
        recent.isEmpty()
            ? read.abortedTransactions()
            : Stream.concat(read.abortedTransactions().stream(), recent.stream())
                .filter(transaction -> transaction.firstOffset() < read.nextOffset())
                .distinct()
                .toList();
    if (!result.complete(new ReadResult(read.batches(), read.nextOffset(), aborted))) {
      read.batches().release();
    }
  }

  private void searchLinks(
      long timestamp,
      BestTimestampMatch search,
      long startOffset,
      long endOffset,
      CompletableFuture<Optional<TimestampedOffset>> result) {
    if (startOffset >= endOffset || !search.canImprove(startOffset, Long.MAX_VALUE)) {
      result.complete(search.getMatch());
      return;
    }
    Link link = findLink(startOffset, endOffset, result);
    if (link == null) {
      return;
    }
    Consumer<Optional<TimestampedOffset>> onSearched =
        match -> {
          search.offerMatch(match);
          searchLinks(timestamp, search, link.endOffset(), endOffset, result);
        };
    Tail tail = link.tail();
    if (tail == null) {
      History history = source.getHistory();
      continueAfter(
          result,
          Completions.cancelWith(
              result,
              timestamp == RecordBatches.HIGHEST_TIMESTAMP
                  ? history.findMaxTimestamp(partitionId, startOffset, link.endOffset())
                  : history.findOffset(partitionId, timestamp, startOffset, link.endOffset())),
          onSearched,
          result::completeExceptionally);
    } else {
      callHolder(
          new PeerRequest.SearchTail(
              tail.walEpoch(),
              new TailKey(partitionId, tail.leaderEpoch()),
              timestamp,
              startOffset,
              link.endOffset()),
          PeerResponse.TailOffset.class,
          found -> onSearched.accept(Optional.ofNullable(found.match())),
          () -> searchLinks(timestamp, search, startOffset, endOffset, result),
          result);
    }
  }

  /** Returns the link that has {@code offset}, or fails {@code result} if the owner changed. */
  private @Nullable Link findLink(long offset, long endOffset, CompletableFuture<?> result) {
    Partition current = source.findChain();
    // A fenced broker's view has no tails, and is published before its partitions are CLOSED.
    if (current == null
        || current.tails().isEmpty()
        || current.leaderEpoch() != partition.getLeaderEpoch()
        || partition.getStatus() == ReadablePartition.Status.CLOSED) {
      result.completeExceptionally(
          new IOException("This broker no longer owns partitionId=" + partitionId));
      return null;
    }
    if (current.lacksAbortedTransactions(offset)) {
      result.completeExceptionally(
          new IOException(
              "partitionId=%d is unreadable at offset=%d until the tails before its lost range are uploaded"
                  .formatted(partitionId, offset)));
      return null;
    }
    Tail next =
        current.tails().stream()
            .filter(tail -> offset < tail.endOffset())
            .findFirst()
            .orElseThrow();
    boolean inTail = offset >= next.startOffset();
    return new Link(
        inTail ? next : null,
        Math.min(endOffset, inTail ? next.endOffset() : next.startOffset()),
        current.tails().getFirst().startOffset());
  }

  private <T extends PeerResponse> void callHolder(
      PeerRequest request,
      Class<T> responseType,
      Consumer<T> onResponse,
      Runnable retry,
      CompletableFuture<?> result) {
    Consumer<Object> onFailure =
        reason -> {
          if (retryCount++ < MAX_RETRY_COUNT && !result.isDone()) {
            Scheduler scheduler = source.getScheduler();
            scheduler.execute(
                () -> scheduler.scheduleMs(RETRY_DELAY_MS, () -> runStep(result, retry)));
          } else {
            result.completeExceptionally(
                new IOException(
                    "Cannot read partitionId=%d from walEpoch=%d: %s"
                        .formatted(partitionId, request.walEpoch(), reason)));
          }
        };
    continueAfter(
        result,
        source.callHolder(request, TAIL_TIMEOUT_MS),
        response -> {
          if (responseType.isInstance(response)) {
            onResponse.accept(responseType.cast(response));
          } else {
            onFailure.accept(response);
          }
        },
        onFailure::accept);
  }

  private static <T> void continueAfter(
      CompletableFuture<?> result,
      CompletableFuture<T> step,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    var _ =
        step.whenComplete(
            (value, failure) ->
                runStep(
                    result,
                    failure == null
                        ? () -> onSuccess.accept(value)
                        : () -> onFailure.accept(Completions.unwrapFailure(failure))));
  }

  /** A read changes no state, so an exception fails only {@code result}. */
  private static void runStep(CompletableFuture<?> result, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      LOG.error("A step of a cold read failed", e);
      result.completeExceptionally(e);
    }
  }
}
