package io.tidelog.cloud.service;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.cloud.volume.VolumePlacement;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class NodeSelectorTest {
  private static final Settings SETTINGS =
      new Settings(
          Map.of("volume.service.addresses", "h:0,h:1,h:2,h:3", "volume.service.zones", "a,a,b,b"));

  private final NodeSelector selector =
      new NodeSelector(() -> VolumeSettings.listServices(SETTINGS));

  @Test
  void spreadsConsecutiveVolumesEvenlyOverNodes() {
    assertArrayEquals(
        new int[] {6, 6, 6, 6},
        countVolumes(number -> selector.selectNodeIndex("cluster-" + number)));
  }

  @Test
  void spreadsEvenlyWithinAZoneWhoseTokensAreNotConsecutive() {
    assertArrayEquals(
        new int[] {0, 0, 12, 12}, countVolumes(number -> selectNode(4 * number, "b")));
  }

  @Test
  void leavesTheZoneOnlyIfItHasNoUsableNode() {
    assertArrayEquals(
        new int[] {0, 24, 0, 0}, countVolumes(number -> selectNode(number, "a", "0")));
    assertArrayEquals(
        new int[] {0, 0, 12, 12}, countVolumes(number -> selectNode(100 + number, "a", "0", "1")));
    assertArrayEquals(
        new int[] {6, 6, 6, 6}, countVolumes(number -> selectNode(200 + number, "c")));
  }

  @Test
  void sendsARetryToTheSameNode() {
    int nodeIndex = selectNode(1, "a");

    assertEquals(nodeIndex, selectNode(1, "a"));
    assertEquals(nodeIndex, selectNode(1, "b"));
  }

  @Test
  void movesARetryFromAnUnavailableNodeEvenToAnAvoidedOne() {
    int nodeIndex = selectNode(1, "a");
    selector.setAvailable(nodeIndex, false);

    assertEquals(1 - nodeIndex, selectNode(1, "a", String.valueOf(1 - nodeIndex), "2", "3"));
    selector.setAvailable(nodeIndex, true);
    assertEquals(1 - nodeIndex, selectNode(1, "a"));
  }

  @Test
  void rejectsAZoneListOfAnotherLength() {
    assertThrows(
        ConfigurationException.class,
        () ->
            new RemoteVolumeManager(
                SETTINGS.withValue(VolumeSettings.SERVICE_ZONES, "a"),
                _ -> _ -> new CompletableFuture<>()));
  }

  private int selectNode(int volumeNumber, String zone, String... avoidedServiceIds) {
    return selector.selectNodeIndex(
        "cluster-" + volumeNumber, new VolumePlacement("host", zone, Set.of(avoidedServiceIds)));
  }

  private static int[] countVolumes(IntUnaryOperator nodeIndexByVolumeNumber) {
    int[] volumeCounts = new int[4];
    IntStream.range(0, 24).map(nodeIndexByVolumeNumber).forEach(index -> volumeCounts[index]++);
    return volumeCounts;
  }
}
