package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnQueueTest {
  private static final int SESSION_COUNT = 900;

  private TurnQueue turns = createQueue(5);
  private final long[] responseTimesNs = new long[SESSION_COUNT];
  private long nowNs;

  @Test
  void answersAFewConsumersTogetherInEveryFourthCycle() {
    assertEquals(
        List.of(0, 0, 0, 12, 0, 0, 0, 12), countResponsesByCycle(12, 1, 308).subList(300, 308));
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "2, 4", "5, 4", "6, 3", "7, 3", "10, 2", "100, 1"})
  void delaysBatchesForFewerCyclesIfTheyAreLonger(int maxCycleMs, int expectedCycleCount) {
    turns = createQueue(maxCycleMs);
    assertEquals(12 * 60 / expectedCycleCount, sumLast(countResponsesByCycle(12, 1, 120), 60));

    var _ = countResponsesByCycle(900, 1, 60);
    assertEquals(expectedCycleCount, turns.getChangeDelayCycles(true));
  }

  @Test
  void answersManyBusyConsumersInEveryFifthCycle() {
    assertEquals(10 * 900, sumLast(countResponsesByCycle(900, 1, 150), 50));
  }

  @Test
  void sendsTwoBatchesThatAreFourCyclesApartInOneResponse() {
    assertEquals(10 * 900, sumLast(countResponsesByCycle(900, 4, 180), 80));
  }

  @Test
  void stopsHoldingOnceFewConsumersRemain() {
    var _ = countResponsesByCycle(900, 1, 60);
    assertTrue(turns.isHolding());
    var _ = countResponsesByCycle(12, 1, 90);
    assertFalse(turns.isHolding());
  }

  @Test
  void countsAStallTowardTheDelay() {
    var _ = countResponsesByCycle(900, 1, 60);
    turns.resetSession(7);
    turns.addTailTurn(7, 3);
    turns.advanceCycles(3, nowNs);
    turns.recordCommit();
    assertTrue(pollTurns(false).contains(7));
    assertEquals(2, turns.getChangeDelayCycles(true));
    advanceCycle();
    assertEquals(3, turns.getChangeDelayCycles(true));
    advanceCycle();
    assertEquals(4, turns.getChangeDelayCycles(true));
  }

  @Test
  void keepsOnlyTheEarliestTurnOfASession() {
    turns.addTailTurn(7, TurnQueue.MAX_DELAY_CYCLES);
    turns.addTailTurn(7, 1);
    turns.addTailTurn(7, 2);
    advanceCycle();
    assertEquals(List.of(7), pollTurns(false));
    assertFalse(turns.hasDelayedTurns());
    IntStream.range(0, 2 * TurnQueue.MAX_DELAY_CYCLES).forEach(_ -> advanceCycle());
    assertEquals(List.of(), pollTurns(false));
  }

  @Test
  void neverDelaysALaggingConsumer() {
    turns.addTailTurn(7, 3);
    turns.addLaggingTurn(7);
    assertEquals(List.of(7), pollTurns(true));
    assertFalse(turns.hasDelayedTurns());
  }

  @Test
  void cancelsTheTurnOfARemovedSession() {
    turns.addTailTurn(1, 0);
    turns.addTailTurn(2, 1);
    turns.resetSession(1);
    turns.resetSession(2);
    assertFalse(turns.hasDelayedTurns());
    advanceCycle();
    assertEquals(List.of(), pollTurns(false));
  }

  /**
   * Each consumer gets a new batch every {@code batchIntervalCycles}, before that cycle's turns.
   */
  private List<Integer> countResponsesByCycle(
      int consumerCount, int batchIntervalCycles, int cycleCount) {
    List<Integer> counts = new ArrayList<>();
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      advanceCycle();
      for (int session = cycle % batchIntervalCycles;
          session < consumerCount;
          session += batchIntervalCycles) {
        turns.addTailTurn(session, turns.getChangeDelayCycles(true));
      }
      List<Integer> answered = pollTurns(false);
      for (int session : answered) {
        turns.countResponse(responseTimesNs[session]);
        responseTimesNs[session] = nowNs;
      }
      counts.add(answered.size());
    }
    return counts;
  }

  private static TurnQueue createQueue(int maxCycleMs) {
    var queue = new TurnQueue(TimeUnit.MILLISECONDS.toNanos(maxCycleMs), 0);
    IntStream.range(0, SESSION_COUNT).forEach(queue::resetSession);
    return queue;
  }

  private void advanceCycle() {
    nowNs += TimeUnit.MILLISECONDS.toNanos(5);
    turns.advanceCycles(1, nowNs);
    turns.recordCommit();
  }

  private List<Integer> pollTurns(boolean lagging) {
    return IntStream.generate(() -> turns.pollTurn(lagging))
        .takeWhile(session -> session != TurnQueue.NO_SESSION)
        .boxed()
        .toList();
  }

  private static int sumLast(List<Integer> counts, int cycleCount) {
    return counts.reversed().stream().limit(cycleCount).mapToInt(Integer::intValue).sum();
  }
}
