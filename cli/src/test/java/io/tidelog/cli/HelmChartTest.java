package io.tidelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.broker.security.SecuritySettings;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.controller.supervisor.SupervisorSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Renders the chart, and checks it against the settings and their defaults. */
class HelmChartTest {
  private static final Path HELM = Path.of("../.tools/helm/bin/helm");
  private static final String ENDPOINT =
      "settings.object\\.endpoints=https://rgw.example.com,settings.object\\.bucket=log";
  private static final String PASSWORD = "0123456789abcdef";

  private List<JsonNode> resources;

  @Test
  void keepsTheQuorumAndSeparatesWritersFromStandbysByDefault() throws Exception {
    renderChart(ENDPOINT);

    assertEquals("OnDelete", getPods("controller").at("/updateStrategy/type").asText());
    for (String role : List.of("broker", "controller")) {
      assertEquals(
          "kubernetes.io/hostname",
          getPods(role)
              .findValue("requiredDuringSchedulingIgnoredDuringExecution")
              .at("/0/topologyKey")
              .asText());
      assertTrue(getPods(role).findValue("runAsNonRoot").asBoolean());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rbd", "device", "ec2"})
  void givesEachPodValidSettings(String backend) throws Exception {
    renderChart(ENDPOINT, "settings.volume\\.backend=" + backend);

    Settings settings = loadSettings();
    assertEquals(backend, settings.getValue(VolumeSettings.BACKEND));
    assertEquals(7, settings.getValue(NodeSettings.NODE_ID));
    assertEquals(
        Map.of(
            "rpc",
            settings.getValue(NodeSettings.RPC_PORT),
            "http",
            settings.getValue(ProcessSettings.HTTP_PORT),
            "kafka",
            settings.getValue(ListenerSettings.KAFKA_PORT)),
        getPods("broker")
            .findValue("ports")
            .valueStream()
            .collect(
                Collectors.toMap(
                    port -> port.get("name").asText(), port -> port.get("containerPort").asInt())));
    assertTrue(
        getPods("broker").findValue("terminationGracePeriodSeconds").asLong() * 1000
            > settings.getValue(ProcessSettings.SHUTDOWN_TIMEOUT_MS));
  }

  @Test
  void runsReadersWithoutAccessToVolumes() throws Exception {
    renderChart(ENDPOINT);
    assertTrue(resources.stream().noneMatch(resource -> resource.toString().contains("reader")));

    renderChart(ENDPOINT, "settings.volume\\.backend=device", "reader.replicas=2");
    assertEquals(2, getPods("reader").get("replicas").asInt());
    assertTrue(getPods("reader").findValue("runAsNonRoot").asBoolean());
    assertFalse(getPods("reader").toString().contains("hostPath"));
    assertEquals(getPods("broker").findValue("ports"), getPods("reader").findValue("ports"));
    assertEquals(
        getPods("reader").at("/selector/matchLabels"),
        getResource("Service", "reader-bootstrap").at("/spec/selector"));

    renderChart(ENDPOINT, "reader.replicas=2", "reader.autoscaler.enabled=true");
    assertFalse(getPods("reader").has("replicas"));
    assertTrue(getPods("broker").has("replicas"));
    assertEquals(
        2, getResource("HorizontalPodAutoscaler", "reader").at("/spec/minReplicas").asInt());
  }

  @Test
  void requiresTlsAndSaslUnlessTheSettingsChooseOtherwise() throws Exception {
    renderChart(ENDPOINT);
    Settings settings = loadSettings();
    assertFalse(settings.getValue(SecuritySettings.ALLOW_UNAUTHENTICATED));
    assertTrue(settings.getValue(SecuritySettings.SASL_MECHANISMS).contains("SCRAM-SHA-256"));
    assertEquals(
        "/etc/tidelog-tls/tls.crt", settings.getValue(SecuritySettings.TLS_CERTIFICATE_FILE));
    assertEquals(PASSWORD, settings.getValue(SecuritySettings.ADMIN_PASSWORD));

    for (String choice :
        List.of("allow\\.unauthenticated=true", "tls\\.client\\.trust\\.file=ca.crt")) {
      renderChart(ENDPOINT, "settings.kafka\\." + choice);
      assertEquals(List.of(), loadSettings().getValue(SecuritySettings.SASL_MECHANISMS));
      assertEquals("", loadSettings().getValue(SecuritySettings.ADMIN_PASSWORD));
    }
  }

  @Test
  void addsCapabilityOnlyForWatchdog() throws Exception {
    renderChart(ENDPOINT);
    assertEquals("[\"SYS_PTRACE\"]", getPods("broker").findValue("add").toString());
    assertNull(getPods("controller").findValue("add"));

    renderChart(ENDPOINT, "broker.watchdog=false");
    assertNull(getPods("broker").findValue("add"));
    assertTrue(getPods("broker").findValuesAsText("name").contains("TIDELOG_WATCHDOG_ENABLED"));
  }

  @Test
  void keepsAllPodsInOneZoneOnlyIfVolumesAreZonal() throws Exception {
    renderChart(ENDPOINT);
    assertNull(getPods("controller").findValue("podAffinity"));

    renderChart(ENDPOINT, "settings.volume\\.backend=ec2");
    for (String role : List.of("broker", "controller")) {
      assertEquals(
          List.of("topology.kubernetes.io/zone"),
          getPods(role).findValue("podAffinity").findValuesAsText("topologyKey"));
    }
  }

  @Test
  void admitsOnlyItsOwnPodsAndLabeledClients() throws Exception {
    renderChart("standIns.enabled=true");
    // Selectors in one element of `from` must both match; separate elements are alternatives.
    JsonNode expected =
        new YAMLMapper()
            .readTree(
                """
                podSelector: {matchLabels: {app.kubernetes.io/name: tidelog}}
                ingress:
                  - from: [{podSelector: {matchLabels: {app.kubernetes.io/name: tidelog}}}]
                  - from:
                      - namespaceSelector: {matchLabels: {tidelog-client: "true"}}
                        podSelector: {matchLabels: {tidelog-client: "true"}}
                    ports: [{port: kafka}, {port: http}]
                """);

    assertEquals(expected, getResource("NetworkPolicy", "tidelog").get("spec"));
    for (String role : List.of("broker", "controller", "volume-service", "object-service")) {
      JsonNode labels = getPods(role).at("/template/metadata/labels");
      assertEquals("tidelog", labels.get("app.kubernetes.io/name").asText());
      assertNull(getPods(role).findValue("hostNetwork"));
    }
  }

  @Test
  void addressesEveryPod() throws Exception {
    renderChart("standIns.enabled=true", "standIns.replicas=2", "controller.replicas=5");

    Settings settings = loadSettings();
    int rpcPort = settings.getValue(NodeSettings.RPC_PORT);
    assertEquals(
        listAddresses("controller", "", rpcPort),
        settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES).toString());
    assertEquals(
        listAddresses("volume-service", "", rpcPort),
        settings.getValue(VolumeSettings.SERVICE_ADDRESSES).toString());
    assertEquals(
        listAddresses("object-service", "https://", settings.getValue(ObjectServiceSettings.PORT)),
        settings.getValue(ObjectStoreSettings.ENDPOINTS).toString());
  }

  @Test
  void runsVolumeServicesWithoutTheEmulatorAndAddsOneWithoutRestartingTheBrokers()
      throws Exception {
    renderChart(ENDPOINT, "settings.volume\\.backend=service");
    assertFalse(loadSettings().getValue(VolumeSettings.EMULATION_ENABLED));
    assertEquals(
        listAddresses("volume-service", "", loadSettings().getValue(NodeSettings.RPC_PORT)),
        loadSettings().getValue(VolumeSettings.SERVICE_ADDRESSES).toString());
    assertEquals("OnDelete", getPods("volume-service").at("/updateStrategy/type").asText());
    JsonNode brokers = getPods("broker");

    renderChart(ENDPOINT, "settings.volume\\.backend=service", "volumeService.replicas=4");

    assertEquals(4, getPods("volume-service").get("replicas").asInt());
    assertEquals(brokers, getPods("broker"));
  }

  @Test
  void leavesTheBrokerCountToAnAutoscalerWithTheControllersBounds() throws Exception {
    renderChart(ENDPOINT, "autoscaler.enabled=true");

    JsonNode autoscaler = getResource("HorizontalPodAutoscaler", "broker").get("spec");
    assertNull(getPods("broker").get("replicas"));
    assertEquals(
        loadSettings().getValue(SupervisorSettings.AUTOSCALE_MIN_BROKERS),
        autoscaler.get("minReplicas").asInt());
    assertEquals(
        loadSettings().getValue(SupervisorSettings.AUTOSCALE_MAX_BROKERS),
        autoscaler.get("maxReplicas").asInt());
  }

  private void renderChart(String... values) throws Exception {
    assumeTrue(Files.exists(HELM) || System.getenv("CI") != null, ".ci/run installs Helm");
    Process helm =
        new ProcessBuilder(
                HELM.toString(), "template", "../deploy/helm", "--set", String.join(",", values))
            .start();
    resources =
        new YAMLMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(helm.getInputStream())
            .readAll();
    assertEquals(0, helm.waitFor(), new String(helm.getErrorStream().readAllBytes(), UTF_8));
  }

  /** Gives each of a broker's environment variables the value 7, unless it is a secret. */
  private Settings loadSettings() throws IOException {
    Path file =
        Files.writeString(
            Path.of("target", "helm.properties"),
            getResource("ConfigMap", "tidelog").at("/data/tidelog.properties").asText());
    Map<String, String> environment =
        getPods("broker")
            .findValue("env")
            .valueStream()
            .collect(
                Collectors.toMap(
                    variable -> variable.get("name").asText(),
                    variable -> variable.findValue("secretKeyRef") == null ? "7" : PASSWORD));
    return new Settings(
        CommandLine.populateCommand(new SettingsOptions(), "--config", file.toString())
            .loadEntries(environment, key -> key));
  }

  private String listAddresses(String role, String prefix, int port) {
    JsonNode pods = getPods(role);
    return IntStream.range(0, pods.get("replicas").asInt())
        .mapToObj(
            index ->
                "%s%s-%d.%s:%d"
                    .formatted(prefix, role, index, pods.get("serviceName").asText(), port))
        .toList()
        .toString();
  }

  private JsonNode getPods(String role) {
    return getResource("StatefulSet", role).get("spec");
  }

  private JsonNode getResource(String kind, String name) {
    return resources.stream()
        .filter(
            resource ->
                resource.path("kind").asText().equals(kind)
                    && resource.at("/metadata/name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
