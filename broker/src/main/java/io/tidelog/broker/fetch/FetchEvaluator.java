package io.tidelog.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.LostRangeTracker;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.security.DataRequestAuthorizer;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.LostRange;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a Fetch response says about a partition, and starts the ownership checks and cold
 * reads that it needs. Reused by one connection; confined to its network loop.
 */
final class FetchEvaluator {
  private static final long MEMORY_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);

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
    LostRange lostRange = findNextLostRange(entry, partition.getLostRanges());
    entry.firstLostOffset = lostRange == null ? Long.MAX_VALUE : lostRange.startOffset();
    if (entry.fetchOffset < entry.logStartOffset
        || entry.fetchOffset > entry.highWatermark
        || entry.fetchOffset >= entry.firstLostOffset) {
      if (ownershipConfirmed) {
        if (lostRange != null && lostRange.containsOffset(entry.fetchOffset)) {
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
    if (entry.coldRead != null && entry.coldRead.getLimitOffset() > getEndOffset(entry)) {
      entry.discardColdRead();
    }
    if (entry.coldRead != null && entry.coldRead.hasFailedPermanently()) {
      entry.discardColdRead();
      setError(entry, Errors.KAFKA_STORAGE_ERROR);
      return false;
    }
    entry.needsEvaluation = entry.fetchOffset < getEndOffset(entry);
    return entry.needsEvaluation;
  }

  long getEndOffset(FetchEntry entry) {
    return Math.min(
        entry.firstLostOffset,
        request.readCommitted ? entry.lastStableOffset : entry.highWatermark);
  }

  /** Starts a read unless one is running, one has just failed, or memory is short. */
  void startColdRead(FetchEntry entry) {
    ColdRead previous = entry.coldRead;
    if (previous != null) {
      if (!previous.hasFailed()) {
        return;
      }
      if (previous.getRetryTimeNs() - connection.getTimeNs() > 0) {
        connection.wakeUpAt(previous.getRetryTimeNs());
        return;
      }
      entry.discardColdRead();
    }
    // Enough for two responses may run, so that reading overlaps sending.
    if (entry.session.coldBytes >= Math.max(1, 2L * request.maxBytes)) {
      return;
    }
    // The second half of the memory is for each session's first read.
    MemoryBudget memory = connection.getResources().coldReadMemory();
    if (memory.getUsedBytes() >= memory.getLimitBytes() / (entry.session.coldBytes == 0 ? 1 : 2)) {
      connection.wakeUpAt(connection.getTimeNs() + MEMORY_RETRY_NS);
      return;
    }
    int maxBytes = Math.max(1, Math.min(entry.maxBytes, request.maxBytes));
    ReadablePartition partition = requireNonNull(entry.partition);
    long endOffset = getEndOffset(entry);
    entry.coldRead =
        new ColdRead(
            entry.session,
            connection,
            EmptyBatchSkipper.readRecords(
                entry.fetchOffset,
                endOffset,
                offset -> partition.readCold(offset, endOffset, maxBytes)),
            endOffset,
            maxBytes,
            Math.max(maxBytes, entry.topic.getConfig().maxMessageSize()));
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

  /** Returns the first range that ends after the fetch offset and that the client may not read. */
  private @Nullable LostRange findNextLostRange(FetchEntry entry, List<LostRange> ranges) {
    if (ranges.isEmpty()) {
      return null;
    }
    ClientState client = connection.getClient();
    LostRangeTracker tracker = client.getLostRanges();
    // Other libraries may reset to the timestamp of their last record.
    boolean resetsToLogStart = client.isJavaClient() || client.isLibrdkafkaClient();
    tracker.recordFetch(
        entry.partitionId,
        entry.fetchOffset,
        LostRange.skipLostOffsets(ranges, entry.logStartOffset),
        resetsToLogStart);
    return ranges.stream()
        .filter(
            range ->
                range.endOffset() > entry.fetchOffset
                    && !tracker.isReadable(entry.partitionId, range))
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
