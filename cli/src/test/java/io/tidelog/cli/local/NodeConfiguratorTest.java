package io.tidelog.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.config.SettingsCatalog;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeConfiguratorTest {
  private static final ClusterDirectory DIRECTORY = new ClusterDirectory(Path.of("/cluster"));

  @Test
  void theLargestClusterUsesDistinctPortsWithinItsRange() {
    ClusterDefinition definition = ClusterDefinition.of(9092, 1, 1, Map.of());
    for (Role role : Role.values()) {
      definition = definition.withNodeCount(role, PortLayout.getMaxNodeCount(role));
    }
    var configurator = new NodeConfigurator(DIRECTORY, definition);
    List<Integer> ports =
        definition.listNodes().stream()
            .flatMap(node -> configurator.getDefaultPorts(node).entrySet().stream())
            .filter(entry -> !entry.getKey().equals(ListenerSettings.BOOTSTRAP_PORT.key()))
            .map(Map.Entry::getValue)
            .toList();
    assertEquals(9092, configurator.getBootstrapAddress(Role.BROKER).port());
    assertEquals(9093, configurator.getBootstrapAddress(Role.READER).port());
    assertEquals(ports.size(), Set.copyOf(ports).size());
    assertTrue(ports.stream().allMatch(port -> port > 9093 && port <= 9092 + 999), ports::toString);
  }

  @Test
  void theNarrowestScopeApplies() {
    var configurator =
        new NodeConfigurator(
            DIRECTORY,
            ClusterDefinition.of(
                9092,
                13,
                1,
                Map.of(
                    "log.level",
                    "warn",
                    "broker/log.level",
                    "debug",
                    "broker-1/log.level",
                    "trace")));
    assertEquals(
        List.of("warn", "debug", "trace"),
        Stream.of(
                new NodeId(Role.CONTROLLER, 0),
                new NodeId(Role.BROKER, 12),
                new NodeId(Role.BROKER, 1))
            .map(node -> configurator.getNodeEntries(node).get("log.level"))
            .toList());
  }

  @Test
  void onlyALocalClusterEnablesTheVolumeEmulationByItself() {
    var node = new NodeId(Role.VOLUME_SERVICE, 0);
    String key = VolumeSettings.EMULATION_ENABLED.key();
    ClusterDefinition definition = ClusterDefinition.of(9092, 1, 1, Map.of());
    ClusterDefinition overridden = definition.withSettings(Map.of(key, "false"));

    assertEquals(false, new Settings(Map.of()).getValue(VolumeSettings.EMULATION_ENABLED));
    assertEquals("true", new NodeConfigurator(DIRECTORY, definition).getNodeEntries(node).get(key));
    assertEquals(
        "false", new NodeConfigurator(DIRECTORY, overridden).getNodeEntries(node).get(key));
  }

  @Test
  void everyDerivedSettingIsValid() {
    ClusterDefinition definition =
        ClusterDefinition.of(9092, 1, 3, AutoscaleRange.parseRange("1:4").toSettings());
    var configurator = new NodeConfigurator(DIRECTORY, definition);
    definition
        .listNodes()
        .forEach(
            node ->
                configurator
                    .getNodeEntries(node)
                    .forEach(
                        (key, value) ->
                            SettingsCatalog.validateEntry(key, value, node.toString())));
    assertTrue(
        configurator
            .getNodeEntries(new NodeId(Role.CONTROLLER, 0))
            .get("autoscale.provisioner.command")
            .contains(",scale,"));
  }

  @Test
  void rejectsAnInvalidBasePort() {
    assertEquals(
        "Invalid --port 70000: expected 1 to 64536.",
        assertThrows(
                ConfigurationException.class, () -> ClusterDefinition.of(70_000, 1, 1, Map.of()))
            .getMessage());
  }

  @Test
  void rejectsAnInvalidAutoscaleRange() {
    for (String text : List.of("3", "0:3", "4:3", "1:999", "a:b")) {
      assertThrows(ConfigurationException.class, () -> AutoscaleRange.parseRange(text), text);
    }
  }
}
