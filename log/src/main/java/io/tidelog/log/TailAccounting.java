package io.tidelog.log;

import io.tidelog.log.state.ProducerBudget;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The sums over one WAL's tails, and the time of their producers. It measures only the tails that
 * have called {@link WalTail#markChanged}, and visits a bounded share of the others each second. An
 * idle tail's time therefore lags by up to {@link #MAX_SWEEP_SECONDS}, which only delays expiry.
 * Confined to the log's thread.
 */
final class TailAccounting {
  static final int MIN_SWEEP_TAIL_COUNT = 256;
  static final int MAX_SWEEP_SECONDS = 64;

  private final Consumer<WalTail> changeListener = this::recordChange;
  private final TailUsage totals = new TailUsage();
  private final List<WalTail> changedTails = new ArrayList<>();

  /** Every tail, in the order in which {@link #advanceSecond} visits the idle ones. */
  private final SequencedSet<WalTail> sweepOrder = new LinkedHashSet<>();

  /** The tails that have changed since {@link #advanceSecond}. */
  private final SequencedSet<WalTail> recentTails = new LinkedHashSet<>();

  private final SequencedSet<WalTail> unuploadedTails = new LinkedHashSet<>();
  private final TreeMap<Long, Integer> tailCountsByFirstSegment = new TreeMap<>();
  private final TreeMap<Long, Integer> tailCountsByLastSegment = new TreeMap<>();
  private int timeSeconds;

  void addTail(WalTail tail) {
    sweepOrder.add(tail);
    tail.countedSeconds = timeSeconds;
    tail.setChangeListener(changeListener);
    tail.markChanged();
  }

  /** {@code tail} must be RELEASED. */
  void removeTail(WalTail tail) {
    sweepOrder.remove(tail);
    recentTails.remove(tail);
    unuploadedTails.remove(tail);
    totals.addUsage(tail.usage, -1);
    moveCount(tailCountsByFirstSegment, tail.usage.firstSegmentNumber, TailUsage.NO_SEGMENT);
    moveCount(tailCountsByLastSegment, tail.usage.lastSegmentNumber, TailUsage.NO_SEGMENT);
    if (sweepOrder.isEmpty()) {
      changedTails.clear();
    }
  }

  /** Returns the current sums. The result changes with the next call. */
  TailUsage getTotals() {
    measureChangedTails();
    return totals;
  }

  UnuploadedSegments getUnuploadedSegments() {
    measureChangedTails();
    return unuploadedTails.isEmpty()
        ? UnuploadedSegments.NONE
        : new UnuploadedSegments(
            tailCountsByFirstSegment.firstKey(), tailCountsByLastSegment.lastKey());
  }

  /** Returns the tails with unuploaded batches in a segment below {@code endSegmentNumber}. */
  List<WalTail> listUnuploadedTails(long endSegmentNumber) {
    measureChangedTails();
    return unuploadedTails.stream()
        .filter(tail -> tail.usage.firstSegmentNumber < endSegmentNumber)
        .toList();
  }

  /** Counts one second, and applies {@code budget}. Returns whether producers were evicted. */
  boolean advanceSecond(ProducerBudget budget) {
    int sweepCount =
        budget.needsAllPartitions(getTotals().getProducerUsage())
            ? sweepOrder.size()
            : Math.max(
                Math.min(MIN_SWEEP_TAIL_COUNT, sweepOrder.size()),
                Math.ceilDiv(sweepOrder.size(), MAX_SWEEP_SECONDS));
    for (int index = 0; index < sweepCount; index++) {
      recentTails.add(sweepOrder.getFirst());
      sweepOrder.addLast(sweepOrder.getFirst());
    }
    List<WalTail> visited = List.copyOf(recentTails);
    recentTails.clear();
    var otherUsage = new TailUsage();
    otherUsage.addUsage(totals, 1);
    for (WalTail tail : visited) {
      otherUsage.addUsage(tail.usage, -1);
      synchronizeTime(tail);
      tail.countedSeconds++;
    }
    timeSeconds++;
    boolean evicted =
        budget.advanceSecond(
            visited.stream().map(tail -> tail.state).toList(), otherUsage.getProducerUsage());
    visited.forEach(this::measureTail);
    return evicted;
  }

  private void recordChange(WalTail tail) {
    synchronizeTime(tail);
    changedTails.add(tail);
  }

  private void synchronizeTime(WalTail tail) {
    if (tail.countedSeconds != timeSeconds) {
      tail.state.replayTime(tail.state.getTimeSeconds() + timeSeconds - tail.countedSeconds);
      tail.countedSeconds = timeSeconds;
    }
  }

  private void measureChangedTails() {
    int keptCount = 0;
    for (WalTail tail : changedTails) {
      if (tail.getPhase() == WalTail.Phase.RELEASED) {
        continue;
      }
      measureTail(tail);
      recentTails.add(tail);
      // The confirmation or the truncation of a batch changes the state again.
      if (tail.state.getHighWatermark() < tail.state.getEndOffset()) {
        changedTails.set(keptCount++, tail);
      } else {
        tail.clearChanged();
      }
    }
    changedTails.subList(keptCount, changedTails.size()).clear();
  }

  private void measureTail(WalTail tail) {
    TailUsage usage = tail.usage;
    long firstSegmentNumber = usage.firstSegmentNumber;
    long lastSegmentNumber = usage.lastSegmentNumber;
    totals.addUsage(usage, -1);
    usage.measureTail(tail);
    totals.addUsage(usage, 1);
    moveCount(tailCountsByFirstSegment, firstSegmentNumber, usage.firstSegmentNumber);
    moveCount(tailCountsByLastSegment, lastSegmentNumber, usage.lastSegmentNumber);
    if (usage.firstSegmentNumber == firstSegmentNumber) {
      return;
    }
    if (usage.firstSegmentNumber == TailUsage.NO_SEGMENT) {
      unuploadedTails.remove(tail);
    } else {
      unuploadedTails.add(tail);
    }
  }

  private static void moveCount(Map<Long, Integer> counts, long oldNumber, long newNumber) {
    if (oldNumber != newNumber && oldNumber != TailUsage.NO_SEGMENT) {
      counts.computeIfPresent(oldNumber, (_, count) -> count == 1 ? null : count - 1);
    }
    if (oldNumber != newNumber && newNumber != TailUsage.NO_SEGMENT) {
      counts.merge(newNumber, 1, Integer::sum);
    }
  }
}
