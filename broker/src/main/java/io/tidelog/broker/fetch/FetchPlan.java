package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.Connection;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.HotReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/**
 * Divides a response's bytes among its partitions, without reading a record. The caller may discard
 * the plan. It is valid until the next evaluation on its network loop, to which it is confined.
 */
final class FetchPlan {
  private static final long MEMORY_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  // A response takes about 1 ms for each MiB, and each step of a commit on its loop would wait.
  private static final int MIN_LAGGING_BULK_BYTES = 512 << 10;
  private static final int MIN_BULK_BYTES = 4 << 20;

  private final HotReader hotReader;
  private final FetchEvaluator evaluator;

  /** The first rangeCount belong to the entries of the latest evaluation. */
  private final List<BatchRange> ranges = new ArrayList<>();

  private int rangeCount;
  private int maxBytes;
  private int windowBytes;
  private int recordBytes;
  private int coldBytes;
  private int coldReadCount;
  private boolean awaitingColdRead;
  private boolean hasErrors;
  private boolean truncated;
  private boolean awaitingOwnership;

  @SuppressWarnings("UnusedVariable") // See HotReader.prefetchState.
  private long prefetchResult;

  FetchPlan(HotReader hotReader, FetchEvaluator evaluator) {
    this.hotReader = hotReader;
    this.evaluator = evaluator;
  }

  /**
   * Sets the outcome of each entry.
   *
   * @param throttled whether the client is over its quota, and gets no records
   * @param rotate whether to prefer the entries that were served least recently to the list's order
   */
  void evaluateEntries(
      FetchProcessor processor, List<FetchEntry> entries, boolean throttled, boolean rotate) {
    FetchRequest request = processor.getRequest();
    windowBytes = request.connection.getResponseWindow().getMaxBytes();
    maxBytes = throttled ? 0 : Math.min(request.maxBytes, windowBytes);
    recordBytes = 0;
    coldBytes = 0;
    hasErrors = false;
    truncated = false;
    awaitingOwnership = false;
    coldReadCount = 0;
    awaitingColdRead = false;
    rangeCount = 0;
    ColdReadScheduler coldReads = processor.findColdReads();
    if (coldReads != null) {
      coldReads.beginEvaluation();
    }
    prefetchEntries(entries);
    FetchSession session = processor.getSession();
    List<FetchEntry> ordered = rotate ? sortByLastService(session, entries) : entries;
    int omittedCount = 0;
    for (int index = 0; index < ordered.size(); index++) {
      FetchEntry entry = ordered.get(index);
      if (evaluator.evaluateEntry(session, request, entry)) {
        planRecords(processor, entry, throttled);
        if (entry.recordBytes > windowBytes) {
          admitBatch(request.connection, entry);
        }
        recordBytes += entry.recordBytes;
        coldBytes += entry.getColdResult() == null ? 0 : entry.recordBytes;
      } else if (entry.omitted) {
        omittedCount++;
      } else {
        hasErrors |= entry.error != Errors.NONE;
        awaitingOwnership |= entry.isAwaitingOwnership();
      }
    }
    if (omittedCount > 0 && omittedCount == ordered.size()) {
      ordered.forEach(entry -> entry.omitted = false);
      hasErrors = true;
    }
    if (coldReadCount > 0) {
      continueColdReads(processor.getOrCreateColdReads(), request, ordered);
    }
  }

  /** Returns the batches of an entry that has recordBytes and no cold result. */
  BatchRange getHotRange(FetchEntry entry) {
    return ranges.get(entry.rangeIndex);
  }

  /** Returns whether an entry missed the hot cache. */
  boolean hasColdReads() {
    return coldReadCount > 0;
  }

