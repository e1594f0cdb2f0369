package io.tidelog.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.partition.ServedPartition;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.broker.partition.WireTopic;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link FetchSession}. Guarded by the log's lock. */
final class FetchEntry implements ServedPartition.Subscriber {
  final FetchSession session;
  final int partitionIndex;

  /** Is -1 if the partition does not exist. */
  final long partitionId;

  /** The latest version of the topic, so that a response lists its partitions together. */
  WireTopic topic;

  long fetchOffset = -1;
  int maxBytes;
  int expectedLeaderEpoch;

  /** The number of the last full request that listed this partition. */
  int fullRequestNumber;

  boolean removed;

  /** Whether the entry is in the session's list of candidates. */
  boolean candidate;

  @Nullable ServedPartition partition;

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

  /** Whether the next response must evaluate the entry even without a notification. */
  boolean needsEvaluation;

  /** Completes with whether this broker still owned the partition after it saw the fetch offset. */
  @Nullable CompletableFuture<Boolean> ownershipCheck;

  @Nullable ColdRead coldRead;

  FetchEntry(FetchSession session, WireTopic topic, int partitionIndex) {
    this.session = session;
    this.topic = topic;
    this.partitionIndex = partitionIndex;
    partitionId = topic.getPartitionId(partitionIndex);
  }

  @Override
  public void onPartitionChanged() {
    session.addCandidate(this);
    session.signalChange();
  }

  void setFetchOffset(long offset) {
    if (offset != fetchOffset) {
      fetchOffset = offset;
      ownershipCheck = null;
      discardColdRead();
    }
  }

  /** Subscribes to {@code newPartition} instead of the current one. */
  void setPartition(@Nullable ServedPartition newPartition) {
    if (partition != null) {
      partition.removeSubscriber(this);
    }
    partition = newPartition;
    ownershipCheck = null;
    discardColdRead();
    if (newPartition != null) {
      newPartition.addSubscriber(this);
    }
  }

  void discardColdRead() {
    if (coldRead != null) {
      coldRead.discardResult();
      coldRead = null;
    }
  }

  boolean isAwaitingOwnership() {
    return ownershipCheck != null && !ownershipCheck.isDone();
  }

  boolean hasNewOffsets() {
    return highWatermark != sentHighWatermark
        || lastStableOffset != sentLastStableOffset
        || logStartOffset != sentLogStartOffset;
  }

  void markAsSent(TrafficMetrics metrics) {
    sentHighWatermark = highWatermark;
    sentLastStableOffset = lastStableOffset;
    sentLogStartOffset = logStartOffset;
    if (recordBytes > 0) {
      requireNonNull(partition).recordFetch(recordBytes);
      if (coldRead != null) {
        metrics.recordColdBytes(recordBytes);
      }
      discardColdRead();
    }
  }
}
