package io.tidelog.broker.admin;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.common.settings.LogLevels;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;

/** Kafka's API for the log levels of this process, which last until it restarts. */
final class LoggerConfigStore implements ConfigStore {
  private final String brokerName;

  LoggerConfigStore(int brokerId) {
    brokerName = String.valueOf(brokerId);
  }

  @Override
  public List<String> listResources(ClusterView view) {
    return view.brokers().keySet().stream().map(String::valueOf).toList();
  }

  /** Includes each logger's packages, because kafka-configs.sh alters only listed names. */
  @Override
  public List<ConfigDescription> describeConfigs(ClusterView view, String resourceName) {
    verifyBroker(resourceName);
    return LogLevels.listLevels().entrySet().stream()
        .map(
            entry ->
                ConfigDescription.describeValue(
                    entry.getKey(),
                    entry.getValue(),
                    false,
                    ConfigSource.DYNAMIC_BROKER_LOGGER_CONFIG))
        .toList();
  }

  @Override
  public Map<String, String> getOverrides(ClusterView view, String resourceName) {
    verifyBroker(resourceName);
    return Map.of();
  }

  @Override
  public void validateOverrides(String resourceName, Map<String, String> overrides) {
    Set<String> names = LogLevels.listLevels().keySet();
    overrides.forEach(
        (name, level) -> {
          try {
            LogLevels.validateLevel(name, level);
          } catch (IllegalArgumentException e) {
            throw new InvalidConfigurationException(e.getMessage(), e);
          }
          if (!names.contains(name)) {
            throw new InvalidConfigurationException("No logger has the name or package " + name);
          }
        });
  }

  void applyChange(ConfigChange change) {
    if (change.removedKeys().contains(LogLevels.ROOT_NAME)) {
      throw new InvalidRequestException("The level of the root logger cannot be removed");
    }
    LogLevels.setLevels(change.updates(), change.removedKeys());
  }

  private void verifyBroker(String resourceName) {
    if (!resourceName.equals(brokerName)) {
      throw new InvalidRequestException(
          "Unexpected broker id, expected " + brokerName + " but received " + resourceName);
    }
  }
}
