package io.tidelog.log;

import io.tidelog.log.api.Log;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Numbers and resolves the commits of {@link Log}, across the WALs that a broker writes. They
 * resolve in the order of their numbers, also while a WAL and its successor are both written.
 * Confined to the log's thread.
 */
final class CommitTracker {
  private record Waiter(long commitSequence, Consumer<Boolean> onResolved) {}

  /**
   * The commit {@code walSequence} of one WAL. With {@code requiresPrevious}, it also fails if the
   * commit before it does.
   */
  private record Commit(WalCommits wal, long walSequence, boolean requiresPrevious) {}

  static final long FAILED_COMMIT_SEQUENCE = 0;

  /** The unresolved commits, from resolvedCommitSequence + 1. */
  private final ArrayDeque<Commit> pendingCommits = new ArrayDeque<>();

  /** The last commit of each failed range, by its first. */
  private final TreeMap<Long, Long> failedRanges =
      new TreeMap<>(Map.of(FAILED_COMMIT_SEQUENCE, FAILED_COMMIT_SEQUENCE));

  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::commitSequence));
  private long resolvedCommitSequence;
  private long lastFailedCommitSequence;

  private long lastCommitSequence;

  /** A ring, indexed by commit sequence, that ends at submittedCommitSequence. */
  private final long[] submissionTimesNs = new long[256];

  private long submittedCommitSequence;

  /** Maps the commit sequences of one WAL, which start at 1, to those of the log. */
  final class WalCommits {
    private long confirmedWalSequence;
    private boolean failed;
    private long mappedWalSequence;
    private long mappedCommitSequence;

    /**
     * Returns the log's sequence for the WAL's open commit. It is at least every earlier result.
     */
    long mapCommit(long walSequence) {
      if (walSequence != mappedWalSequence || mappedCommitSequence != lastCommitSequence) {
        pendingCommits.add(new Commit(this, walSequence, false));
        mappedWalSequence = walSequence;
        mappedCommitSequence = ++lastCommitSequence;
      }
      return mappedCommitSequence;
    }

    /**
     * Like {@link #mapCommit}, but the result is confirmed only if the log's latest commit is too.
     */
    long mapJointCommit(long walSequence) {
      pendingCommits.add(new Commit(this, walSequence, true));
      return ++lastCommitSequence;
    }

    /** Notes that the WAL has submitted its open commit. */
    void recordSubmission(long nowNs) {
      while (submittedCommitSequence < lastCommitSequence) {
        submissionTimesNs[Math.floorMod(++submittedCommitSequence, submissionTimesNs.length)] =
            nowNs;
      }
    }

    void confirmCommits(long lastWalSequence) {
      confirmedWalSequence = lastWalSequence;
      resolveCommits();
    }

    /** Fails all commits of this WAL that are not confirmed. */
    void failCommits() {
      failed = true;
      resolveCommits();
    }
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

  /** See {@link Log#getSubmissionTimeNs}. */
  long getSubmissionTimeNs(long commitSequence, long defaultNs) {
    long laterCommitCount = submittedCommitSequence - commitSequence;
    return laterCommitCount >= 0 && laterCommitCount < submissionTimesNs.length
        ? submissionTimesNs[Math.floorMod(commitSequence, submissionTimesNs.length)]
        : defaultNs;
  }

  /** Passes whether the commit was confirmed, at once if it is resolved. */
  void awaitCommit(long commitSequence, Consumer<Boolean> onResolved) {
    if (commitSequence > resolvedCommitSequence) {
      waiters.add(new Waiter(commitSequence, onResolved));
    } else {
      onResolved.accept(getStatus(commitSequence) == Log.CommitStatus.CONFIRMED);
    }
  }

  void awaitLastCommit(Consumer<Boolean> onResolved) {
    awaitCommit(lastCommitSequence, onResolved);
  }

  private void resolveCommits() {
    while (!pendingCommits.isEmpty()) {
      Commit commit = pendingCommits.getFirst();
      boolean confirmed = commit.walSequence() <= commit.wal().confirmedWalSequence;
      if (!confirmed && !commit.wal().failed) {
        return;
      }
      pendingCommits.removeFirst();
      boolean previousFailed = lastFailedCommitSequence == resolvedCommitSequence;
      resolvedCommitSequence++;
      if (!confirmed || (commit.requiresPrevious() && previousFailed)) {
        failedRanges.put(
            previousFailed ? failedRanges.lastKey() : resolvedCommitSequence,
            resolvedCommitSequence);
        lastFailedCommitSequence = resolvedCommitSequence;
      }
    }
  }

  void notifyWaiters() {
    while (!waiters.isEmpty() && waiters.element().commitSequence() <= resolvedCommitSequence) {
      Waiter waiter = waiters.remove();
      waiter.onResolved().accept(getStatus(waiter.commitSequence()) == Log.CommitStatus.CONFIRMED);
    }
  }
}
