package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ConfigEntries;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.TopicDefaultEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.server.config.ConfigSynonym;
import org.apache.kafka.server.config.ServerTopicConfigSynonyms;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.jspecify.annotations.Nullable;

/** The cluster's topic defaults in one view, as DescribeConfigs reports them. Immutable. */
final class TopicDefaults {
  /**
   * A broker config that sets the default of {@code topicKey}.
   *
   * @param precedence the lowest one applies if several are set
   */
  record Synonym(String topicKey, int precedence, ConfigSynonym definition) {
    /** Returns the value in the topic setting's unit, or throws InvalidConfigurationException. */
    String convertValue(String value) {
      // Kafka's converters turn a malformed number of hours into 0, which would expire every
      // record.
      if (precedence > 0 && !value.matches("-?\\d{1,9}|" + Integer.MAX_VALUE)) {
        throw new InvalidConfigurationException(
            "The value of " + definition.name() + " must be an integer");
      }
      String converted =
          precedence > 0 && value.equals("-1") ? value : definition.converter().apply(value);
      TopicConfigs.validateOverrides(Map.of(topicKey, converted));
      return converted;
    }

    /** Stricter than {@link #convertValue}, which must accept every stored value. */
    void validateNewValue(String value) {
      String converted = convertValue(value);
      if (topicKey.equals(TopicConfig.RETENTION_MS_CONFIG)
          && Long.parseLong(converted.trim()) == 0) {
        throw new InvalidConfigurationException(
            definition.name()
                + "=0 would delete every record; expected -1 for no limit, or at least 1");
      }
    }
  }

  private static final Map<String, Synonym> SYNONYMS_BY_NAME = new TreeMap<>();

  static {
    ServerTopicConfigSynonyms.ALL_TOPIC_CONFIG_SYNONYMS.forEach(
        (topicKey, synonyms) ->
            synonyms.forEach(
                synonym ->
                    SYNONYMS_BY_NAME.put(
                        synonym.name(),
                        new Synonym(topicKey, synonyms.indexOf(synonym), synonym))));
  }

  private final List<ConfigDescription> descriptions;

  TopicDefaults(ClusterView view) {
    Map<String, String> dynamicValues = ConfigEntries.createForBrokers().getOverrides(view, "");
    Map<String, String> staticValues =
        TopicDefaultEntries.readDefaults(view.entries(), TopicDefaultEntries.STATIC_PRECEDENCE);
    descriptions =
        TopicConfigs.listDefinitions().stream()
            .map(key -> describeDefault(key, dynamicValues, staticValues))
            .toList();
  }

  static @Nullable Synonym findSynonym(String brokerConfigName) {
    return SYNONYMS_BY_NAME.get(brokerConfigName);
  }

  /** Describes every public setting of a topic that has these overrides. */
  List<ConfigDescription> describeTopic(Map<String, String> overrides) {
    return descriptions.stream()
        .map(description -> description.withOverride(overrides, ConfigSource.TOPIC_CONFIG))
        .toList();
  }

  /**
   * Describes the broker configs that set topic defaults.
   *
   * @param staticValues those of this broker's settings
   */
  List<ConfigDescription> describeBrokerConfigs(Map<String, String> staticValues) {
    List<ConfigDescription> configs = new ArrayList<>();
    for (ConfigDescription topicSetting : descriptions) {
      List<ConfigSynonym> synonyms = listSynonyms(topicSetting.name());
      for (ConfigSynonym synonym : synonyms) {
        // Tools read the first synonym, so it has the value that applies.
        String name = synonym.name();
        configs.add(
            synonyms.indexOf(synonym) == 0
                ? new ConfigDescription(
                    name,
                    topicSetting.value(),
                    false,
                    topicSetting.definition(),
                    topicSetting.synonyms())
                : ConfigDescription.describeDefault(
                        name, getBuiltInDefault(name), false, findDefinition(name))
                    .withOverride(staticValues, ConfigSource.STATIC_BROKER_CONFIG));
      }
    }
    return configs;
  }

  private static ConfigDescription describeDefault(
      ConfigDef.ConfigKey key,
      Map<String, String> dynamicValues,
      Map<String, String> staticValues) {
    List<ConfigSynonym> synonyms = listSynonyms(key.name);
    String primaryName = synonyms.isEmpty() ? key.name : synonyms.getFirst().name();
    String value = ConfigDef.convertToString(key.defaultValue, key.type);
    List<ConfigDescription.Source> sources = new ArrayList<>();
    // Kafka defines some defaults in hours, under the last synonym.
    String lastName = synonyms.size() > 1 ? synonyms.getLast().name() : primaryName;
    sources.add(
        lastName.endsWith(".hours")
            ? new ConfigDescription.Source(
                lastName, getBuiltInDefault(lastName), ConfigSource.DEFAULT_CONFIG)
            : new ConfigDescription.Source(primaryName, value, ConfigSource.DEFAULT_CONFIG));
    if (staticValues.containsKey(key.name)) {
      value = staticValues.get(key.name);
      sources.addFirst(
          new ConfigDescription.Source(primaryName, value, ConfigSource.STATIC_BROKER_CONFIG));
    }
    for (ConfigSynonym synonym : synonyms.reversed()) {
      String text = dynamicValues.get(synonym.name());
      if (text != null) {
        value = requireNonNull(findSynonym(synonym.name())).convertValue(text);
        sources.addFirst(
            new ConfigDescription.Source(
                synonym.name(), text, ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG));
      }
    }
    return new ConfigDescription(key.name, value, false, key, sources);
  }

  static ConfigDef.@Nullable ConfigKey findDefinition(String brokerConfigName) {
    Synonym synonym = findSynonym(brokerConfigName);
    return synonym == null
        ? null
        : LogConfig.SERVER_CONFIG_DEF
            .configKeys()
            .getOrDefault(brokerConfigName, LogConfig.configKeys().get(synonym.topicKey()));
  }

  private static @Nullable String getBuiltInDefault(String brokerConfigName) {
    ConfigDef.ConfigKey key = findDefinition(brokerConfigName);
    return key == null ? null : ConfigDef.convertToString(key.defaultValue, key.type);
  }

  private static List<ConfigSynonym> listSynonyms(String topicKey) {
    return ServerTopicConfigSynonyms.ALL_TOPIC_CONFIG_SYNONYMS.getOrDefault(topicKey, List.of());
  }
}
