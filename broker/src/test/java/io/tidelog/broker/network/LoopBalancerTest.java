package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private static final long SAMPLE_NS = 250_000_000;

  private final LoopBalancer balancer = new LoopBalancer(8);
  private final long[] busyTimesNs = new long[8];

  /** The part of all work that each loop has. */
  private final double[] shares = {1, 0, 0, 0, 0, 0, 0, 0};

  private long nowNs;

  @Test
  void keepsALightLoadOnOneLoop() {
    applyLoad(0.5, 40);

    assertEquals(1, balancer.getActiveCount());
    assertEquals(1, shares[0]);
  }

  @Test
  void spreadsAHeavyLoadWithinTwoSecondsAndThenGathersALightOne() {
    applyLoad(4, 8);
    assertEquals(8, balancer.getActiveCount());
    assertEquals(0, shares[0], 1e-9, "the share of the log's loop");
    assertTrue(Arrays.stream(shares).allMatch(share -> 4 * share < 0.8), Arrays.toString(shares));

    applyLoad(0.2, 64);
    assertEquals(1, balancer.getActiveCount());
    assertEquals(1, shares[0], 1e-9);
  }

  @Test
  void endsASampleEarlyOnlyForASaturatedLoop() {
    applyLoad(0.3, 4);
    long startNs = busyTimesNs[0];

    busyTimesNs[0] = startNs + 64_000_000;
    assertEquals(List.of(), balancer.planMoves(busyTimesNs, nowNs + 80_000_000));
    assertEquals(1, balancer.getActiveCount());

    busyTimesNs[0] = startNs + 80_000_000;
    assertEquals(
        List.of(new LoopBalancer.Move(0, 1, 0.5)),
        balancer.planMoves(busyTimesNs, nowNs + 80_000_000).stream()
            .filter(move -> move.sourceIndex() == 0)
            .toList());
  }

  private void applyLoad(double coreCount, int sampleCount) {
    for (int sample = 0; sample < sampleCount; sample++) {
      nowNs += SAMPLE_NS;
      Arrays.setAll(
          busyTimesNs,
          index ->
              busyTimesNs[index] + (long) (Math.min(1, coreCount * shares[index]) * SAMPLE_NS));
      for (LoopBalancer.Move move : balancer.planMoves(busyTimesNs, nowNs)) {
        double movedShare = shares[move.sourceIndex()] * move.fraction();
        shares[move.sourceIndex()] -= movedShare;
        shares[move.targetIndex()] += movedShare;
      }
    }
  }
}
