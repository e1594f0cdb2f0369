package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The faults of a seed last seconds, but the failure model allows outages of minutes. */
class LongOutageTest {
  private static final long OUTAGE_MS = 300_000;

  @ParameterizedTest
  @CsvSource({"STALL, false", "STALL, true", "UNAVAILABLE, true", "LATE_WRITE, true"})
  void recoversAfterAllVolumesAndTheObjectStoreFailForMinutes(
      VolumeFault fault, boolean killOwner) {
    var scenario = new Scenario(3, 2);
    SimulatedCluster cluster = scenario.cluster;
    var workload = new Workload(cluster, 20, 2_000);
    cluster.getScheduler().runFor(3_000);
    long endOffset = scenario.getReference().getEndOffset();

    cluster.getVolumes().getFaults().setProbability(fault, FaultInjector.ALL_VOLUMES, 1);
    cluster.getObjects().setUnavailable(true);
    if (killOwner) {
      cluster.getBroker(0).killProcess(true);
    }
    cluster.getScheduler().runFor(OUTAGE_MS);

    cluster.getVolumes().getFaults().clearFaults();
    cluster.getObjects().setUnavailable(false);
    cluster.restartBroker(0);
    FinalChecks.checkCluster(cluster, workload);
    assertTrue(endOffset > 0 && scenario.getReference().getEndOffset() > endOffset);
  }
}
