package io.tidelog.tools.bench.compare;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.client.ClusterClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Starts Apache Kafka with up to three replicas and no fsync. Nodes 0 to brokerCount - 1 are the
 * brokers, and the next is the controller. Node N serves clients on basePort + 2N, and other nodes,
 * in plaintext, on the port after it.
 *
 * @param settings override the brokers' properties
 * @param inMemory whether the logs are in {@link #MEMORY_DIRECTORY}
 */
public record KafkaLauncher(
    String classPath, int brokerCount, Map<String, String> settings, boolean inMemory, boolean tls)
    implements ServerLauncher {
  /** The options of Kafka's start script, and a pre-touched heap on huge pages. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms4g",
          "-Xmx4g",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:InitiatingHeapOccupancyPercent=35",
          "-XX:MaxInlineLevel=15",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseTransparentHugePages",
          "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");

  /** The best settings that were measured for the fleet and bulk shapes. */
  private static final String TUNED_PROPERTIES =
      """
      # Autotuned TCP buffers. The default sizes caused acknowledgement gaps of over 200 ms.
      socket.send.buffer.bytes=-1
      socket.receive.buffer.bytes=-1
      replica.socket.receive.buffer.bytes=-1
      num.replica.fetchers=4
      # With a large read-ahead, sparse 10 MiB indexes stall 1,000 new partitions for over 30 s.
      log.index.size.max.bytes=262144
      group.initial.rebalance.delay.ms=0
      log.segment.delete.delay.ms=1000
      log.initial.task.delay.ms=1000
      """;

  @Override
  public List<String> startCluster(RunResources resources, List<Integer> cores, int basePort)
      throws IOException {
    IntStream.rangeClosed(basePort, getInternalPort(basePort, brokerCount))
        .forEach(KafkaLauncher::requireFreePort);
    Path dataDirectory =
        inMemory ? resources.createDirectory(MEMORY_DIRECTORY) : resources.getDirectory();
    TlsFiles tlsFiles = tls ? TlsFiles.createFiles(resources, cores) : null;
    String clusterId = Uuid.randomUuid().toString();
    List<RunResources.Child> nodes = new ArrayList<>();
    for (int nodeId = brokerCount; nodeId >= 0; nodeId--) {
      String name = "kafka-" + nodeId;
      Path file = resources.getDirectory().resolve(name + ".properties");
      try (OutputStream output = Files.newOutputStream(file)) {
        createProperties(nodeId, basePort, dataDirectory.resolve(name), tlsFiles)
            .store(output, null);
      }
      List<String> formatCommand =
          createCommand(
              List.of(),
              "kafka.tools.StorageTool",
              "format",
              "--cluster-id=" + clusterId,
              "--config=" + file);
      resources.startProcess(name + "-format", cores, formatCommand).waitForSuccess();
      nodes.add(
          resources.startProcess(
              name, cores, createCommand(JVM_OPTIONS, "kafka.Kafka", file.toString())));
    }
    waitForBrokers(nodes, basePort);

    List<String> targetOptions = new ArrayList<>(List.of("--bootstrap=" + HOST + ":" + basePort));
    nodes.forEach(node -> targetOptions.add("--server-pids=" + node.process().pid()));
    if (tlsFiles != null) {
      targetOptions.addAll(tlsFiles.listClientOptions());
    }
    return targetOptions;
  }

  private Properties createProperties(
      int nodeId, int basePort, Path logDirectory, @Nullable TlsFiles tlsFiles) throws IOException {
    var properties = new Properties();
    properties.setProperty("node.id", Integer.toString(nodeId));
    properties.setProperty("log.dirs", logDirectory.toString());
    properties.setProperty(
        "controller.quorum.voters",
        brokerCount + "@" + HOST + ":" + getInternalPort(basePort, brokerCount));
    properties.setProperty("controller.listener.names", "CONTROLLER");
    properties.setProperty(
        "listener.security.protocol.map",
        "CONTROLLER:PLAINTEXT,INTERNAL:PLAINTEXT,CLIENT:" + (tls ? "SSL" : "PLAINTEXT"));
    String replicaCount = Integer.toString(Math.min(3, brokerCount));
    properties.setProperty("default.replication.factor", replicaCount);
    properties.setProperty("offsets.topic.replication.factor", replicaCount);
    properties.setProperty("min.insync.replicas", Integer.toString(Math.min(2, brokerCount)));
    String internalAddress = HOST + ":" + getInternalPort(basePort, nodeId);
    if (nodeId == brokerCount) {
      properties.setProperty("process.roles", "controller");
      properties.setProperty("listeners", "CONTROLLER://" + internalAddress);
      return properties;
    }
    properties.setProperty("process.roles", "broker");
    properties.setProperty(
        "listeners",
        "INTERNAL://" + internalAddress + ",CLIENT://" + HOST + ":" + (basePort + 2 * nodeId));
    properties.setProperty("inter.broker.listener.name", "INTERNAL");
    if (tlsFiles != null) {
      properties.setProperty("ssl.keystore.type", "PEM");
      properties.setProperty("ssl.keystore.location", tlsFiles.keyStoreFile().toString());
    }
    properties.load(new StringReader(TUNED_PROPERTIES));
    properties.putAll(settings);
    return properties;
  }

  private List<String> createCommand(List<String> jvmOptions, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classPath));
    command.addAll(List.of(arguments));
    return command;
  }

  private void waitForBrokers(List<RunResources.Child> nodes, int basePort) {
    for (int nodeId = 0; nodeId < brokerCount; nodeId++) {
      int port = getInternalPort(basePort, nodeId);
      Polling.waitUntil(
          "Kafka listens on port " + port,
          READY_TIMEOUT,
          () -> {
            nodes.forEach(RunResources.Child::requireRunning);
            return isListening(port);
          });
    }
    try (var client =
        new ClusterClient(
            Map.of("bootstrap.servers", HOST + ":" + getInternalPort(basePort, 0)),
            READY_TIMEOUT)) {
      client
          .startStep("Registering Kafka's brokers")
          .waitUntil(() -> client.countBrokers() == brokerCount);
    }
  }

  private static int getInternalPort(int basePort, int nodeId) {
    return basePort + 2 * nodeId + 1;
  }

  private static boolean isListening(int port) {
    try (var _ = new Socket(InetAddress.ofLiteral(HOST), port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Another server on {@code port} would otherwise receive the load. */
  private static void requireFreePort(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
    } catch (IOException e) {
      throw new ConfigurationException(
          "Kafka cannot use port %d: %s. --port selects another range."
              .formatted(port, e.getMessage()));
    }
  }
}
