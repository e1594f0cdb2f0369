package io.tidelog.system.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.system.TestCluster;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class VolumeZoneTest {
  @Test
  void createsEachUnreplicatedWalOnTheVolumeServiceOfItsZone() {
    try (TestCluster cluster = TestCluster.reserveCluster()) {
      // Without zones, the two WALs would be on different services.
      LocalCluster.createCluster(
              cluster.getDirectory(),
              ClusterDefinition.of(cluster.getBasePort(), 2, 1, TestCluster.FAST_SETTINGS)
                  .withNodeCount(Role.VOLUME_SERVICE, 3)
                  .withSettings(
                      Map.of(
                          "volume.service.zones",
                          "a,b,c",
                          "broker/node.zone",
                          "c",
                          "wal.replicas",
                          "1")))
          .startCluster();

      try (ClusterAdmin admin = cluster.createClusterAdmin()) {
        assertEquals(
            Set.of("vol-2"),
            admin.fetchView().wals().values().stream()
                .map(wal -> wal.volumeId().substring(0, wal.volumeId().lastIndexOf('-')))
                .collect(Collectors.toSet()));
      }
    }
  }
}
