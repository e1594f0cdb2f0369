package io.tidelog.system.protocol.differential;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;

import io.tidelog.system.CommandRun;
import io.tidelog.system.PortRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Assumptions;

/**
 * One or two Apache Kafka processes on loopback, from the jars that {@code .ci/install-kafka}
 * installs.
 */
public final class ReferenceKafka implements AutoCloseable {
  private static final Path LIBRARY_DIRECTORY =
      Path.of("..", ".tools", "kafka", "lib").toAbsolutePath();

  private final PortRange ports = PortRange.acquireRange();
  private final Path directory;
  private final String clusterId = Uuid.randomUuid().toString();
  private final Process process;
  private Process secondBroker;

  public ReferenceKafka(Path directory) throws IOException {
    this.directory = directory;
    String configFile =
        Files.writeString(
                directory.resolve("server.properties"),
                """
        process.roles=broker,controller
        node.id=1
        log.dirs=%1$s
        listeners=PLAINTEXT://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%3$d
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        auto.create.topics.enable=false
        group.initial.rebalance.delay.ms=0
        offsets.retention.check.interval.ms=86400000
        offsets.topic.replication.factor=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        share.coordinator.state.topic.replication.factor=1
        share.coordinator.state.topic.min.isr=1
        share.coordinator.state.topic.num.partitions=2
        log.index.size.max.bytes=65536
        """
                    .formatted(
                        directory.resolve("data"), ports.getBasePort(), ports.getBasePort() + 1))
            .toString();
    formatStorage(configFile);
    process = startProcess(configFile, "reference-kafka.log");

    try (Admin admin = Admin.create(Map.of("bootstrap.servers", getBootstrap()))) {
      waitUntil(
          "Kafka lists its broker", () -> getResult(admin.describeCluster().nodes()).size() == 1);
    }
  }

  /** Skips the test without Kafka's jars, except in CI. */
  public static void requireInstallation() {
    Assumptions.assumeTrue(
        Files.isDirectory(LIBRARY_DIRECTORY) || System.getenv("CI") != null,
        "Run .ci/install-kafka");
  }

  public String getBootstrap() {
    return "127.0.0.1:" + ports.getBasePort();
  }

  /** Starts broker 2 without waiting for it, and returns its data directory. */
  public Path startSecondBroker() throws IOException {
    Path dataDirectory = directory.resolve("data-2");
    Path configFile = directory.resolve("server-2.properties");
    if (secondBroker == null) {
      // The last value of a key applies.
      Files.writeString(
          configFile,
          Files.readString(directory.resolve("server.properties"))
              + "process.roles=broker\nnode.id=2\nlog.dirs=%s\nlisteners=PLAINTEXT://127.0.0.1:%d\n"
                  .formatted(dataDirectory, ports.getBasePort() + 2));
      formatStorage(configFile.toString());
    }
    secondBroker = startProcess(configFile.toString(), "reference-kafka-2.log");
    return dataDirectory;
  }

  public Process getSecondBroker() {
    return secondBroker;
  }

  private void formatStorage(String configFile) {
    CommandRun.startCommand(
            createCommand("kafka.tools.StorageTool", "format", "-t", clusterId, "-c", configFile))
        .assertExitCode(0);
  }

  private static Process startProcess(String configFile, String logName) throws IOException {
    Process started =
        createCommand("kafka.Kafka", configFile)
            .redirectErrorStream(true)
            .redirectOutput(new File("target", logName))
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(started::destroyForcibly));
    return started;
  }

  @Override
  public void close() {
    if (secondBroker != null) {
      secondBroker.destroyForcibly().onExit().join();
    }
    process.destroyForcibly().onExit().join();
    ports.close();
  }

  private static ProcessBuilder createCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                LIBRARY_DIRECTORY + "/*"));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command);
  }
}
