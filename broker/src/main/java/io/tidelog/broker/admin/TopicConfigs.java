package io.tidelog.broker.admin;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicDefaultEntries;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.storage.internals.log.LogConfig;

/**
 * Validates topic settings and resolves them against Kafka's defaults.
 * docs/reference/compatibility.md says of each setting whether it is honored or has no meaning
 * here.
 */
public final class TopicConfigs {
  private static final int MAX_VALUE_LENGTH = 4096;
  private static final LogConfig DEFAULTS = new LogConfig(Map.of());

  private static final ConfigDef DEFINITIONS = LogConfig.configDefCopy();

  private TopicConfigs() {}

  /** Returns every public topic setting. */
  static List<ConfigDef.ConfigKey> listDefinitions() {
    return DEFINITIONS.configKeys().values().stream().filter(key -> !key.internalConfig).toList();
  }

  /**
   * Returns the effective settings. Parses the overrides, so keep the result with the Topic
   * instance.
   */
  public static LogConfig getEffectiveConfig(Topic topic) {
    Map<String, String> configs = topic.resolveConfigs();
    return configs.isEmpty() ? DEFAULTS : new LogConfig(configs, topic.configs().keySet());
  }

  /** Returns the value of every public setting for a topic without overrides. */
  public static Map<String, String> describeDefaults(ClusterView view) {
    Map<String, String> defaults = new TreeMap<>();
    for (ConfigDef.ConfigKey key : listDefinitions()) {
      defaults.put(key.name, String.valueOf(ConfigDef.convertToString(key.defaultValue, key.type)));
    }
    defaults.putAll(TopicDefaultEntries.resolveDefaults(view.entries()));
    return defaults;
  }

  /** Throws {@link InvalidConfigurationException} unless a topic may have these overrides. */
  public static void validateOverrides(Map<String, String> overrides) {
    overrides.forEach(
        (key, value) -> {
          // These lists name every replica. No response can carry a longer string.
          int maxLength =
              key.endsWith(".replication.throttled.replicas") ? Short.MAX_VALUE : MAX_VALUE_LENGTH;
          if (value.length() > maxLength) {
            throw new InvalidConfigurationException(
                "The value of "
                    + key
                    + " has "
                    + value.length()
                    + " characters; the limit is "
                    + maxLength);
          }
        });
    LogConfig.validateNames(overrides);
    Map<String, Object> values;
    try {
      values = DEFINITIONS.parse(overrides);
    } catch (ConfigException e) {
      throw new InvalidConfigurationException(e.getMessage(), e);
    }
    LogConfig.validateValues(values);
  }
}
