package io.tidelog.broker.admin;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.ConfigEntries;
import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.group.GroupSettings;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.LogLevels;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterSettings;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.DynamicSettings;
import io.tidelog.metadata.model.TopicDefaultEntries;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/**
 * Presents a broker's settings under Kafka's names. The empty resource name stands for the
 * cluster's defaults. The replication throttles that Kafka's reassignment tool sets and clears are
 * stored, and have no effect because a move copies no records.
 */
final class BrokerConfigStore implements ReplicatedConfigStore {
  private static final Set<String> THROTTLE_KEYS =
      Set.of(
          "leader.replication.throttled.rate",
          "follower.replication.throttled.rate",
          "replica.alter.log.dirs.io.max.bytes.per.second");

  /** Release 0.3.0 ignores these, and refuses every change to a resource that has one. */
  private static final List<Setting<?>> INCIDENT_SETTINGS =
      Stream.concat(
              Stream.of(
                  ControlSettings.DELETE_TOPICS,
                  HistorySettings.READ_BYTES_PER_SECOND,
                  HistorySettings.READ_MIN_BYTES_PER_SECOND,
                  HistorySettings.READ_BACKOFF_LATENCY_MS,
                  LogLevels.LEVELS_BY_LOGGER),
              ClusterSettings.ALL.stream())
          .toList();

  /** The settings that their users read through {@link DynamicSettings}, by Kafka's name. */
  private static final Map<String, Setting<?>> DYNAMIC_SETTINGS =
      Stream.concat(
              INCIDENT_SETTINGS.stream(),
              Stream.of(
                  ControlSettings.DEFAULT_PARTITION_COUNT,
                  ControlSettings.DEFAULT_REPLICATION_FACTOR,
                  ControlSettings.AUTO_CREATE_TOPICS,
                  ListenerSettings.MAX_CONNECTIONS,
                  ListenerSettings.MAX_CONNECTIONS_PER_ADDRESS,
                  ListenerSettings.MAX_CONNECTIONS_PER_ADDRESS_OVERRIDES,
                  ListenerSettings.MAX_CONNECTION_RATE))
          .collect(Collectors.toUnmodifiableMap(DynamicSettings::getKafkaName, setting -> setting));

  private final Settings settings;
  private final TopicConfigStore topics;
  private final String brokerName;
  private final Map<String, String> staticValues = new TreeMap<>();
  private final GroupSettings groupSettings;
  private final ConfigEntries configEntries = ConfigEntries.createForBrokers();

  BrokerConfigStore(Settings settings, GroupSettings groupSettings, TopicConfigStore topics) {
    this.settings = settings;
    this.topics = topics;
    this.groupSettings = groupSettings;
    brokerName = settings.getValue(NodeSettings.NODE_ID).toString();
    for (Setting<?> setting :
        List.of(
            NodeSettings.NODE_ID,
            ControlSettings.MAX_TRANSACTION_TIMEOUT_MS,
            ControlSettings.TRANSACTIONAL_ID_EXPIRATION_MS)) {
      staticValues.put(setting.key(), settings.getValue(setting).toString());
    }
    staticValues.put("broker.id", brokerName);

    staticValues.put(
        "transaction.state.log.num.partitions", String.valueOf(CoordinatorTopic.PARTITION_COUNT));
  }

  @Override
  public List<String> listResources(ClusterView view) {
    return view.brokers().keySet().stream().map(String::valueOf).toList();
  }

