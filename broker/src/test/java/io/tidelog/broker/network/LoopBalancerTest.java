package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private static final long SAMPLE_NS = 250_000_000;

  private final LoopBalancer balancer = new LoopBalancer(8);
  private final long[] cpuTimesNs = new long[8];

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

  private void applyLoad(double coreCount, int sampleCount) {
    for (int sample = 0; sample < sampleCount; sample++) {
      nowNs += SAMPLE_NS;
      Arrays.setAll(
          cpuTimesNs,
          index -> cpuTimesNs[index] + (long) (Math.min(1, coreCount * shares[index]) * SAMPLE_NS));
      for (LoopBalancer.Move move : balancer.planMoves(cpuTimesNs, nowNs)) {
        double movedShare = shares[move.sourceIndex()] * move.fraction();
        shares[move.sourceIndex()] -= movedShare;
        shares[move.targetIndex()] += movedShare;
      }
    }
  }
}
