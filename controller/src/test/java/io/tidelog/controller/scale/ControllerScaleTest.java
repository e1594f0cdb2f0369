package io.tidelog.controller.scale;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControllerScaleTest {
  private static final int BROKER_COUNT = 30;
  private static final int PARTITIONS_PER_BROKER = 700;

  /** A takeover looks up each of its partitions several times in one step. */
  private static final int MAX_READS_PER_STEP = 15 * PARTITIONS_PER_BROKER;

  /** Those of one flush and of the first reports. A scan in every second would take 31. */
  private static final long MAX_STEADY_READS_PER_PARTITION = 8;

  @Test
  void noStepReadsAllPartitions() {
    List<ControllerScale.Phase> phases = new ArrayList<>();
    int partitionCount = BROKER_COUNT * PARTITIONS_PER_BROKER;

    var _ = new ControllerScale(phases::add).runPhases(partitionCount, BROKER_COUNT, 3);

    assertEquals(7, phases.size());
    for (ControllerScale.Phase phase : phases) {
      assertTrue(phase.totals().maxReadCount() <= MAX_READS_PER_STEP, phase::toString);
      if (phase.name().equals("steady")) {
        assertTrue(
            phase.totals().readCount() <= MAX_STEADY_READS_PER_PARTITION * partitionCount,
            phase::toString);
      }
    }
  }
}
