package io.tidelog.cli.config;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.security.SecuritySettings;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SettingsOptionsTest {
  private static final String SECRET = "8c1f04e7b29a65d3f0c47e1ba8925d36";

  @TempDir Path directory;

  @Test
  void flagsOverrideTheEnvironmentWhichOverridesTheFile() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.properties"), "node.id=1\nrpc.port=1\nhttp.port=1\n");
    assertEquals(
        Map.of("node.id", "1", "rpc.port", "2", "http.port", "3"),
        loadEntries(
            Map.of("TIDELOG_RPC_PORT", "2", "TIDELOG_HTTP_PORT", "2", "PATH", "/bin"),
            "--config",
            file.toString(),
            "--set",
            "http.port=3"));
  }

  @Test
  void readsAFileThatWindowsSaved() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.properties"), "\uFEFFnode.id = 7 \r\n\r\n# comment\r\n");
    assertEquals(
        7,
        new Settings(loadEntries(Map.of(), "--config", file.toString()))
            .getValue(NodeSettings.NODE_ID));
  }

  @Test
  void namesAFileThatCannotBeRead() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("node.properties"), "node.id=7", StandardCharsets.UTF_16);
    assertRejected("node.properties as a UTF-8", Map.of(), "--config", file.toString());
    assertRejected("missing", Map.of(), "--config", directory.resolve("missing").toString());
    assertRejected("exceeds", Map.of(), "--config", "/dev/zero");
  }

  @Test
  void suggestsTheKeyThatWasMisspelled() {
    assertRejected("Did you mean wal.capacity.bytes?", Map.of(), "--set", "wal.capacty.bytes=1");
    assertRejected("Did you mean wal.capacity.bytes?", Map.of(), "--set", "WAL_CAPACITY=1");
    assertRejected(
        "TIDELOG_RPC_PROT: Unknown setting rpc.prot. Did you mean rpc.port?",
        Map.of("TIDELOG_RPC_PROT", "1"));
    assertRejected("`tidelog settings`", Map.of(), "--set", "num.network.threads=1");
  }

  @Test
  void ignoresAnOrchestratorsVariables() {
    assertEquals(Map.of(), loadEntries(Map.of("TIDELOG_BROKER_SERVICE_HOST", "x")));
  }

  @Test
  void namesAnInvalidValueAndItsRange() {
    assertRejected(
        "rpc.port=70000: expected an integer from 1 to 65535", Map.of(), "--set", "rpc.port=70000");
  }

  @Test
  void refusesASecretAsAFlagWithoutPrintingIt() {
    assertFalse(
        assertRejected("TIDELOG_CLUSTER_SECRET", Map.of(), "--set", "cluster.secret=hunter2")
            .contains("hunter2"));
    assertFalse(
        assertRejected("process list", Map.of(), "--set", "broker/cluster.secret=hunter2")
            .contains("hunter2"));
    assertFalse(
        assertRejected("Did you mean cluster.secret?", Map.of(), "--set", "cluster.secrt=hunter2")
            .contains("hunter2"));
  }

  @Test
  void readsASecretFromItsFile() throws IOException {
    Path file = Files.writeString(directory.resolve("secret"), "\uFEFF" + SECRET + "\r\n");
    assertEquals(
        Map.of("broker/cluster.secret", SECRET),
        loadEntries(Map.of(), "--set", "broker/cluster.secret.file=" + file));
    assertEquals(
        Map.of("cluster.secret", SECRET),
        loadEntries(Map.of("TIDELOG_CLUSTER_SECRET_FILE", file.toString())));
    assertRejected(
        "only one",
        Map.of("TIDELOG_CLUSTER_SECRET_FILE", file.toString(), "TIDELOG_CLUSTER_SECRET", SECRET));
    assertRejected(
        "is empty",
        Map.of("TIDELOG_CLUSTER_SECRET_FILE", Files.writeString(file, "\n").toString()));
  }

  @ParameterizedTest
  @CsvSource({
    "cluster.secret=..., placeholder",
    "object.secret.key=<your key>, placeholder",
    "http.read.token=${TOKEN_FROM_THE_ENVIRONMENT}, placeholder",
    "kafka.admin.password=please-change-me-soon, placeholder",
    "cluster.secret=0123456789abcdef, at least 32",
    "http.operator.token=xxxxxxxxxxxxxxxxxxxx, at least 16",
    "cluster.secret=\"SECRET\", in quotes",
    "cluster.secret=SECRET # generated, comment",
    "'cluster.secret=\nSECRET', Line 2",
    "'cluster.secret=\nSECRET/SECRET==', Line 2",
    "cluster.secret.file=SECRET, Cannot read",
    "object.endpoints=https://user:SECRET@127.0.0.1, credentials in a URL"
  })
  void refusesAWeakOrMalformedSecretWithoutPrintingIt(String content, String expectedText)
      throws IOException {
    Path file =
        Files.writeString(directory.resolve("node.properties"), content.replace("SECRET", SECRET));
    assertFalse(
        assertRejected(expectedText, Map.of(), "--config", file.toString()).contains(SECRET));
  }

  @Test
  void acceptsChoicesInAnyLetterCase() {
    var settings =
        new Settings(
            loadEntries(
                Map.of("TIDELOG_KAFKA_ACL_MODE", "On", "TIDELOG_KAFKA_SASL_MECHANISMS", "plain")));
    assertEquals(SecuritySettings.AclMode.ON, settings.getValue(SecuritySettings.ACL_MODE));
    assertEquals(List.of("PLAIN"), settings.getValue(SecuritySettings.SASL_MECHANISMS));
  }

  @Test
  void refusesAnUnencryptedRemoteObjectStoreUnlessAllowed() {
    assertThrows(
        ConfigurationException.class,
        () ->
            SettingsOptions.createSettings(
                Map.of("object.endpoints", "http://192.0.2.1", "object.bucket", "log")));
    assertDoesNotThrow(
        () ->
            SettingsOptions.createSettings(
                Map.of(
                    "object.endpoints",
                    "http://192.0.2.1",
                    "cluster.allow.unencrypted",
                    "true",
                    "object.bucket",
                    "log")));
    assertDoesNotThrow(
        () ->
            SettingsOptions.createSettings(
                Map.of(
                    "object.endpoints",
                    "https://192.0.2.1,http://127.0.0.2",
                    "object.bucket",
                    "log")));
  }

  @Test
  void usesTheDefaultBucketOnlyAtPrivateHosts() {
    assertDoesNotThrow(
        () ->
            SettingsOptions.createSettings(
                Map.of(
                    "object.endpoints",
                    "https://[::1],https://10.0.0.1,https://object-service-0")));
    for (String endpoint : List.of("https://192.0.2.1", "https://s3.example.com")) {
      String message =
          assertThrows(
                  ConfigurationException.class,
                  () -> SettingsOptions.createSettings(Map.of("object.endpoints", endpoint)))
              .getMessage();
      assertTrue(message.startsWith("Set object.bucket"), message);
    }
  }

  @Test
  void rejectsAnUnknownScope() {
    assertRejected("unknown role 'brokers'", Map.of(), "--set", "brokers/log.level=warn");
  }

  private static Map<String, String> loadEntries(
      Map<String, String> environment, String... arguments) {
    return CommandLine.populateCommand(new SettingsOptions(), arguments)
        .loadEntries(environment, ClusterDefinition::removeScope);
  }

  @CanIgnoreReturnValue
  private static String assertRejected(
      String expectedText, Map<String, String> environment, String... arguments) {
    String message =
        assertThrows(ConfigurationException.class, () -> loadEntries(environment, arguments))
            .getMessage();
    assertTrue(message.contains(expectedText), message);
    return message;
  }
}
