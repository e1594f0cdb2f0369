package io.tidelog.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.emulator.object.ObjectServiceSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Keeps the manifests consistent with the settings and their defaults. */
class KubernetesManifestsTest {
  private static final Path DIRECTORY = Path.of("../deploy/kubernetes");
  private final Settings settings = loadSettings(Map.of());

  @Test
  void addressesNameEveryPodAndItsPort() throws IOException {
    int rpcPort = settings.getValue(NodeSettings.RPC_PORT);
    assertEquals(
        listAddresses("controller", "", rpcPort).toString(),
        settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES).toString());
    assertEquals(
        listAddresses("volume-service", "", rpcPort).toString(),
        settings.getValue(VolumeSettings.SERVICE_ADDRESSES).toString());
    assertEquals(
        listAddresses("object-service", "https://", settings.getValue(ObjectServiceSettings.PORT))
            .toString(),
        settings.getValue(ObjectStoreSettings.ENDPOINTS).toString());
  }

  @Test
  void podsDeclareThePortsThatNodesBind() throws IOException {
    assertEquals(
        Map.of(
            "rpc",
            settings.getValue(NodeSettings.RPC_PORT),
            "http",
            settings.getValue(ProcessSettings.HTTP_PORT)),
        readPorts("node-patch"));
    assertEquals(
        Map.of("kafka", settings.getValue(ListenerSettings.KAFKA_PORT)), readPorts("broker"));
  }

  @Test
  void theEnvironmentIdentifiesEachNode() throws IOException {
    Settings nodeSettings =
        loadSettings(
            readResource("node-patch", "StatefulSet")
                .findValue("env")
                .valueStream()
                .collect(Collectors.toMap(variable -> variable.get("name").asText(), _ -> "7")));
    assertEquals(7, nodeSettings.getValue(NodeSettings.NODE_ID));
    assertEquals("7", nodeSettings.getValue(NodeSettings.ADVERTISED_HOST));
  }

  @Test
  void aTerminatingBrokerHasTimeToDrain() throws IOException {
    long gracePeriodSeconds =
        readResource("broker", "StatefulSet").findValue("terminationGracePeriodSeconds").asLong();
    assertTrue(gracePeriodSeconds * 1000 > settings.getValue(ProcessSettings.SHUTDOWN_TIMEOUT_MS));
  }

  @Test
  void theAutoscalerHasTheControllersBounds() throws IOException {
    JsonNode autoscaler = readResource("autoscaler", "HorizontalPodAutoscaler").get("spec");
    assertEquals(
        settings.getValue(SupervisorSettings.AUTOSCALE_MIN_BROKERS),
        autoscaler.get("minReplicas").asInt());
    assertEquals(
        settings.getValue(SupervisorSettings.AUTOSCALE_MAX_BROKERS),
        autoscaler.get("maxReplicas").asInt());
  }

  private static Settings loadSettings(Map<String, String> environment) {
    SettingsOptions options =
        CommandLine.populateCommand(
            new SettingsOptions(), "--config", DIRECTORY.resolve("tidelog.properties").toString());
    return new Settings(options.loadEntries(environment, key -> key));
  }

  private static List<String> listAddresses(String role, String prefix, int port)
      throws IOException {
    JsonNode statefulSet = readResource(role, "StatefulSet");
    return IntStream.range(0, statefulSet.at("/spec/replicas").asInt())
        .mapToObj(
            index ->
                "%s%s-%d.%s:%d"
                    .formatted(
                        prefix,
                        statefulSet.at("/metadata/name").asText(),
                        index,
                        statefulSet.at("/spec/serviceName").asText(),
                        port))
        .toList();
  }

  private static Map<String, Integer> readPorts(String fileName) throws IOException {
    return readResource(fileName, "StatefulSet")
        .findValue("ports")
        .valueStream()
        .collect(
            Collectors.toMap(
                port -> port.get("name").asText(), port -> port.get("containerPort").asInt()));
  }

  private static JsonNode readResource(String fileName, String kind) throws IOException {
    try (var resources =
        new YAMLMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(DIRECTORY.resolve(fileName + ".yaml").toFile())) {
      return resources.readAll().stream()
          .filter(resource -> resource.get("kind").asText().equals(kind))
          .findFirst()
          .orElseThrow();
    }
  }
}
