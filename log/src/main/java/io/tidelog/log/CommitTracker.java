package io.tidelog.log;

import io.tidelog.log.api.Log;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Numbers and resolves the commits of {@link Log}, across the WALs that a broker writes in turn.
 * Confined to the log's thread.
 */
final class CommitTracker {
  private record Waiter(long commitSequence, Consumer<Boolean> onResolved) {}

  /** The last commit of each failed range, by its first. There is one range per WAL. */
  private final TreeMap<Long, Long> failedRanges = new TreeMap<>(Map.of(0L, 0L));

  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::commitSequence));
  private long resolvedCommitSequence;
  private long lastFailedCommitSequence;

  /** Returns the highest resolved commit. While no WAL is written, it is a failed one. */
  long getResolvedCommitSequence() {
    return resolvedCommitSequence;
  }

  Log.CommitStatus getStatus(long commitSequence) {
    if (commitSequence > resolvedCommitSequence) {
      return Log.CommitStatus.PENDING;
    }
    Map.Entry<Long, Long> range =
        commitSequence > lastFailedCommitSequence ? null : failedRanges.floorEntry(commitSequence);
    return range != null && commitSequence <= range.getValue()
        ? Log.CommitStatus.FAILED
        : Log.CommitStatus.CONFIRMED;
  }

  /** Passes whether the commit was confirmed, at once if it is resolved. */
  void awaitCommit(long commitSequence, Consumer<Boolean> onResolved) {
    if (commitSequence > resolvedCommitSequence) {
      waiters.add(new Waiter(commitSequence, onResolved));
    } else {
      onResolved.accept(getStatus(commitSequence) == Log.CommitStatus.CONFIRMED);
    }
  }

  void confirmCommits(long lastCommitSequence) {
    resolvedCommitSequence = lastCommitSequence;
  }

  void failCommits(long lastCommitSequence) {
    failedRanges.put(resolvedCommitSequence + 1, lastCommitSequence);
    resolvedCommitSequence = lastCommitSequence;
    lastFailedCommitSequence = lastCommitSequence;
  }

  void notifyWaiters() {
    while (!waiters.isEmpty() && waiters.element().commitSequence() <= resolvedCommitSequence) {
      Waiter waiter = waiters.remove();
      waiter.onResolved().accept(getStatus(waiter.commitSequence()) == Log.CommitStatus.CONFIRMED);
    }
  }
}
