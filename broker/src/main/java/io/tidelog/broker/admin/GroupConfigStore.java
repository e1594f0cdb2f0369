package io.tidelog.broker.admin;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.ConfigEntries;
import io.tidelog.broker.control.StartOffsetMode;
import io.tidelog.broker.group.GroupSettings;
import io.tidelog.broker.network.StoredStrings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ConditionalCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.coordinator.group.GroupConfig;

/**
 * The settings of consumer, share and streams groups, which override the brokers' {@code group.*}
 * settings.
 */
final class GroupConfigStore implements ReplicatedConfigStore {

  private final GroupSettings groupSettings;
  private final ConfigEntries configEntries = ConfigEntries.createForGroups();

  GroupConfigStore(GroupSettings groupSettings) {
    this.groupSettings = groupSettings;
  }

  @Override
  public List<String> listResources(ClusterView view) {
    return configEntries.getOverridesByResource(view).keySet().stream()
        .filter(StoredStrings::isEncodable)
        .toList();
  }

  @Override
  public List<ConfigDescription> describeConfigs(ClusterView view, String resourceName) {
    Map<String, String> overrides = getOverrides(view, resourceName);
    var startOffsets =
        ConfigDescription.describeDefault(
            StartOffsetMode.CONFIG_KEY,
            groupSettings.getStartOffsetMode().name().toLowerCase(Locale.ROOT),
            false,
            null);
    return Stream.concat(
            GroupConfig.CONFIG_DEF.configKeys().values().stream()
                .filter(key -> isSupported(key.name))
                .map(
                    key ->
                        ConfigDescription.describeDefault(
                            key.name,
                            groupSettings.getValues().get("group." + key.name),
                            false,
                            key)),
            Stream.of(startOffsets))
        .map(description -> description.withOverride(overrides, ConfigSource.GROUP_CONFIG))
        .toList();
  }

  @Override
  public Map<String, String> getOverrides(ClusterView view, String resourceName) {
    if (resourceName.isEmpty()) {
      throw new InvalidRequestException("Group name must not be empty");
    }
    return configEntries.getOverrides(view, resourceName);
  }

  @Override
  public void validateOverrides(String resourceName, Map<String, String> overrides) {
    for (String key : overrides.keySet()) {
      if (!isSupported(key)) {
        throw new InvalidConfigurationException("Unknown or unsupported group config name: " + key);
      }
    }
    Map<String, String> kafkaOverrides = new HashMap<>(overrides);
    kafkaOverrides.remove(StartOffsetMode.CONFIG_KEY);
    try {
      var _ = StartOffsetMode.resolveMode(overrides, StartOffsetMode.NONE);
      GroupConfig.validate(
          kafkaOverrides,
          groupSettings.getCoordinatorConfig(),
          groupSettings.getShareGroupConfig());
    } catch (ConfigException | ConfigurationException e) {
      throw new InvalidConfigurationException(e.getMessage(), e);
    }
  }

  @Override
  public ConditionalCommand buildCommand(ClusterView view, ConfigChange change) {
    return configEntries.buildCommand(change);
  }

  private static boolean isSupported(String key) {
    return key.startsWith("consumer.") || key.startsWith("streams.") || key.startsWith("share.");
  }
}
