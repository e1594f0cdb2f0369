package io.tidelog.broker.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DelayedTurnsTest {
  private final DelayedTurns<Integer> turns = new DelayedTurns<>();
  private final ArrayDeque<Integer> dueTurns = new ArrayDeque<>();

  @Test
  void answersAFewConsumersTogetherInEveryThirdCycle() {
    assertEquals(List.of(0, 0, 12, 0, 0, 12), countResponsesByCycle(12, 6));
  }

  @Test
  void spreadsManyConsumersOverFiveCycles() {
    assertEquals(List.of(180, 180, 180, 180, 180), countResponsesByCycle(900, 15).subList(10, 15));
  }

  @Test
  void answersBeforeTheDeadline() {
    turns.addTurn(7, turns.getPeriod(0), 0, 1);
    assertTrue(turns.advanceCycle(dueTurns));
    assertEquals(List.of(7), List.copyOf(dueTurns));
    assertTrue(turns.isEmpty());
  }

  /** Each consumer sends its next request as soon as it is answered. */
  private List<Integer> countResponsesByCycle(int consumerCount, int cycleCount) {
    IntStream.range(0, consumerCount).forEach(dueTurns::add);
    List<Integer> counts = new ArrayList<>();
    while (counts.size() < cycleCount) {
      while (!dueTurns.isEmpty()) {
        int consumer = dueTurns.remove();
        turns.addTurn(consumer, turns.getPeriod(dueTurns.size()), consumer, Long.MAX_VALUE);
      }
      counts.add(turns.advanceCycle(dueTurns) ? dueTurns.size() : 0);
    }
    return counts;
  }
}
