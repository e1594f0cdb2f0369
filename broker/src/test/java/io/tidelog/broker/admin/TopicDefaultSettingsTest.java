package io.tidelog.broker.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.history.RetentionPolicy;
import java.util.List;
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

  @ParameterizedTest
  @CsvSource({
    "log.retention.ms,30d,2592000000",
    "log.retention.hours,2 D,172800000",
    "log.retention.bytes,10GiB,10737418240",
    "log.retention.bytes,010,010",
    "message.max.bytes,2MiB,2097152",
    "log.cleanup.policy,'COMPACT,Delete','compact,delete'",
    "compression.type,LZ4,lz4",
    "log.message.timestamp.type,logappendtime,LogAppendTime",
    "log.cleaner.min.cleanable.ratio,0.5,0.5"
  })
  void acceptsUnitsAndAnyLetterCase(String key, String value, String expected) {
    assertEquals(List.of(expected), List.copyOf(readDefaults(key, value).values()));
  }

  @ParameterizedTest
  @CsvSource({"log.retention.ms,0d", "log.retention.hours,30min", "message.max.bytes,4GiB"})
  void refusesAQuantityOutsideTheRangeOfItsKey(String key, String value) {
    assertThrows(ConfigurationException.class, () -> readDefaults(key, value));
  }

  private static Map<String, String> readDefaults(String key, String value) {
    return TopicDefaultSettings.getTopicDefaults(new Settings(Map.of(key, value)));
  }
}