  @Override
  public List<ConfigDescription> describeConfigs(ClusterView view, String resourceName) {
    Map<String, String> overrides = getOverrides(view, resourceName);
    if (resourceName.isEmpty()) {
      return overrides.entrySet().stream()
          .map(
              entry ->
                  describeDynamicValue(
                      entry.getKey(), entry.getValue(), ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG))
          .toList();
    }
    if (!resourceName.equals(brokerName)) {
      throw new InvalidRequestException(
          "Unexpected broker id, expected "
              + brokerName
              + " or empty string, but received "
              + resourceName);
    }
    List<ConfigDescription> configs =
        new ArrayList<>(
            topics
                .getDefaults(view)
                .describeBrokerConfigs(TopicDefaultSettings.getValues(settings)));
    for (Map<String, String> values : List.of(staticValues, groupSettings.getValues())) {
      values.forEach(
          (key, value) ->
              configs.add(
                  ConfigDescription.describeValue(
                      key, value, true, ConfigSource.STATIC_BROKER_CONFIG)));
    }
    Map<String, String> clusterOverrides = getOverrides(view, "");
    DYNAMIC_SETTINGS.forEach(
        (key, setting) -> {
          // Only the controllers know their own settings.
          if (!ClusterSettings.ALL.contains(setting) || clusterOverrides.containsKey(key)) {
            configs.add(
                describeDynamicValue(
                    key,
                    formatValue(settings.getValue(setting)),
                    settings.hasValue(setting)
                        ? ConfigSource.STATIC_BROKER_CONFIG
                        : ConfigSource.DEFAULT_CONFIG));
          }
        });
    THROTTLE_KEYS.stream()
        .filter(key -> overrides.containsKey(key) || clusterOverrides.containsKey(key))
        .forEach(
            key ->
                configs.add(
                    ConfigDescription.describeDefault(
                        key, String.valueOf(Long.MAX_VALUE), false, null)));
    return configs.stream()
        .map(
            config ->
                config
                    .withOverride(clusterOverrides, ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG)
                    .withOverride(overrides, ConfigSource.DYNAMIC_BROKER_CONFIG))
        .toList();
  }

  @Override
  public List<ConfigDescription> describeEffectiveConfigs(ClusterView view, String resourceName) {
    return resourceName.isEmpty()
        ? topics.getDefaults(view).describeBrokerConfigs(Map.of())
        : describeConfigs(view, resourceName);
  }

  @Override
  public Map<String, String> getOverrides(ClusterView view, String resourceName) {
    if (!resourceName.matches("\\d{0,10}")) {
      throw new InvalidRequestException("Broker id must be an integer, but it is: " + resourceName);
    }
    return configEntries.getOverrides(view, resourceName);
  }

  @Override
  public void validateOverrides(String resourceName, Map<String, String> overrides) {
    try {
      overrides.forEach((key, value) -> validateOverride(resourceName, key, value));
    } catch (InvalidConfigurationException | ConfigurationException e) {
      // Kafka answers INVALID_CONFIG for a topic, but INVALID_REQUEST for a broker.
      throw new InvalidRequestException(e.getMessage(), e);
    }
  }

  @Override
  public void validateEffectiveValues(
      ClusterView view, String resourceName, Map<String, String> overrides) {
    Map<String, String> values =
        new TreeMap<>(resourceName.isEmpty() ? Map.of() : getOverrides(view, ""));
    values.putAll(overrides);
    if (ActiveFeatureLevel.getLevel(view.entries()) < FeatureLevel.INCIDENT_SETTINGS) {
      for (Setting<?> setting : INCIDENT_SETTINGS) {
        if (overrides.containsKey(setting.key())) {
          throw new InvalidRequestException(
              "Cannot update "
                  + setting.key()
                  + " dynamically until 'tidelog finish-upgrade' has run");
        }
      }
    }
    validateGracePeriod(getOverrides(view, resourceName), overrides);
    if (values.containsKey(ClusterSettings.AUTOSCALE_MIN_BROKERS.key())
        && values.containsKey(ClusterSettings.AUTOSCALE_MAX_BROKERS.key())) {
      try {
        ClusterSettings.validateBounds(
            resolveValue(values, ClusterSettings.AUTOSCALE_MIN_BROKERS),
            resolveValue(values, ClusterSettings.AUTOSCALE_MAX_BROKERS));
      } catch (ConfigurationException e) {
        throw new InvalidRequestException(e.getMessage(), e);
      }
    }
    if (resolveValue(values, ListenerSettings.MAX_CONNECTIONS_PER_ADDRESS) == 0
        && resolveValue(values, ListenerSettings.MAX_CONNECTIONS_PER_ADDRESS_OVERRIDES).isEmpty()) {
      throw new InvalidRequestException(
          "max.connections.per.ip=0 would refuse every client, so it needs max.connections.per.ip.overrides");
    }
  }

