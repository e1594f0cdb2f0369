package io.tidelog.broker.admin;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.ConfigEntries;
import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.group.GroupSettings;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.server.config.ServerTopicConfigSynonyms;

/**
 * Presents a broker's settings under Kafka's names. They are read-only, except the replication
 * throttles that Kafka's reassignment tool sets and clears: those are stored, and have no effect
 * because a move copies no records. The empty resource name stands for the cluster's defaults.
 */
final class BrokerConfigStore implements ReplicatedConfigStore {
  private static final Set<String> THROTTLE_KEYS =
      Set.of(
          "leader.replication.throttled.rate",
          "follower.replication.throttled.rate",
          "replica.alter.log.dirs.io.max.bytes.per.second");

  private final String brokerName;
  private final Map<String, String> staticValues = new TreeMap<>();
  private final GroupSettings groupSettings;
  private final ConfigEntries configEntries = ConfigEntries.createForBrokers();

  BrokerConfigStore(Settings settings, GroupSettings groupSettings) {
    this.groupSettings = groupSettings;
    brokerName = settings.getValue(NodeSettings.NODE_ID).toString();
    for (Setting<?> setting :
        List.of(
            NodeSettings.NODE_ID,
            ControlSettings.AUTO_CREATE_TOPICS,
            ControlSettings.DEFAULT_PARTITION_COUNT,
            ControlSettings.MAX_TRANSACTION_TIMEOUT_MS,
            ControlSettings.TRANSACTIONAL_ID_EXPIRATION_MS)) {
      staticValues.put(setting.key(), settings.getValue(setting).toString());
    }
    staticValues.put("broker.id", brokerName);
    staticValues.put("default.replication.factor", "1");
    staticValues.put("delete.topic.enable", "true");
    staticValues.put(
        "transaction.state.log.num.partitions", String.valueOf(CoordinatorTopic.PARTITION_COUNT));
  }

  @Override
  public List<String> listResources(ClusterView view) {
    return view.brokers().keySet().stream().map(String::valueOf).toList();
  }

  @Override
  public List<ConfigDescription> describeConfigs(ClusterView view, String resourceName) {
    List<ConfigDescription> configs = new ArrayList<>();
    ConfigSource source =
        resourceName.isEmpty()
            ? ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG
            : ConfigSource.DYNAMIC_BROKER_CONFIG;
    getOverrides(view, resourceName)
        .forEach(
            (key, value) -> configs.add(new ConfigDescription(key, value, source, false, null)));
    if (resourceName.isEmpty()) {
      return configs;
    }
    if (!resourceName.equals(brokerName)) {
      throw new InvalidRequestException(
          "Unexpected broker id, expected "
              + brokerName
              + " or empty string, but received "
              + resourceName);
    }
    for (Map<String, String> values : List.of(staticValues, groupSettings.getValues())) {
      values.forEach(
          (key, value) ->
              configs.add(
                  new ConfigDescription(
                      key, value, ConfigSource.STATIC_BROKER_CONFIG, true, null)));
    }
    for (ConfigDescription topicDefault : TopicConfigs.describeConfigs(Map.of())) {
      String synonym = ServerTopicConfigSynonyms.TOPIC_CONFIG_SYNONYMS.get(topicDefault.name());
      if (synonym != null) {
        configs.add(
            new ConfigDescription(
                synonym,
                topicDefault.value(),
                ConfigSource.DEFAULT_CONFIG,
                true,
                topicDefault.definition()));
      }
    }
    return configs;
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
    overrides.forEach(
        (key, value) -> {
          if (!THROTTLE_KEYS.contains(key)) {
            throw new InvalidRequestException(
                "Cannot update the broker config "
                    + key
                    + " dynamically: use the topic's or the node's settings");
          }
          if (!value.matches("\\d{1,19}")) {
            throw new InvalidConfigurationException(
                "The value of " + key + " must be a non-negative integer");
          }
        });
  }

  @Override
  public Command buildCommand(ClusterView view, ConfigChange change) {
    return configEntries.buildCommand(change);
  }
}
