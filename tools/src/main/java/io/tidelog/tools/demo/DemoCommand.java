package io.tidelog.tools.demo;

import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.PortLayout;
import io.tidelog.tools.harness.ClusterHarness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the main job, with a broker failure, on a temporary cluster. */
@Command(
    name = "demo",
    description =
        "Starts a temporary cluster, streams telemetry to three consumer groups, kills a broker, and verifies every record and committed position.")
public final class DemoCommand implements Callable<Integer> {
  private static final int BROKER_COUNT = 3;
  private static final int CONTROLLER_COUNT = 3;
  private static final int FIRST_PORT = 21_000;

  private static final int LAST_PORT = 31_000;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The cluster uses ports P to P+999. Default: the first free range from 21000")
  private @Nullable Integer port;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Creates the cluster in DIR and keeps it there, stopped. Default: a temporary directory, kept only after a failure")
  private @Nullable Path keptDirectory;

  @Mixin private SettingsOptions settingsOptions = new SettingsOptions();

  private volatile boolean hasFailed;

  @Override
  public Integer call() {
    var settings = new HashMap<>(Map.of("wal.capacity.bytes", Integer.toString(256 << 20)));
    settings.putAll(ClusterDefinition.loadSettings(settingsOptions));
    // The directory is created with the cluster, so an invalid option leaves none behind.
    Path directory =
        keptDirectory == null
            ? Path.of(System.getProperty("java.io.tmpdir"), "tidelog-demo-" + UUID.randomUUID())
            : keptDirectory;

    LocalCluster cluster = createCluster(directory, settings).withProgress(System.out::println);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(cluster), "shutdown"));
    try {
      System.out.println(
          "Starting 3 brokers, 3 controllers, a volume service and an object service in "
              + directory);
      cluster.startCluster();
      hasFailed = !new DemoScenario(cluster).runScenario();
    } catch (RuntimeException e) {
      hasFailed = true;
      throw e;
    }
    return hasFailed ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private LocalCluster createCluster(Path directory, Map<String, String> settings) {
    IntStream basePorts =
        port == null
            ? IntStream.iterate(
                FIRST_PORT,
                basePort -> basePort <= LAST_PORT,
                basePort -> basePort + PortLayout.PORT_COUNT)
            : IntStream.of(port);
    return ClusterHarness.createCluster(
        directory,
        basePorts.mapToObj(
            basePort -> ClusterDefinition.of(basePort, BROKER_COUNT, CONTROLLER_COUNT, settings)));
  }

  private void removeCluster(LocalCluster cluster) {
    cluster.stopCluster();
    Path directory = cluster.getDirectory().path();
    if (hasFailed || keptDirectory != null) {
      System.out.println("The cluster is stopped. Its data and logs are in " + directory + ".");
      return;
    }
    try {
      Utils.delete(directory.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
