package io.tidelog.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.partition.TrafficCounters;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.history.api.ReadResult;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.ReadablePartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link FetchSession}. Confined to the connection's network loop. */
final class FetchEntry {
  final FetchSession session;
  final int partitionIndex;

  /** Is -1 if the partition does not exist. */
  final long partitionId;

  /** The latest version of the topic, so that a response lists its partitions together. */
  WireTopic topic;

  long fetchOffset = -1;
  int maxBytes;
  int expectedLeaderEpoch;
  boolean requestHasLogStartOffset;

  /** The number of the last full request that listed this partition. */
  int fullRequestNumber;

  /**
   * Whether the client has taken the partition out of its session. A Java consumer does so whenever
   * it has buffered records, so the entry stays for a while.
   */
  boolean forgotten;

  boolean listedSinceCheck;

  /** Whether the entry is in the session's list of candidates. */
  boolean candidate;

  /** The number of the last response that had records of this partition. */
  long servedResponseNumber;

  @Nullable ReadablePartition partition;

  // The other entries of this partition in the FetchLoop.
  @Nullable FetchEntry previousSubscriber;
  @Nullable FetchEntry nextSubscriber;

  /** The offsets that the client knows. */
  long sentHighWatermark = -1;

  long sentLastStableOffset = -1;
  long sentLogStartOffset = -1;

  /** The outcome of the latest evaluation, which counts only once its response is sent. */
  Errors error = Errors.NONE;

  long highWatermark;
  long lastStableOffset;
  long logStartOffset;
  int recordBytes;

  /** The start of the lost range at which reads stop, or Long.MAX_VALUE. */
  long firstLostOffset = Long.MAX_VALUE;

  /** Whether the last response had only empty batches from fetchOffset to firstLostOffset. */
  boolean reachedLostRange;

  /** The end of the empty batches at fetchOffset that were withheld from the client, or -1. */
  long withheldEndOffset = -1;

  /** Where the recordBytes are: in coldResult if there is one, and otherwise in hotRange. */
  @Nullable ReadResult coldResult;

  final BatchRange hotRange = new BatchRange();

  /** Whether the next response must evaluate the entry even without a notification. */
  boolean needsEvaluation;

  /** Completes with whether this broker still owned the partition after it saw the fetch offset. */
  @Nullable CompletableFuture<Boolean> ownershipCheck;

  @Nullable ColdRead coldRead;

  /** Whether the latest read at fetchOffset failed, other than for lack of memory. */
  boolean coldReadFailed;

  long coldRetryTimeNs;

  /** The memory that the latest cold read needed, or 0 if that is unknown. */
  int requiredColdBytes;

  /** An offset that is in no tail, which saves a lookup for each response. */
  long knownObjectOffset = -1;

  /** Saves a search of the hot cache for each response while the entry awaits a cold read. */
  boolean missedHotCache;

  FetchEntry(FetchSession session, WireTopic topic, int partitionIndex) {
    this.session = session;
    this.topic = topic;
    this.partitionIndex = partitionIndex;
    partitionId = topic.getPartitionId(partitionIndex);
  }

  /** Loads each cache line of {@code entries}. See {@link HotReader#prefetchState}. */
  static long prefetchEntries(List<FetchEntry> entries) {
    long sum = 0;
    for (int index = 0; index < entries.size(); index++) {
      FetchEntry entry = entries.get(index);
      sum +=
          entry.partitionId
              + entry.logStartOffset
              + (entry.partition == null ? 0 : 1)
              + entry.hotRange.getNextOffset();
    }
    return sum;
  }

  void markAsForgotten() {
    forgotten = true;
    sentHighWatermark = -1;
  }

  void setFetchOffset(long offset) {
    if (offset != fetchOffset) {
      fetchOffset = offset;
      reachedLostRange = false;
      withheldEndOffset = -1;
      missedHotCache = false;
      ownershipCheck = null;
      discardColdRead();
      coldReadFailed = false;
    }
  }

  void setPartition(@Nullable ReadablePartition newPartition) {
    partition = newPartition;
    missedHotCache = false;
    ownershipCheck = null;
    discardColdRead();
  }

  void discardColdRead() {
    if (coldRead != null) {
      coldReadFailed = coldRead.hasFailed() && !coldRead.getReservation().wasRefused();
      requiredColdBytes = coldRead.getReservation().getRequiredBytes();
      coldRead.discardResult();
      coldRead = null;
      coldResult = null;
    }
  }

  long getEndOffset(FetchRequest request) {
    return Math.min(firstLostOffset, request.readCommitted ? lastStableOffset : highWatermark);
  }

  /** Returns whether the outcome has no records and no error, although the client is behind. */
  boolean isMissingRecords(FetchRequest request) {
    return recordBytes == 0
        && error == Errors.NONE
        && Math.max(fetchOffset, withheldEndOffset)
            < (request.readCommitted ? lastStableOffset : highWatermark);
  }

  boolean isAwaitingOwnership() {
    return ownershipCheck != null && !ownershipCheck.isDone();
  }

  boolean hasNewOffsets() {
    return highWatermark != sentHighWatermark
        || lastStableOffset != sentLastStableOffset
        || logStartOffset != sentLogStartOffset;
  }

  void markAsSent(TrafficMetrics metrics, TrafficCounters principalCounters) {
    sentHighWatermark = highWatermark;
    sentLastStableOffset = lastStableOffset;
    sentLogStartOffset = logStartOffset;
    if (error != Errors.NONE) {
      reachedLostRange = false;
      metrics.recordError(error, topic, principalCounters);
    } else if (recordBytes > 0) {
      requireNonNull(partition).recordFetch(recordBytes);
      topic.getCounters().recordFetch(recordBytes);
      if (coldResult != null) {
        metrics.recordColdBytes(recordBytes);
        reachedLostRange =
            coldResult.nextOffset() >= firstLostOffset
                && !EmptyBatchSkipper.hasRecords(coldResult.batches());
      }
      discardColdRead();
    }
  }
}
