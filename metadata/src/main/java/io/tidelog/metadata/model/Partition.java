package io.tidelog.metadata.model;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ownership of a partition. Every broker gets current values of {@code leaderEpoch} and {@code
 * walEpoch}. The other components are current only on a broker that holds the owning WAL, the
 * attempt's target WAL or the WAL of a tail. Any other broker sees no attempt and no tails.
 *
 * @param leaderEpoch the topic's firstLeaderEpoch at creation, when the partition starts empty in
 *     its WAL without a handoff
 * @param walEpoch the WAL that owns the partition
 * @param tails in offset order; the last one is open. All other offsets from logStartOffset are in
 *     objects
 * @param hiddenOffsetCount how many offsets below logStartOffset are kept for a restoration
 */
public record Partition(
    long partitionId,
    int leaderEpoch,
    long walEpoch,
    @Nullable Attempt attempt,
    long logStartOffset,
    List<Tail> tails,
    List<LostRange> lostRanges,
    long hiddenOffsetCount) {
  /** Creates a partition that has lost no offsets. */
  public Partition(
      long partitionId,
      int leaderEpoch,
      long walEpoch,
      @Nullable Attempt attempt,
      long logStartOffset,
      List<Tail> tails) {
    this(partitionId, leaderEpoch, walEpoch, attempt, logStartOffset, tails, List.of(), 0);
  }

  /**
   * Returns the offset below which records are deleted for good. Unlike logStartOffset, it only
   * rises.
   */
  public long getRetainedStartOffset() {
    return logStartOffset - hiddenOffsetCount;
  }

  /**
   * Returns whether the aborted transactions that overlap {@code offset} are unknown until a tail
   * is uploaded, because the state that listed them was lost.
   */
  public boolean lacksAbortedTransactions(long offset) {
    return lostRanges.stream()
        .filter(LostRange::isLocal)
        .anyMatch(range -> Math.max(offset, tails.getFirst().startOffset()) < range.startOffset());
  }

  /**
   * Returns the end of a tail of a lost WAL. That of an open tail is its recorded range's, because
   * a recoverer's upload raises its start. The range is removed once the retained start passes it.
   *
   * @param mayBeUnrecorded whether the WAL may have been lost before ranges were recorded
   */
  public long getLostEndOffset(Tail tail, boolean mayBeUnrecorded) {
    if (tail.endOffset() != Tail.OPEN_END) {
      return tail.endOffset();
    }
    return lostRanges.stream()
        .filter(range -> range.leaderEpoch() == tail.leaderEpoch())
        .mapToLong(range -> Math.max(range.endOffset(), tail.startOffset()))
        .max()
        .orElse(mayBeUnrecorded ? LostRange.of(tail).endOffset() : tail.startOffset());
  }

  /**
   * Returns whether the owner, the attempt's target or the WAL of a tail is in {@code walEpochs}.
   */
  public boolean involvesAny(Set<Long> walEpochs) {
    for (Tail tail : tails) {
      if (walEpochs.contains(tail.walEpoch())) {
        return true;
      }
    }
    return attempt != null && walEpochs.contains(attempt.targetWalEpoch());
  }

  /** Returns what a broker without a role in this partition receives. */
  public Partition toRoute() {
    return new Partition(partitionId, leaderEpoch, walEpoch, null, logStartOffset, List.of());
  }

  /** Returns the tail of {@code tailLeaderEpoch}, or null if there is none. */
  public @Nullable Tail findTail(int tailLeaderEpoch) {
    for (Tail tail : tails) {
      if (tail.leaderEpoch() == tailLeaderEpoch) {
        return tail;
      }
    }
    return null;
  }
}
