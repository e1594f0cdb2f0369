package io.tidelog.emulator.volume;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeBackendContract;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.FreePorts;
import io.tidelog.common.Node;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class ServiceBackendTest extends VolumeBackendContract {
  private static final EventLoopGroup GROUP = Transport.createGroup("volume-test", 1);

  @TempDir static Path directory;
  private static Settings settings;
  private static Node node;

  @BeforeAll
  static void startService() {
    int port = FreePorts.findFreePorts(1).getFirst();
    var entries =
        new HashMap<>(
            Map.of(
                "rpc.port",
                String.valueOf(port),
                "volume.service.addresses",
                "127.0.0.1:" + port,
                "data.directory",
                directory.resolve("data").toString(),
                "volume.lock.directory",
                directory.toString(),
                "volume.api.calls.per.second",
                "1000"));
    List.of(
            "create.ms",
            "attach.min.ms",
            "attach.max.ms",
            "listing.delay.ms",
            "attach.hangs.per.thousand",
            "detach.hangs.per.thousand")
        .forEach(key -> entries.put("volume." + key, "0"));
    settings = new Settings(entries);
    node = EmulatedVolumeNode.startNode(settings, new PrometheusRegistry());
  }

  @AfterAll
  static void stopService() {
    node.close();
    Transport.closeGroup(GROUP);
  }

  @Override
  protected VolumeManager openManager() {
    return VolumeBackend.loadBackend(settings).openManager(settings, GROUP.next());
  }

  @Override
  protected VolumeHost openHost(String hostId) {
    return VolumeBackend.loadBackend(settings).openHost(settings, hostId, GROUP.next());
  }
}
