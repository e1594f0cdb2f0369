package io.tidelog.emulator.volume;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.FreePorts;
import io.tidelog.common.ResourceStack;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two volume service nodes, of which the first has one volume. */
class ServiceOrderTest {
  private final List<Integer> ports = FreePorts.findFreePorts(2);
  private final EventLoopGroup group = Transport.createGroup("volume-test", 1);
  @AutoClose private final ResourceStack resources = new ResourceStack();
  @AutoClose private final ResourceStack firstNode = new ResourceStack();
  @TempDir Path directory;
  private String volumeId;

  @BeforeEach
  void startServices() {
    resources.addResource(() -> Transport.closeGroup(group));
    for (int port : ports) {
      Map<String, String> entries = new HashMap<>();
      entries.put("rpc.port", String.valueOf(port));
      entries.put("data.directory", directory.resolve("node-" + port).toString());
      List.of(
              "create.ms",
              "attach.min.ms",
              "attach.max.ms",
              "listing.delay.ms",
              "attach.hangs.per.thousand",
              "detach.hangs.per.thousand")
          .forEach(key -> entries.put("volume." + key, "0"));
      (port == ports.getFirst() ? firstNode : resources)
          .addResource(
              EmulatedVolumeNode.startNode(new Settings(entries), new PrometheusRegistry())::close);
    }
    VolumeManager manager = openManager(ports);
    volumeId = manager.createVolume("token-0", 1 << 20).join();
    manager.attachVolume(volumeId, "host").join();
  }

  @Test
  void aReorderedListDoesNotReportAnExistingVolumeAsMissing() {
    VolumeManager manager = openManager(ports.reversed());
    assertUnavailable(manager.hasVolume(volumeId), "volume.service.addresses");
    assertUnavailable(manager.attachVolume(volumeId, "host"), "volume.service.addresses");
    assertUnavailable(manager.detachVolume(volumeId, "host"), "volume.service.addresses");
    firstNode.close();
    assertUnavailable(manager.hasVolume(volumeId), "");
  }

  @Test
  void aLostVolumeIsMissingFromAnEmptyNodeAndWhileAnotherNodeIsDown() {
    VolumeManager manager = openManager(ports);
    assertFalse(manager.hasVolume("vol-1-lost").join());
    manager.attachVolume(manager.createVolume("token-1", 1 << 20).join(), "host").join();
    firstNode.close();
    assertFalse(manager.hasVolume("vol-1-lost").join());
  }

  private VolumeManager openManager(List<Integer> order) {
    var settings =
        new Settings(
            Map.of(
                "volume.service.addresses",
                "127.0.0.1:%d,127.0.0.1:%d".formatted(order.get(0), order.get(1))));
    VolumeManager manager = VolumeBackend.loadBackend(settings).openManager(settings, group.next());
    resources.addResource(manager::close);
    return manager;
  }

  private static void assertUnavailable(CompletableFuture<?> call, String expectedText) {
    Throwable error = assertThrows(CompletionException.class, call::join).getCause();
    assertTrue(VolumeException.hasKind(error, VolumeException.Kind.UNAVAILABLE), error.toString());
    assertTrue(error.getMessage().contains(expectedText), error.getMessage());
  }
}
