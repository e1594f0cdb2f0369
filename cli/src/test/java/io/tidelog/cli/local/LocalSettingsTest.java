package io.tidelog.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.rpc.RpcSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The settings of a remote cluster must not reach a local cluster or its commands. */
class LocalSettingsTest {
  @TempDir Path directory;

  @Test
  void directoryOptionOverridesRemoteAddressesAndSecret() throws IOException {
    new ClusterDirectory(directory)
        .createDefinition(ClusterDefinition.of(9092, 1, 1, Map.of("cluster.secret", "local")));
    Path file =
        Files.writeString(
            directory.resolve("remote.properties"),
            "controller.addresses=127.0.0.1:1\ncluster.secret=the-secret-of-the-remote-cluster-0123\nlog.level=debug\n");
    Settings settings =
        CommandLine.populateCommand(
                new TargetOptions(), "--dir", directory.toString(), "--config", file.toString())
            .loadSettings();
    assertEquals(
        "[127.0.0.1:9097]",
        settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES).toString());
    assertEquals("local", settings.getValue(RpcSettings.CLUSTER_SECRET));
    assertEquals("debug", settings.getValue(ProcessSettings.LOG_LEVEL));
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller.addresses", "broker/controller.addresses"})
  void rejectsRemoteControllersForLocalNodes(String key) {
    SettingsOptions options =
        CommandLine.populateCommand(new SettingsOptions(), "--set", key + "=127.0.0.1:1");
    String message =
        assertThrows(ConfigurationException.class, () -> ClusterDefinition.loadSettings(options))
            .getMessage();
    assertTrue(message.contains(key + " selects a remote cluster"), message);
  }
}
