package io.tidelog.broker.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.history.RetentionPolicy;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicDefaultSettingsTest {
  @Test
  void readsAnEmptyCleanupPolicyAsKeepingEverything() {
    Map<String, String> defaults = readDefaults("log.cleanup.policy", "");
    assertEquals(Map.of("cleanup.policy", ""), defaults);
    assertFalse(
        RetentionPolicy.UNLIMITED.keepsMoreThan(RetentionPolicy.parsePolicy(defaults, false)));
  }

  @ParameterizedTest
  @CsvSource({
    "log.retention.ms,0",
    "log.retention.minutes,00",
    "log.retention.hours,0",
    "log.retention.hours,''"
  })
  void refusesAZeroOrEmptyRetention(String key, String value) {
    String message =
        assertThrows(ConfigurationException.class, () -> readDefaults(key, value)).getMessage();
    assertTrue(message.contains(key), message);
    assertEquals(Map.of("retention.ms", "-1"), readDefaults(key, "-1"));
  }

  private static Map<String, String> readDefaults(String key, String value) {
    return TopicDefaultSettings.getTopicDefaults(new Settings(Map.of(key, value)));
  }
}
