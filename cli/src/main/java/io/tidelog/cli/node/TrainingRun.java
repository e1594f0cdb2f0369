package io.tidelog.cli.node;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.http.NodeHttpClient;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.status.StatusCollector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Loads the classes that each role needs to start and to serve, by running all roles in this JVM.
 */
final class TrainingRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int FIRST_BASE_PORT = 31_000;
  private static final int LAST_BASE_PORT = 2000;
  private static final int BASE_PORT_STEP = 200;
  private static final Map<String, String> SETTINGS =
      Map.of(
          "wal.capacity.bytes", "268435456",
          "memory.bytes", "1536MiB",
          "cache.hot.bytes", "67108864",
          "volume.create.ms", "0",
          "volume.attach.min.ms", "0",
          "volume.attach.max.ms", "0",
          "volume.attach.hangs.per.thousand", "0");

  private TrainingRun() {}

  /** The nodes run until the JVM exits. */
  static void runCluster(Path directory) {
    LocalCluster cluster = createCluster(directory);
    for (LocalNode node : cluster.getNodes()) {
      var _ = new NodeProcess(node.getId().role(), node.getSettings()).startNode();
    }
    for (LocalNode node : cluster.getNodes()) {
      NodeHttpClient client = node.createHttpClient();
      Polling.waitUntil(
          node + " is ready", TIMEOUT, () -> client.checkHealth() == NodeHttpClient.Health.READY);
    }
    TrainingTraffic.runClients(cluster, TIMEOUT);
    var _ = StatusCollector.collectRemoteStatus(cluster.getClientSettings(), true);
  }

  private static LocalCluster createCluster(Path directory) {
    return LocalCluster.createOnFreePorts(
        directory,
        IntStream.iterate(
                FIRST_BASE_PORT, port -> port >= LAST_BASE_PORT, port -> port - BASE_PORT_STEP)
            .mapToObj(
                port ->
                    ClusterDefinition.of(port, 2, 3, SETTINGS)
                        .withSettings(Map.of("volume.lock.directory", directory.toString()))));
  }
}
