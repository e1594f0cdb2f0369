package io.tidelog.broker.fetch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The tail consumers of one loop that wait for a later cycle. A few consumers share one cycle, so
 * that only the first reads the new batches from memory. Many are spread over five cycles. Not
 * thread-safe.
 */
final class DelayedTurns<T> {
  private static final int CYCLES_PER_RESPONSE = 3;
  private static final int CYCLES_PER_RESPONSE_OF_MANY = 5;

  /** With more waiting consumers, their responses cost more than the records in them. */
  private static final int MANY_CONSUMERS_COUNT = 64;

  private final List<List<T>> turnsByCycle =
      Stream.<List<T>>generate(ArrayList::new).limit(CYCLES_PER_RESPONSE_OF_MANY).toList();
  private int turnCount;
  private long cycleNumber;

  boolean isEmpty() {
    return turnCount == 0;
  }

  /** Returns the cycles between two responses, if {@code dueCount} other consumers are waiting. */
  int getPeriod(int dueCount) {
    return turnCount + dueCount > MANY_CONSUMERS_COUNT
        ? CYCLES_PER_RESPONSE_OF_MANY
        : CYCLES_PER_RESPONSE;
  }

  /**
   * Delays {@code turn} to its next cycle, but by at most {@code maxCycleCount}, which is positive.
   *
   * @param period a result of {@link #getPeriod}
   * @param phase selects the cycle if there are many consumers
   */
  void addTurn(T turn, int period, int phase, long maxCycleCount) {
    long cycleCount =
        1L + Math.floorMod((period == CYCLES_PER_RESPONSE ? 0 : phase) - cycleNumber - 1, period);
    getTurns(cycleNumber + Math.min(cycleCount, maxCycleCount)).add(turn);
    turnCount++;
  }

  /** Returns whether the next cycle is the one that a few consumers share. */
  boolean isSharedCycleNext() {
    return (cycleNumber + 1) % CYCLES_PER_RESPONSE == 0;
  }

  /** Moves the next cycle's turns to {@code dueTurns}, and returns whether it has any. */
  boolean advanceCycle(Collection<T> dueTurns) {
    List<T> turns = getTurns(++cycleNumber);
    boolean added = dueTurns.addAll(turns);
    turnCount -= turns.size();
    turns.clear();
    return added;
  }

  private List<T> getTurns(long number) {
    return turnsByCycle.get(Math.floorMod(number, turnsByCycle.size()));
  }
}
