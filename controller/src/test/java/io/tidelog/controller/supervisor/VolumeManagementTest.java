package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The volume pool under the least favorable behavior of a cloud's management API. */
class VolumeManagementTest {
  @ParameterizedTest
  @ValueSource(ints = {15_000, 120_000})
  void startsAFleetWhoseAttachmentsExceedTheTimeout(int attachMs) {
    var fleet =
        new SimulatedFleet(
            1,
            6,
            Map.of(
                "volume.attach.min.ms",
                String.valueOf(attachMs * 2 / 3),
                "volume.attach.max.ms",
                String.valueOf(attachMs),
                "volume.create.ms",
                "40000"));

    fleet.scheduler.runFor(900_000);

    assertEquals(0, fleet.fencedCount);
    assertNoLeak(fleet, 9);
  }

  @Test
  void racesHungAttachmentsInsteadOfWaitingForTheirFailure() {
    var fleet = new SimulatedFleet(1, 12, Map.of("volume.attach.hangs.per.thousand", "300"));

    assertTrue(TimeUnit.NANOSECONDS.toSeconds(fleet.scheduler.getTimeNs()) < 45);
    fleet.scheduler.runFor(200_000);
    assertNoLeak(fleet, 15);
  }

  @Test
  void forcesHungDetachments() {
    var fleet = new SimulatedFleet(1, 6, Map.of("volume.detach.hangs.per.thousand", "1000"));
    String volumeId = fleet.getWal(5).volumeId();

    fleet.getBroker(5).paused = true;

    assertTrue(fleet.runUntil(() -> !fleet.hasVolume(volumeId)) < 30_000);
  }

  @Test
  void reattachesARecoverersVolumeDespiteFrequentElections() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    fleet.createTopic(8);
    fleet.objectStoreAvailable = false;
    Wal wal = fleet.getWal(3);
    fleet.getBroker(3).killProcess();
    fleet.runUntil(fleet::isAvailable);
    String hostId = "host-" + fleet.getHolderId(wal.walEpoch());

    fleet.scheduler.awaitResult(fleet.volumes.forceDetachVolume(wal.volumeId(), hostId));
    for (int electionCount = 0; electionCount < 3; electionCount++) {
      fleet.replaceLeader();
      fleet.scheduler.runFor(4_000);
    }

    assertTrue(
        fleet.volumes.getVolumes().stream()
            .anyMatch(
                volume ->
                    volume.volumeId().equals(wal.volumeId())
                        && volume.attachedHostIds().contains(hostId)));
  }

  @Test
  void keepsNewVolumesThatAListingOmits() {
    var fleet = new SimulatedFleet(1, 3, Map.of("volume.listing.delay.ms", "29000"));
    fleet.scheduler.runFor(10_000);
    List<String> volumeIds = listVolumeIds(fleet);

    fleet.scheduler.runFor(120_000);

    assertEquals(volumeIds, listVolumeIds(fleet));
  }

  @Test
  void choosesAnotherStandbyWhenAHostHasReachedItsLimit() {
    var fleet =
        new SimulatedFleet(
            1, 16, Map.of("volume.host.max.volumes", "5", "volume.spare.count", "0"));

    fleet.scheduler.runFor(120_000);

    assertNoLeak(fleet, 16);
  }

  @Test
  void deletesOnlyTheUnknownVolumesThatItHasRemoved() {
    var fleet = new SimulatedFleet(1, 4, Map.of());
    long volumeNumber = fleet.state.getFleet().getVolume(fleet.getWal(3)).volumeNumber();
    fleet.getBroker(3).killProcess();
    fleet.runUntil(() -> fleet.state.getFleet().findVolume(volumeNumber) == null);
    String prefix = VolumeDriver.getClientTokenPrefix(fleet.state.getFleet());
    List<String> volumeIds =
        Stream.of(prefix + volumeNumber, prefix + 1_000_000, "other-cluster-" + volumeNumber)
            .map(token -> fleet.scheduler.awaitResult(fleet.volumes.createVolume(token, 1 << 20)))
            .toList();

    fleet.scheduler.runFor(120_000);

    assertEquals(List.of(false, true, true), volumeIds.stream().map(fleet::hasVolume).toList());
  }

  private static List<String> listVolumeIds(SimulatedFleet fleet) {
    return fleet.volumes.getVolumes().stream()
        .map(VolumeManager.VolumeDescription::volumeId)
        .toList();
  }

  private static void assertNoLeak(SimulatedFleet fleet, int expectedVolumeCount) {
    assertTrue(fleet.isSettled());
    assertEquals(expectedVolumeCount, listVolumeIds(fleet).size());
    assertEquals(
        fleet.state.getFleet().getVolumes().stream()
            .collect(Collectors.toMap(Volume::volumeId, volume -> volume.attachments().keySet())),
        fleet.volumes.getVolumes().stream()
            .collect(
                Collectors.toMap(
                    VolumeManager.VolumeDescription::volumeId,
                    volume -> Set.copyOf(volume.attachedHostIds()))));
  }
}
