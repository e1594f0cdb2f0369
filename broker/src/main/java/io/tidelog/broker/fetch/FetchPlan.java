package io.tidelog.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.Connection;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.HotReader;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * Divides a response's bytes among its partitions, without reading a record. The caller may discard
 * the plan. Reused by one connection, and confined to its network loop.
 */
final class FetchPlan {
  private static final int LOW_MEMORY_MAX_BYTES = 16 << 10;

  private static final Comparator<FetchEntry> LEAST_RECENTLY_SERVED =
      Comparator.comparingLong(entry -> entry.servedResponseNumber);

  private final FetchRequest request;
  private final Connection connection;
  private final FetchEvaluator evaluator;
  private final ColdReadScheduler coldReads;
  private int maxBytes;
  private boolean allowsOversize;
  private int recordBytes;
  private int coldBytes;
  private boolean hasErrors;
  private boolean truncated;
  private boolean awaitingOwnership;

  @SuppressWarnings("UnusedVariable") // See HotReader.prefetchState.
  private long prefetchResult;

  FetchPlan(
      FetchRequest request,
      Connection connection,
      FetchEvaluator evaluator,
      ColdReadScheduler coldReads) {
    this.coldReads = coldReads;
    this.request = request;
    this.connection = connection;
    this.evaluator = evaluator;
  }

  /**
   * Sets the outcome of each entry.
   *
   * @param throttled whether the client is over its quota, and gets no records
   * @param rotate whether to prefer the entries that were served least recently to the list's order
   */
  void evaluateEntries(
      List<FetchEntry> entries, HotReader hotReader, boolean throttled, boolean rotate) {
    boolean lowMemory = connection.getResources().responseMemory().isExhausted();
    maxBytes =
        throttled
            ? 0
            : Math.min(request.maxBytes, lowMemory ? LOW_MEMORY_MAX_BYTES : Integer.MAX_VALUE);
    // A large batch is sent from the cache and takes no memory, unless TLS makes a copy of it.
    allowsOversize = !throttled && !(lowMemory && connection.isEncrypted());
    recordBytes = 0;
    coldBytes = 0;
    hasErrors = false;
    truncated = false;
    awaitingOwnership = false;
    coldReads.beginEvaluation();
    long sum = FetchEntry.prefetchEntries(entries);
    for (int index = 0; index < entries.size(); index++) {
      FetchEntry entry = entries.get(index);
      sum += entry.partition == null ? 0 : hotReader.prefetchState(entry.partition);
    }
    prefetchResult += sum;
    List<FetchEntry> ordered =
        rotate ? entries.stream().sorted(LEAST_RECENTLY_SERVED).toList() : entries;
    for (int index = 0; index < ordered.size(); index++) {
      FetchEntry entry = ordered.get(index);
      if (evaluator.evaluateEntry(entry)) {
        planRecords(entry, hotReader, throttled);
        recordBytes += entry.recordBytes;
      } else {
        hasErrors |= entry.error != Errors.NONE;
        awaitingOwnership |= entry.isAwaitingOwnership();
      }
    }
    coldReads.retryFailedReads();
    if (coldBytes > 0 && recordBytes < request.minBytes && !truncated) {
      for (FetchEntry entry : ordered) {
        if (entry.recordBytes > 0 && entry.coldResult != null) {
          coldReads.extendResult(entry, entry.coldResult);
        }
      }
      truncated = !coldReads.allowsWaiting();
    }
  }

  int getRecordBytes() {
    return recordBytes;
  }

  boolean hasErrors() {
    return hasErrors;
  }

  /** Returns whether a limit left out available records. */
  boolean isTruncated() {
    return truncated;
  }

  boolean hasColdRecords() {
    return coldBytes > 0;
  }

  boolean isAwaitingOwnership() {
    return awaitingOwnership;
  }

  private void planRecords(FetchEntry entry, HotReader hotReader, boolean throttled) {
    int limitBytes = Math.clamp(maxBytes - recordBytes, 0, entry.maxBytes);
    // As in Kafka, the first batch of a response may exceed the limits, so that consumers progress.
    boolean allowOversize = allowsOversize && recordBytes == 0;
    long endOffset = entry.getEndOffset(request);
    ReadResult coldResult = entry.coldRead == null ? null : entry.coldRead.getResult();
    // After a response with only empty batches, kafka-go continues at offset 1.
    if (coldResult != null
        && request.hasTrait(ClientTrait.REWINDS_AFTER_EMPTY_BATCHES, connection.getClient(), entry)
        && !EmptyBatchSkipper.hasRecords(coldResult.batches())) {
      entry.withheldEndOffset = coldResult.nextOffset();
      entry.discardColdRead();
      if (entry.withheldEndOffset < endOffset && !throttled) {
        coldReads.startColdRead(entry);
      }
      return;
    }
    entry.coldResult = coldResult;
    if (coldResult != null) {
      entry.recordBytes = planColdBytes(coldResult.batches(), limitBytes, allowOversize);
      coldBytes += entry.recordBytes;
      truncated |= entry.recordBytes < coldResult.batches().readableBytes();
    } else if (!entry.missedHotCache
        && hotReader.locateBatches(
            requireNonNull(entry.partition),
            entry.fetchOffset,
            endOffset,
            limitBytes,
            allowOversize,
            entry.hotRange)) {
      entry.recordBytes = entry.hotRange.getSizeBytes();
      truncated |= entry.hotRange.getNextOffset() < endOffset;
    } else {
      entry.missedHotCache = true;
      if (!throttled) {
        coldReads.startColdRead(entry);
      }
    }
  }

  /** Sends a cold result whole, or keeps it for a later response unless this one would be empty. */
  private int planColdBytes(ByteBuf batches, int limitBytes, boolean allowOversize) {
    int totalBytes = batches.readableBytes();
    if (coldBytes > 0 && coldBytes + totalBytes > ColdReadScheduler.MAX_COLD_BYTES) {
      return 0;
    }
    if (totalBytes <= limitBytes) {
      return totalBytes;
    }
    int sizeBytes = 0;
    while (recordBytes == 0 && sizeBytes < totalBytes) {
      int nextSizeBytes =
          sizeBytes + RecordBatches.getSizeBytes(batches, batches.readerIndex() + sizeBytes);
      if (nextSizeBytes > limitBytes && !(allowOversize && sizeBytes == 0)) {
        break;
      }
      sizeBytes = nextSizeBytes;
    }
    return sizeBytes;
  }
}
