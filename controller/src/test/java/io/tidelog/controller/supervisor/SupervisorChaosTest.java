package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.OperatorCommand;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After any seeded sequence of faults the fleet converges, and no volume or attachment leaks. */
class SupervisorChaosTest {
  private static final int BROKER_COUNT = 7;
  private static final int FAULT_COUNT = 40;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void convergesAfterFaults(long seed) {
    var fleet =
        new SimulatedFleet(
            seed,
            BROKER_COUNT,
            Map.of(
                "volume.attach.hangs.per.thousand",
                "20",
                "volume.detach.hangs.per.thousand",
                "20"));
    fleet.createTopic(280);
    for (int index = 0; index < FAULT_COUNT; index++) {
      injectFault(fleet, fleet.getBroker(fleet.random.nextInt(BROKER_COUNT)));
      fleet.scheduler.runFor(fleet.random.nextInt(fleet.random.nextBoolean() ? 50 : 5000));
    }
    fleet.objectStoreAvailable = true;
    fleet.volumes.getFaults().clearFaults();
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      repairBroker(fleet, fleet.getBroker(brokerId));
    }

    fleet.runUntil(() -> fleet.isSettled() && fleet.computeImbalance() < 0.1);
    // An attachment that hangs fails after 90 s, and the audit runs every 30 s.
    fleet.scheduler.runFor(150_000);
    List<Volume> volumes = fleet.describeCluster().volumes();
    assertEquals(
        List.of(),
        volumes.stream().filter(volume -> volume.phase() == Volume.Phase.RELEASED).toList());
    assertEquals(
        volumes.stream()
            .collect(Collectors.toMap(Volume::volumeId, volume -> volume.attachments().keySet())),
        fleet.volumes.getVolumes().stream()
            .collect(
                Collectors.toMap(
                    VolumeDescription::volumeId, volume -> Set.copyOf(volume.attachedHostIds()))));
  }

  private static void injectFault(SimulatedFleet fleet, SimulatedBroker broker) {
    switch (fleet.random.nextInt(15)) {
      case 0 -> broker.killProcess();
      case 1 -> broker.paused = true;
      case 2 -> broker.cutOffFromController = true;
      case 3 -> fleet.drainBrokers(List.of(broker.brokerId));
      case 4 -> fleet.replaceLeader();
      case 5 -> fleet.objectStoreAvailable = fleet.random.nextBoolean();
      case 6 ->
          fleet
              .volumes
              .getFaults()
              .setProbability(
                  fleet.random.nextBoolean() ? VolumeFault.UNAVAILABLE : VolumeFault.LOST_RESPONSE,
                  FaultInjector.ALL_VOLUMES,
                  fleet.random.nextBoolean() ? 0 : 0.5);
      case 7 ->
          fleet.state.getFleet().getHeldWals(broker.brokerId).stream()
              .filter(Wal::isWritable)
              .forEach(
                  wal -> fleet.submitCommand(new BrokerCommand.RetireWal(wal.walEpoch(), true)));
      case 8 -> broker.peerRoundTripMs = BrokerHealth.MAX_ROUND_TRIP_MS;
      case 9 -> fleet.submitCommand(new OperatorCommand.CancelDrains(List.of(broker.brokerId)));
      default -> repairBroker(fleet, broker);
    }
  }

  private static void repairBroker(SimulatedFleet fleet, SimulatedBroker broker) {
    broker.paused = false;
    broker.peerRoundTripMs = 0;
    broker.cutOffFromController = false;
    if (!broker.isRunning()) {
      fleet.startBroker(broker.brokerId);
    }
  }
}
