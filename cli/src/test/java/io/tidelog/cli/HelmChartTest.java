package io.tidelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tidelog.broker.network.ListenerDefinition;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.broker.security.SecuritySettings;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cli.kubernetes.ScaleKubernetesCommand;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.metadata.model.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
            settings.getValue(NodeSettings.HTTP_PORT),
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
    assertEquals("--readers=2:40", listAutoscalerArguments().getLast());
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
  void requiresAnEvenSpreadOfTheVolumeServicesOverZones() throws Exception {
    renderChart(ENDPOINT, "settings.volume\\.backend=service");
    assertEquals(
        List.of("DoNotSchedule", "DoNotSchedule", "ScheduleAnyway"),
        Stream.of("volume-service", "controller", "broker")
            .map(role -> getPods(role).findValue("whenUnsatisfiable").asText())
            .toList());

    renderChart(ENDPOINT, "settings.volume\\.backend=service", "separateZones=false");
    assertEquals(
        "ScheduleAnyway", getPods("volume-service").findValue("whenUnsatisfiable").asText());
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
    assertTrue(loadSettings().hasValue(VolumeSettings.EMULATION_ENABLED), "0.4.0 defaults to true");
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

    assertNull(getPods("broker").get("replicas"));
    List<String> arguments = listAutoscalerArguments();
    var command = new CommandLine(new ScaleKubernetesCommand());
    assertEquals(command.getCommandName(), arguments.getFirst());
    assertEquals(
        loadSettings().getValue(ClusterSettings.AUTOSCALE_MIN_BROKERS)
            + ":"
            + loadSettings().getValue(ClusterSettings.AUTOSCALE_MAX_BROKERS),
        command
            .parseArgs(arguments.stream().skip(1).toArray(String[]::new))
            .matchedOptionValue("--brokers", ""));
    assertEquals(
        "[[\"broker\"], [\"broker\"]]",
        getResource("Role", "autoscaler").findValues("resourceNames").toString());
  }

  @Test
  void givesEveryPodTheDefaultsUnlessItsRoleOverridesThem() throws Exception {
    renderChart(
        ENDPOINT,
        "settings.volume\\.backend=service",
        "autoscaler.enabled=true",
        "imagePullSecrets={registry}",
        "tolerations[0].key=all",
        "broker.tolerations[0].key=brokers",
        "storageClass=standard",
        "volumeService.storageClass=nvme");

    for (JsonNode pods :
        List.of(
            getPods("controller"),
            getPods("volume-service"),
            getResource("Deployment", "autoscaler"))) {
      assertEquals("[{\"key\":\"all\"}]", pods.findValue("tolerations").toString());
      assertEquals("[{\"name\":\"registry\"}]", pods.findValue("imagePullSecrets").toString());
    }
    assertEquals("[{\"key\":\"brokers\"}]", getPods("broker").findValue("tolerations").toString());
    assertEquals("standard", getPods("controller").findValue("storageClassName").asText());
    assertEquals("nvme", getPods("volume-service").findValue("storageClassName").asText());
  }

  @Test
  void advertisesEachBrokersOwnExternalService() throws Exception {
    renderChart(
        ENDPOINT,
        "external.enabled=true",
        "external.host=kafka.example.com",
        "external.type=NodePort",
        "autoscaler.enabled=true");
    JsonNode service = getResource("Service", "external-broker-7").get("spec");
    assertEquals(
        "broker-7", service.get("selector").get("statefulset.kubernetes.io/pod-name").asText());
    assertEquals(
        Map.of("EXTERNAL", new Address("kafka.example.com", service.findValue("nodePort").asInt())),
        ListenerDefinition.getAdvertisedAddresses(loadSettings()));
    assertEquals(
        31_000, getResource("Service", "external-bootstrap").findValue("nodePort").asInt());
    assertEquals(
        31_120, getResource("Service", "external-broker-119").findValue("nodePort").asInt());
    assertTrue(
        getResource("NetworkPolicy", "tidelog").findValuesAsText("port").contains("external"));

    renderChart(ENDPOINT, "external.enabled=true", "external.host=kafka.example.com");
    assertEquals(
        Map.of("EXTERNAL", new Address("broker-7.kafka.example.com", 9095)),
        ListenerDefinition.getAdvertisedAddresses(loadSettings()));
    assertEquals(
        "broker-2.kafka.example.com",
        getResource("Service", "external-broker-2")
            .findValue("external-dns.alpha.kubernetes.io/hostname")
            .asText());
  }

  @Test
  void refusesExternalAccessWithoutAuthentication() {
    AssertionError error =
        assertThrows(
            AssertionError.class,
            () ->
                renderChart(
                    ENDPOINT,
                    "external.enabled=true",
                    "external.host=a",
                    "settings.kafka\\.allow\\.unauthenticated=true"));
    assertTrue(error.getMessage().contains("needs clients to authenticate"), error::getMessage);
  }

  @Test
  void scrapesTheJobsOfThePrometheusConfiguration() throws Exception {
    renderChart(ENDPOINT, "monitoring.podMonitors=true", "monitoring.namespace=prometheus");

    for (JsonNode job :
        new YAMLMapper()
            .readTree(Path.of("../deploy/monitoring/prometheus.yaml").toFile())
            .get("scrape_configs")) {
      JsonNode monitor = getResource("PodMonitor", job.get("job_name").asText());
      assertEquals(job.path("metrics_path").asText("/metrics"), monitor.findValue("path").asText());
      assertEquals(job.get("job_name"), monitor.findValue("replacement"));
    }
    assertEquals(
        "prometheus",
        getResource("NetworkPolicy", "tidelog").findValue("kubernetes.io/metadata.name").asText());
  }

  private List<String> listAutoscalerArguments() {
    return getResource("Deployment", "autoscaler")
        .findValue("args")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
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

  /** Returns the settings of the pod broker-7. */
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
                    variable ->
                        variable.findValue("secretKeyRef") != null
                            ? PASSWORD
                            : variable
                                .path("value")
                                .asText("7")
                                .replace("$(POD_NAME)", "broker-7")));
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
