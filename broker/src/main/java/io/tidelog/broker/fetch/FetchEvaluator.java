package io.tidelog.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.ServedPartition;
import io.tidelog.broker.security.TrafficGuard;
import io.tidelog.history.api.ReadResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.ClusterView;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/**
 * Decides what a Fetch response says about a partition, and starts the ownership checks and cold
 * reads that it needs. Reused by one connection; runs under the log's lock.
 */
final class FetchEvaluator {
  private final PartitionDirectory directory;
  private final Connection connection;
  private final TrafficGuard guard;
  private final FetchRequest request;

  FetchEvaluator(
      PartitionDirectory directory,
      Connection connection,
      TrafficGuard guard,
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
    ServedPartition partition = entry.partition;
    if (partition == null || partition.getLeader().getStatus() == LeaderPartition.Status.CLOSED) {
      partition = entry.partitionId < 0 ? null : directory.findPartition(entry.partitionId);
      entry.setPartition(partition);
      if (partition == null) {
        setError(entry, getAbsenceError(entry));
        return false;
      }
    }
    LeaderPartition leader = partition.getLeader();
    entry.highWatermark = leader.getHighWatermark();
    entry.lastStableOffset = leader.getLastStableOffset();
    entry.logStartOffset = leader.getLogStartOffset();
    if (leader.getStatus() == LeaderPartition.Status.PAUSED) {
      long remainingPauseNs = directory.getRemainingPauseNs(partition);
      if (remainingPauseNs <= 0) {
        setError(entry, Errors.NOT_LEADER_OR_FOLLOWER);
        return false;
      }
      connection.wakeUpAt(System.nanoTime() + remainingPauseNs);
      return false;
    }
    Errors epochError = partition.checkLeaderEpoch(entry.expectedLeaderEpoch);
    if (epochError != Errors.NONE) {
      setError(entry, epochError);
      return false;
    }
    if (entry.fetchOffset < entry.logStartOffset || entry.fetchOffset > entry.highWatermark) {
      if (isOwnershipConfirmed(entry)) {
        setError(entry, Errors.OFFSET_OUT_OF_RANGE);
      }
      return false;
    }
    if (request.version >= FetchRequest.FIRST_HINT_VERSION
        && connection.getClient().takeRefreshNotice()) {
      setError(entry, Errors.NOT_LEADER_OR_FOLLOWER);
      return false;
    }
    entry.needsEvaluation = entry.fetchOffset < getEndOffset(entry);
    return entry.needsEvaluation;
  }

  long getEndOffset(FetchEntry entry) {
    return request.readCommitted ? entry.lastStableOffset : entry.highWatermark;
  }

  /** Starts a read unless one is running, one has just failed, or memory is short. */
  void startColdRead(FetchEntry entry) {
    ColdRead previous = entry.coldRead;
    if (previous != null) {
      if (!previous.hasFailed()) {
        return;
      }
      if (previous.getRetryTimeNs() - System.nanoTime() > 0) {
        connection.wakeUpAt(previous.getRetryTimeNs());
        return;
      }
      entry.discardColdRead();
    }
    MemoryBudget memory = connection.getResources().responseMemory();
    long coldBytes = entry.session.coldBytes;
    // One read is always allowed. Enough for two responses may run, so that reading overlaps
    // sending.
    if (coldBytes == 0 || (coldBytes < 2L * request.maxBytes && !memory.isExhausted())) {
      int maxBytes = Math.max(1, Math.min(entry.maxBytes, request.maxBytes));
      CompletableFuture<ReadResult> read =
          requireNonNull(entry.partition)
              .getLeader()
              .readCold(entry.fetchOffset, getEndOffset(entry), maxBytes);
      entry.coldRead = new ColdRead(entry, memory, directory.getLog().getLock(), read, maxBytes);
      if (read.isDone()) {
        connection.wakeUp();
      }
    }
  }

  /**
   * A former owner has a stale end offset, and its OFFSET_OUT_OF_RANGE would reset the consumer.
   */
  private boolean isOwnershipConfirmed(FetchEntry entry) {
    CompletableFuture<Boolean> check = entry.ownershipCheck;
    if (check == null || !check.getNow(true)) {
      Log log = directory.getLog();
      check = log.awaitTicket(log.requestTicket());
      entry.ownershipCheck = check;
      if (!check.isDone()) {
        var _ = check.thenRun(entry.session::signalChange);
      }
    }
    return check.getNow(false);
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

  private static void setError(FetchEntry entry, Errors error) {
    entry.error = error;
    entry.highWatermark = -1;
    entry.lastStableOffset = -1;
    entry.logStartOffset = -1;
  }
}
