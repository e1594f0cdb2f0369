package io.tidelog.system;

import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.ClusterDirectory;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.common.Address;
import io.tidelog.tools.client.KafkaConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.utils.Utils;

/**
 * A local cluster with ports of its own, small caches and short cloud delays. Closing it stops
 * every process and deletes the data. The nodes' logs stay in {@code target/clusters/TEST_CLASS-*}.
 */
public final class TestCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);
  public static final Map<String, String> FAST_SETTINGS =
      Map.ofEntries(
          Map.entry("wal.capacity.bytes", "268435456"),
          Map.entry("cache.hot.bytes", "67108864"),
          Map.entry("cache.cold.bytes", "67108864"),
          Map.entry("volume.attach.min.ms", "10"),
          Map.entry("volume.attach.max.ms", "50"),
          Map.entry("volume.create.ms", "10"),
          Map.entry("volume.attach.hangs.per.thousand", "0"),
          Map.entry("volume.api.calls.per.second", "1000"),
          Map.entry("object.service.latency.ms", "0"),
          Map.entry("object.service.faults.per.million", "0"),
          // A WireClient with another client id tests the path through a home.
          Map.entry("kafka.routing.owner.client.ids", KafkaConnection.DEFAULT_CLIENT_ID),
          // Saves a JVM per broker. FrozenBrokerTest enables it.
          Map.entry("watchdog.enabled", "false"),
          // Short runs never repay the optimizing compiler's CPU time.
          Map.entry("jvm.options", "-XX:TieredStopAtLevel=1"));

  private final PortRange ports = PortRange.acquireRange();
  private final Path directory = createDirectory();
  private final Thread stopHook = new Thread(this::stopNodes);

  private TestCluster() {
    Runtime.getRuntime().addShutdownHook(stopHook);
  }

  /**
   * Reserves ports and a directory for a test that creates the cluster itself, such as with {@code
   * tidelog up}.
   */
  public static TestCluster reserveCluster() {
    return new TestCluster();
  }

  /** Starts a cluster with one controller. {@code settings} override {@link #FAST_SETTINGS}. */
  public static TestCluster startCluster(int brokerCount, Map<String, String> settings) {
    return startCluster(brokerCount, 1, settings);
  }

  public static TestCluster startCluster(
      int brokerCount, int controllerCount, Map<String, String> settings) {
    var cluster = new TestCluster();
    try {
      LocalCluster.createCluster(
              cluster.directory,
              ClusterDefinition.of(
                      cluster.getBasePort(), brokerCount, controllerCount, FAST_SETTINGS)
                  .withSettings(settings))
          .startCluster();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    Polling.waitUntil(description, TIMEOUT, condition);
  }

  /** Returns the arguments of a {@code tidelog up} that creates the reserved cluster. */
  public Object[] createUpArguments(Object... extraArguments) {
    return createArguments("up", extraArguments);
  }

  /** Returns the arguments of another {@code command} that creates the reserved cluster. */
  public Object[] createArguments(String command, Object... extraArguments) {
    List<Object> arguments =
        new ArrayList<>(List.of(command, "--dir", directory, "--port", getBasePort()));
    FAST_SETTINGS.forEach((key, value) -> arguments.addAll(List.of("--set", key + "=" + value)));
    arguments.addAll(List.of(extraArguments));
    return arguments.toArray();
  }

  public LocalCluster getCluster() {
    return LocalCluster.openCluster(directory);
  }

  public Path getDirectory() {
    return directory;
  }

  public int getBasePort() {
    return ports.getBasePort();
  }

  public String getBootstrap() {
    return getCluster().getBootstrap();
  }

  public LocalNode getBroker(int brokerId) {
    return getCluster().getNode(Role.BROKER, brokerId);
  }

  public Address getKafkaAddress(int brokerId) {
    return getBroker(brokerId).getAddress(ListenerSettings.KAFKA_PORT);
  }

  /** Returns a client of the object service, which the caller closes. */
  public ObjectServiceAdmin createObjectServiceAdmin() {
    return new ObjectServiceAdmin(getCluster().getClientSettings());
  }

  /** Returns Kafka's Admin client, which the caller closes. */
  public Admin createKafkaAdmin() {
    return Admin.create(Map.of("bootstrap.servers", getBootstrap()));
  }

  /** Returns a client of the controllers, which the caller closes. */
  public ClusterAdmin createClusterAdmin() {
    return new ClusterAdmin(getCluster().getClientSettings());
  }

  @Override
  public void close() {
    stopNodes();
    Runtime.getRuntime().removeShutdownHook(stopHook);
    ports.close();
  }

  private void stopNodes() {
    if (!new ClusterDirectory(directory).hasCluster()) {
      return;
    }
    LocalCluster cluster = getCluster();
    cluster.stopCluster();
    for (LocalNode node : cluster.getNodes()) {
      try {
        if (!node.getId().role().servesClients()) {
          Utils.delete(node.getDataDirectory().toFile());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static Path createDirectory() {
    String className =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .map(StackWalker.StackFrame::getClassName)
                        .filter(name -> name.endsWith("Test"))
                        .findFirst())
            .orElse("Test");
    try {
      return Files.createTempDirectory(
          Files.createDirectories(Path.of("target", "clusters").toAbsolutePath()),
          className.substring(className.lastIndexOf('.') + 1) + "-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