  /** Returns whether an entry has no records because its cold read has no result yet. */
  boolean isAwaitingColdRead() {
    return awaitingColdRead;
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

  /** Returns whether the response is large, and its consumer is or was behind. */
  boolean isBulk() {
    return recordBytes >= (truncated || hasColdRecords() ? MIN_LAGGING_BULK_BYTES : MIN_BULK_BYTES);
  }

  boolean isAwaitingOwnership() {
    return awaitingOwnership;
  }

  private void prefetchEntries(List<FetchEntry> entries) {
    long sum = 0;
    for (int index = 0; index < entries.size(); index++) {
      sum += entries.get(index).prefetchFields();
    }
    for (int index = 0; index < entries.size(); index++) {
      FetchEntry entry = entries.get(index);
      sum += entry.verified ? hotReader.prefetchState(entry.slot) : 0;
    }
    prefetchResult += sum;
  }

  private static List<FetchEntry> sortByLastService(
      FetchSession session, List<FetchEntry> entries) {
    return entries.stream()
        .sorted(
            Comparator.comparingInt(
                entry -> entry.servedResponseNumber - session.getResponseNumber()))
        .toList();
  }

  private void continueColdReads(
      ColdReadScheduler coldReads, FetchRequest request, List<FetchEntry> entries) {
    coldReads.startTailReads();
    coldReads.setColdEntryCount(coldReadCount);
    coldReads.retryFailedReads();
    if (coldBytes > 0 && recordBytes < request.minBytes && !truncated) {
      for (FetchEntry entry : entries) {
        ReadResult result = entry.getColdResult();
        if (entry.recordBytes > 0 && result != null) {
          coldReads.extendResult(entry, result);
        }
      }
      truncated = !coldReads.allowsWaiting();
    }
  }

  private void planRecords(FetchProcessor processor, FetchEntry entry, boolean throttled) {
    int limitBytes = Math.clamp(maxBytes - recordBytes, 0, entry.maxBytes);
    // As in Kafka, the first batch of a response may exceed the limits, so that consumers progress.
    boolean allowOversize = !throttled && recordBytes == 0;
    long endOffset = entry.getEndOffset(processor.getRequest());
    if ((entry.details == null || !entry.details.missedHotCache)
        && planHotRecords(entry, endOffset, limitBytes, allowOversize)) {
      return;
    }
    coldReadCount++;
    EntryDetails details = entry.getOrCreateDetails();
    details.missedHotCache = true;
    ReadResult result = details.coldRead == null ? null : details.coldRead.getResult();
    // After a response with only empty batches, kafka-go continues at offset 1.
    if (result != null
        && processor.getRequest().hasTrait(ClientTrait.REWINDS_AFTER_EMPTY_BATCHES, entry)
        && !EmptyBatchSkipper.hasRecords(result.batches())) {
      details.withheldEndOffset = result.nextOffset();
      details.discardColdRead();
      result = null;
    }
    details.coldResult = result;
    if (result != null) {
      entry.recordBytes = planColdBytes(result.batches(), limitBytes, allowOversize);
      truncated |= entry.recordBytes < result.batches().readableBytes();
    } else if (!throttled && details.withheldEndOffset < endOffset) {
      processor.getOrCreateColdReads().startColdRead(entry);
      awaitingColdRead = true;
    }
  }

  /** Leaves out the entry's only batch until there is memory for it. */
  private void admitBatch(Connection connection, FetchEntry entry) {
    if (!connection.tryAdmitBatch(entry.recordBytes)) {
      entry.recordBytes = 0;
      truncated = true;
      connection.wakeUpAt(connection.getTimeNs() + MEMORY_RETRY_NS);
    }
  }

  /** Returns false if the entry's next batch is not in the hot cache. */
  private boolean planHotRecords(
      FetchEntry entry, long endOffset, int limitBytes, boolean allowOversize) {
    if (rangeCount == ranges.size()) {
      ranges.add(new BatchRange());
    }
    BatchRange range = ranges.get(rangeCount);
    if (!hotReader.locateBatches(
        entry.slot,
        entry.version,
        entry.fetchOffset,
        endOffset,
        limitBytes,
        allowOversize,
        range)) {
      return false;
    }
    entry.rangeIndex = rangeCount;
    entry.recordBytes = range.getSizeBytes();
    rangeCount += entry.recordBytes > 0 ? 1 : 0;
    truncated |= range.getNextOffset() < endOffset;
    return true;
  }

  /** Sends a cold result whole, or keeps it for a later response unless this one would be empty. */
  private int planColdBytes(ByteBuf batches, int limitBytes, boolean allowOversize) {
    int totalBytes = batches.readableBytes();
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