  /** A stored value stays valid after the deadline has been lowered, so other changes succeed. */
  private void validateGracePeriod(Map<String, String> stored, Map<String, String> overrides) {
    String key = ClusterSettings.UNDELETE_GRACE_MS.key();
    String text = overrides.get(key);
    long maxGraceMs = HistorySettings.readMaintenancePolicy(settings).eraseDelayMs();
    if (text != null
        && !text.equals(stored.get(key))
        && resolveValue(overrides, ClusterSettings.UNDELETE_GRACE_MS) > maxGraceMs) {
      throw new InvalidRequestException(
          "%s=%s exceeds %d, a quarter of %s. Restart the brokers with a longer deadline first"
              .formatted(key, text, maxGraceMs, HistorySettings.ERASE_DEADLINE_MS.key()));
    }
  }

  private <T> T resolveValue(Map<String, String> dynamicValues, Setting<T> setting) {
    String text = dynamicValues.get(DynamicSettings.getKafkaName(setting));
    return (text == null ? settings : new Settings(Map.of(setting.key(), text))).getValue(setting);
  }

  private void validateOverride(String resourceName, String key, String value) {
    TopicDefaults.Synonym synonym = TopicDefaults.findSynonym(key);
    Setting<?> setting = DYNAMIC_SETTINGS.get(key);
    if (synonym != null) {
      if (!resourceName.isEmpty()) {
        throw new InvalidRequestException(
            "The topic default "
                + key
                + " cannot differ between brokers, because partitions move; set it with --entity-default");
      }
      synonym.validateNewValue(value);
    } else if (setting != null) {
      if (!resourceName.isEmpty() && ClusterSettings.ALL.contains(setting)) {
        throw new InvalidRequestException(
            "The setting " + key + " applies to the whole cluster; set it with --entity-default");
      }
      var _ = new Settings(Map.of(setting.key(), value)).getValue(setting);
    } else if (!THROTTLE_KEYS.contains(key)) {
      throw new InvalidRequestException(
          "Cannot update the broker config " + key + " dynamically: use the node's settings");
    } else if (!value.matches("\\d{1,19}")) {
      throw new InvalidConfigurationException(
          "The value of " + key + " must be a non-negative integer");
    }
  }

  /** A topic default is also stored under the topic setting's name, for the controller. */
  @Override
  public ConditionalCommand buildCommand(ClusterView view, ConfigChange change) {
    TopicCommand.UpdateEntries command = configEntries.buildCommand(change);
    Map<String, byte[]> updates = new TreeMap<>(command.updates());
    List<String> removedKeys = new ArrayList<>(command.removedKeys());
    for (String key :
        Stream.concat(change.updates().keySet().stream(), change.removedKeys().stream()).toList()) {
      TopicDefaults.Synonym synonym = TopicDefaults.findSynonym(key);
      if (change.resourceName().isEmpty() && synonym != null) {
        String entryKey =
            TopicDefaultEntries.getKeyPrefix(synonym.precedence()) + synonym.topicKey();
        String value = change.updates().get(key);
        if (value == null) {
          removedKeys.add(entryKey);
        } else {
          updates.put(entryKey, synonym.convertValue(value).getBytes(StandardCharsets.UTF_8));
        }
      }
    }
    return new TopicCommand.UpdateEntries(updates, removedKeys, command.maxBytesByKeyPrefix());
  }

  private ConfigDescription describeDynamicValue(String key, String value, ConfigSource source) {
    return new ConfigDescription(
        key,
        value,
        false,
        findDefinition(key),
        List.of(new ConfigDescription.Source(key, value, source)));
  }

  private ConfigDef.@Nullable ConfigKey findDefinition(String key) {
    Setting<?> setting = DYNAMIC_SETTINGS.get(key);
    if (setting == null) {
      return TopicDefaults.findDefinition(key);
    }
    ConfigDef.Type type =
        switch (settings.getValue(setting)) {
          case Integer _ -> ConfigDef.Type.INT;
          case Long _ -> ConfigDef.Type.LONG;
          case Boolean _ -> ConfigDef.Type.BOOLEAN;
          default -> ConfigDef.Type.STRING;
        };
    return new ConfigDef()
        .define(key, type, ConfigDef.Importance.MEDIUM, setting.description())
        .configKeys()
        .get(key);
  }

  private static String formatValue(Object value) {
    return value instanceof Map<?, ?> entries
        ? entries.entrySet().stream()
            .map(
                entry ->
                    (entry.getKey() instanceof InetAddress address
                            ? address.getHostAddress()
                            : entry.getKey())
                        + ":"
                        + entry.getValue())
            .collect(Collectors.joining(","))
        : value.toString();
  }
}
