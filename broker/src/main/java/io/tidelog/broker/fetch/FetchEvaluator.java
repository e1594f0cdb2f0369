package io.tidelog.broker.fetch;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.LostRangeTracker;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.security.DataRequestAuthorizer;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.LostRange;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a Fetch response says about a partition, and starts the ownership checks that it
 * needs. Reused by one connection; confined to its network loop.
 */
final class FetchEvaluator {
  private final PartitionDirectory directory;
  private final Connection connection;
  private final DataRequestAuthorizer guard;
  private final FetchRequest request;

  FetchEvaluator(
      PartitionDirectory directory,
      Connection connection,
      DataRequestAuthorizer guard,
      FetchRequest request) {
    this.guard = guard;
    this.directory = directory;
    this.connection = connection;
    this.request = request;
  }

  /** Sets the entry's error and offsets, and returns whether it has records to read. */
  boolean evaluateEntry(FetchEntry entry) {
    entry.recordBytes = 0;
    entry.error = Errors.NONE;
    entry.needsEvaluation = true;
    if (!guard.isTopicAllowed(entry.topic)) {
      setError(entry, Errors.TOPIC_AUTHORIZATION_FAILED);
      return false;
    }
    ReadablePartition partition = entry.partition;
    if (partition == null || partition.getStatus() == ReadablePartition.Status.CLOSED) {
      partition =
          entry.partitionId < 0
              ? null
              : directory.getLog().findReadablePartition(entry.partitionId);
      entry.setPartition(partition);
      if (partition == null) {
        setError(entry, getAbsenceError(entry));
        return false;
      }
    }
    if (request.mayBeFenced) {
      setError(entry, Errors.NOT_LEADER_OR_FOLLOWER);
      return false;
    }
    // The check is read first, so that the offsets and the status are not older than its result.
    boolean ownershipConfirmed = entry.ownershipCheck != null && entry.ownershipCheck.getNow(false);
    entry.logStartOffset = partition.getLogStartOffset();
    entry.lastStableOffset = partition.getLastStableOffset();
    entry.highWatermark = partition.getHighWatermark();
    if (partition.getStatus() != ReadablePartition.Status.ACTIVE) {
      long deadlineNs = directory.getPauseDeadlineNs(partition);
      if (connection.getTimeNs() - deadlineNs >= 0) {
        setError(entry, Errors.NOT_LEADER_OR_FOLLOWER);
      } else {
        connection.wakeUpAt(deadlineNs);
      }
      return false;
    }
    Errors epochError = PartitionDirectory.checkLeaderEpoch(partition, entry.expectedLeaderEpoch);
    if (epochError != Errors.NONE) {
      setError(entry, epochError);
      return false;
    }
    // KafkaJS does not advance past empty batches, and so would never reach a range behind them.
    long position =
        entry.reachedLostRange
                && request.hasTrait(
                    ClientTrait.ADVANCES_ONLY_BY_RECORDS, connection.getClient(), entry)
            ? entry.firstLostOffset
            : Math.max(entry.fetchOffset, entry.withheldEndOffset);
    LostRange lostRange = findNextLostRange(entry, position, partition.getLostRanges());
    entry.firstLostOffset = lostRange == null ? Long.MAX_VALUE : lostRange.startOffset();
    entry.reachedLostRange &= lostRange != null && lostRange.containsOffset(position);
    if (entry.fetchOffset < entry.logStartOffset
        || entry.fetchOffset > entry.highWatermark
        || position >= entry.firstLostOffset) {
      if (ownershipConfirmed) {
        if (lostRange != null && lostRange.containsOffset(position)) {
          connection.getClient().getLostRanges().recordError(entry.partitionId, lostRange);
        }
        setError(entry, Errors.OFFSET_OUT_OF_RANGE);
      } else {
        startOwnershipCheck(entry);
      }
      return false;
    }
    if (request.version >= FetchRequest.FIRST_HINT_VERSION
        && connection.getClient().consumeRefreshRequest()) {
      setError(entry, Errors.NOT_LEADER_OR_FOLLOWER);
      return false;
    }
    // An earlier request, with another isolation level, may have started the read.
    if (entry.coldRead != null
        && (entry.coldRead.getLimitOffset() > entry.getEndOffset(request)
            || (request.readCommitted && !entry.coldRead.isStable()))) {
      entry.discardColdRead();
    }
    if (entry.coldRead != null && entry.coldRead.hasFailedPermanently()) {
      entry.discardColdRead();
      setError(entry, Errors.KAFKA_STORAGE_ERROR);
      return false;
    }
    entry.needsEvaluation =
        Math.max(entry.fetchOffset, entry.withheldEndOffset) < entry.getEndOffset(request);
    return entry.needsEvaluation;
  }

  /**
   * A former owner has a stale end offset, and its OFFSET_OUT_OF_RANGE would reset the consumer.
   */
  private void startOwnershipCheck(FetchEntry entry) {
    if (entry.ownershipCheck == null) {
      entry.ownershipCheck = directory.getLog().confirmOwnership();
      var _ = entry.ownershipCheck.thenRun(connection::wakeUp);
    } else if (!entry.ownershipCheck.getNow(true)) {
      // Without a WAL the check fails at once, so repeating it here would be a busy loop.
      entry.ownershipCheck = null;
      setError(entry, Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private Errors getAbsenceError(FetchEntry entry) {
    ClusterView view = directory.getLog().getView();
    if (entry.partitionId >= 0 && view.findPartition(entry.partitionId) != null) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    // The topic may be created again under the same name, with other partition ids.
    entry.session.invalidateEpoch();
    return entry.topic.getUnknownPartitionError(view, request.version);
  }

  /** Returns the first range that ends after {@code position} and that the client may not read. */
  private @Nullable LostRange findNextLostRange(
      FetchEntry entry, long position, List<LostRange> ranges) {
    if (ranges.isEmpty()) {
      return null;
    }
    ClientState client = connection.getClient();
    LostRangeTracker tracker = client.getLostRanges();
    // Other libraries may reset to the timestamp of their last record.
    boolean resetsToLogStart = client.hasTrait(ClientTrait.RESETS_TO_LOG_START);
    tracker.recordFetch(
        entry.partitionId,
        position,
        LostRange.skipLostOffsets(ranges, entry.logStartOffset),
        resetsToLogStart);
    return ranges.stream()
        .filter(
            range -> range.endOffset() > position && !tracker.isReadable(entry.partitionId, range))
        .min(Comparator.comparingLong(LostRange::startOffset))
        .orElse(null);
  }

  private static void setError(FetchEntry entry, Errors error) {
    entry.error = error;
    entry.highWatermark = -1;
    entry.lastStableOffset = -1;
    entry.logStartOffset = -1;
  }
}
