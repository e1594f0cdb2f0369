package io.tidelog.emulator.object;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreContract;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Runs the contract against another S3 server. The system property {@code s3.config} names a
 * properties file with its object.endpoints, object.bucket, object.access.key and
 * object.secret.key.
 */
@EnabledIfSystemProperty(named = "s3.config", matches = ".+")
final class ExternalS3ContractTest extends ObjectStoreContract {
  private ObjectStore store;

  @BeforeEach
  void openStore() throws IOException {
    var properties = new Properties();
    try (var reader = Files.newBufferedReader(Path.of(System.getProperty("s3.config")))) {
      properties.load(reader);
    }
    store =
        new S3ObjectStore(
            new Settings(
                properties.stringPropertyNames().stream()
                    .collect(Collectors.toMap(key -> key, properties::getProperty))),
            "test",
            8);
  }

  @AfterEach
  void deleteObjectsAndCloseStore() {
    listAllObjects("").stream()
        .map(ObjectStore.ObjectSummary::key)
        .gather(Gatherers.windowFixed(1000))
        .forEach(keys -> awaitResult(store.deleteObjects(keys)));
    store.close();
  }

  @Override
  protected ObjectStore getStore() {
    return store;
  }
}
