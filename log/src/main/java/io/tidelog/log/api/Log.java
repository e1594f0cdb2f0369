package io.tidelog.log.api;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that this broker owns.
 *
 * <p>One thread, that of {@link #getScheduler}, owns all state, and any exception on it halts the
 * process. Other threads submit tasks to it, and read what it has published through {@link
 * ReadablePartition} and {@link HotReader}. Methods must be called on the log's thread unless they
 * are marked as thread-safe. Listeners run, and futures complete, on that thread, so they must not
 * block.
 *
 * <p>A <em>commit sequence</em> numbers a group commit. Sequences never decrease and resolve in
 * order. No append, duplicate, sequence error, out-of-range error or end offset may be reported to
 * a client before its commit is confirmed.
 */
public interface Log extends ReadableLog {
  /** The state of a commit. */
  enum CommitStatus {
    PENDING,
    CONFIRMED,
    /** The WAL was retired or fenced first. An append with this commit may or may not survive. */
    FAILED
  }

  /** Receives events on the log's thread, never from within a call to this interface. */
  interface Listener {
    /** Commits have resolved, and their high watermarks are published. */
    default void onCommitsResolved() {}

    /** These partitions appeared, or changed their status or their logStartOffset. */
    default void onPartitionsChanged(List<? extends LeaderPartition> partitions) {}

    /**
     * {@code view} will be the next one. Unlike the other events, this runs on the thread that
     * receives updates, and never at the same time as {@link #onViewChanged}.
     */
    default void prepareView(ClusterView view) {}

    /** {@link #getView} changed. Follows the partition changes that the view caused. */
    default void onViewChanged(ClusterView view) {}

    /** An append that returned WAL_FULL may now succeed. */
    default void onCapacityAvailable() {}

    /**
     * This broker lost its WAL to another holder, or its registration, and must close all client
     * connections.
     */
    default void onFenced() {}
  }

  /** Thread-safe. */
  Scheduler getScheduler();

  /**
   * Awaits a new commit. If it is confirmed, a partition that was ACTIVE before this call and is
   * ACTIVE afterwards had no other owner before this call. Thread-safe.
   */
  CompletableFuture<Boolean> confirmOwnership();

  @Override
  default CompletableFuture<Boolean> confirmOffsets(ReadablePartition partition) {
    return confirmOwnership();
  }

  /** Returns the view on which the log has acted. Thread-safe. */
  ClusterView getView();

  /** Returns the size of the largest batch that every written WAL can store. Thread-safe. */
  int getMaxBatchSizeBytes();

  /** Returns the total size of keyed records for which the WAL has room. Thread-safe. */
  long getMaxKeyedSizeBytes();

  /** Returns the state of the WAL that this broker writes, as of the last second. Thread-safe. */
  StateUsage getStateUsage();

  /** Records for the metrics that a limit on state has refused a client. Thread-safe. */
  void recordStateRefusal();

  /** Returns the partition if its status is ACTIVE or PAUSED. */
  @Nullable LeaderPartition findPartition(long partitionId);

  /**
   * As {@link #findPartition}, but also for a deleted topic, whose transactions must end in case it
   * is restored.
   */
  default @Nullable LeaderPartition findMarkerTarget(long partitionId) {
    return findPartition(partitionId);
  }

  /**
   * Loads what the commands below {@code endIndex} need into the CPU's cache, so that their cache
   * misses overlap. None of them may be appended yet.
   */
  void prefetchPartitions(AppendCommands commands, int endIndex);

  /**
   * Appends the commands from {@code startIndex} while they are regular, continue their producer's
   * sequence on an ACTIVE partition, and fit. Allocates nothing. Returns the index at which it
   * stopped; {@link LeaderPartition#appendBatch} decides that batch.
   *
   * @param requestIndex the index in {@code source} to which the commands' positions are relative
   */
  int appendBatches(
      AppendCommands commands, int startIndex, int endIndex, ByteBuf source, int requestIndex);

  /**
   * Returns a commit that covers every earlier append and whose confirmation proves that each
   * partition that is ACTIVE now had no other owner now. Read the answer first, then call this, and
   * send the answer once the commit is confirmed. Costs no extra write under load.
   */
  long requestCommit();

  /** Returns whether the WAL would accept a producer's batch, which cannot use its reserve. */
  boolean hasProducerCapacity();

  /** Returns whether the WAL has so much room that a backlog from elsewhere may use some. */
  boolean hasBackfillCapacity();

  CommitStatus getCommitStatus(long commitSequence);

  /**
   * Returns when a commit was submitted to the WAL, or {@code defaultNs} if it is still open or no
   * longer recent. For metrics only: while two WALs are written, the time may be the other's.
   */
  long getSubmissionTimeNs(long commitSequence, long defaultNs);

  /** Completes with whether {@code commitSequence} was confirmed. For paths that may allocate. */
  CompletableFuture<Boolean> awaitCommit(long commitSequence);
}
