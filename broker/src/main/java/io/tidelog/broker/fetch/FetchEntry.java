package io.tidelog.broker.fetch;

import io.tidelog.broker.partition.WireTopic;
import io.tidelog.history.api.ReadResult;
import io.tidelog.log.api.ReadablePartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a {@link FetchSession}. Each of its cache lines is a miss in every response, so
 * all that a tail consumer does not need is in its {@link EntryDetails}. Confined to the
 * connection's network loop.
 */
final class FetchEntry {
  static final int NO_SLOT = -1;

  final int partitionIndex;

  /** Is -1 if the partition does not exist. */
  final long partitionId;

  /** The latest version of the topic, so that a response lists its partitions together. */
  WireTopic topic;

  long fetchOffset = -1;
  int maxBytes;
  int expectedLeaderEpoch;
  boolean requestHasLogStartOffset;

  /** The position in the session's entries. */
  int index;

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

  /** The number of the last response that had records of this partition. It may wrap around. */
  int servedResponseNumber;

  @Nullable ReadablePartition partition;

  // The slot of partition, and its version at the latest evaluation.
  int slot = NO_SLOT;
  long version;

  /** Whether only the offsets need a check while the slot has that version. */
  boolean verified;

  /** The outcome of the latest evaluation, which counts only once its response is sent. */
  Errors error = Errors.NONE;

  /**
   * Whether the response leaves out the entry, because its error would void the others' results.
   */
  boolean omitted;

  long highWatermark = -1;
  long lastStableOffset = -1;
  long logStartOffset = -1;
  int recordBytes;

  /** Locates the recordBytes in the {@link FetchPlan}, unless there is a cold result. */
  int rangeIndex;

  /** Whether the offsets changed since the last response that the entry took part in. */
  boolean hasNewOffsets;

  /** Whether the next response must evaluate the entry even without a notification. */
  boolean needsEvaluation;

  @Nullable EntryDetails details;

  FetchEntry(WireTopic topic, int partitionIndex) {
    this.topic = topic;
    this.partitionIndex = partitionIndex;
    partitionId = topic.getPartitionId(partitionIndex);
  }

  /** Loads each cache line of the entry. See {@link HotReader#prefetchState}. */
  long prefetchFields() {
    return partitionId + rangeIndex + (details == null ? 0 : 1);
  }

  EntryDetails getOrCreateDetails() {
    if (details == null) {
      details = new EntryDetails();
    }
    return details;
  }

  void setPosition(long offset, int leaderEpoch) {
    verified &= leaderEpoch == expectedLeaderEpoch;
    expectedLeaderEpoch = leaderEpoch;
    if (details != null && offset != fetchOffset) {
      boolean wasCold = details.missedHotCache;
      details.resetPosition(offset);
      details = wasCold ? details : null;
      verified = false;
    }
    fetchOffset = offset;
  }

  void setOffsets(long newLogStartOffset, long newLastStableOffset, long newHighWatermark) {
    hasNewOffsets |=
        newHighWatermark != highWatermark
            || newLastStableOffset != lastStableOffset
            || newLogStartOffset != logStartOffset;
    logStartOffset = newLogStartOffset;
    lastStableOffset = newLastStableOffset;
    highWatermark = newHighWatermark;
  }

  void setError(Errors newError) {
    error = newError;
    verified = false;
    setOffsets(-1, -1, -1);
  }

  void discardColdRead() {
    if (details != null) {
      details.discardColdRead();
    }
  }

  @Nullable ReadResult getColdResult() {
    return details == null ? null : details.coldResult;
  }

  /** Returns the offset from which the client lacks records. */
  long getReadOffset() {
    return details == null ? fetchOffset : Math.max(fetchOffset, details.withheldEndOffset);
  }

  long getEndOffset(FetchRequest request) {
    long endOffset = request.readCommitted ? lastStableOffset : highWatermark;
    return details == null ? endOffset : Math.min(details.firstLostOffset, endOffset);
  }

  /** Returns whether the outcome has no records and no error, although the client is behind. */
  boolean isMissingRecords(FetchRequest request) {
    return recordBytes == 0
        && error == Errors.NONE
        && getReadOffset() < (request.readCommitted ? lastStableOffset : highWatermark);
  }

  boolean isAwaitingOwnership() {
    return details != null && details.ownershipCheck != null && !details.ownershipCheck.isDone();
  }
}
