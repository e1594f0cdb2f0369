package io.tidelog.link.control;

import io.tidelog.link.control.SourceCluster.ConfigValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Chooses the overrides with which a topic has the same effective configs as on the source. One
 * instance serves one pass over the topics.
 */
final class TopicConfigTranslator {
  /** {@code omissions} describes each of the source's settings that the topic does not get. */
  record Translation(Map<String, String> overrides, List<String> omissions) {}

  /** These describe the source's brokers and disks. */
  private static final Pattern STORAGE_KEY =
      Pattern.compile(".*\\.throttled\\.replicas|remote\\..*|local\\.retention\\..*");

  private static final String NO_LIMIT = Long.toString(Long.MAX_VALUE);

  private final TargetCluster target;
  private final Map<String, String> defaults;

  /** Most topics have equal configs. */
  private final Map<Map<String, ConfigValue>, Translation> translations = new HashMap<>();

  TopicConfigTranslator(TargetCluster target) {
    this.target = target;
    defaults = target.getDefaultConfigs();
  }

  Translation translateConfigs(Map<String, ConfigValue> sourceConfigs) {
    return translations.computeIfAbsent(sourceConfigs, this::computeTranslation);
  }

  private Translation computeTranslation(Map<String, ConfigValue> sourceConfigs) {
    Map<String, String> overrides = new TreeMap<>();
    List<String> omissions = new ArrayList<>();
    Map<String, ConfigValue> configs = new TreeMap<>(sourceConfigs);
    // Kafka before 3.6 has one limit for both directions. Up to 3.9, it replaces an unset one.
    ConfigValue difference = configs.remove("message.timestamp.difference.max.ms");
    if (difference != null) {
      for (String key :
          List.of("message.timestamp.before.max.ms", "message.timestamp.after.max.ms")) {
        configs.merge(
            key,
            difference,
            (own, _) ->
                own.value().equals(NO_LIMIT) && !difference.value().equals(NO_LIMIT)
                    ? difference
                    : own);
      }
    }
    configs.forEach(
        (key, config) -> {
          if (STORAGE_KEY.matcher(key).matches() || !defaults.containsKey(key)) {
            if (config.isOverride()) {
              omissions.add("The setting " + key + " has no meaning here");
            }
          } else if (config.isOverride() || !config.value().equals(defaults.get(key))) {
            String error = target.findConfigError(Map.of(key, config.value()));
            if (error == null) {
              overrides.put(key, config.value());
            } else {
              omissions.add("The setting " + key + " is invalid here (" + error + ")");
            }
          }
        });
    return new Translation(overrides, omissions);
  }
}
