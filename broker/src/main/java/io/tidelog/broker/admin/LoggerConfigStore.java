package io.tidelog.broker.admin;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.metadata.model.ClusterView;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log levels of this process, which last until it restarts, as in Kafka. SLF4J's simple logger
 * reads its level from the system properties once, so this class also updates the existing loggers.
 */
final class LoggerConfigStore implements ConfigStore {
  private static final String PROPERTY_PREFIX = "org.slf4j.simpleLogger.log.";
  private static final String ROOT_NAME = "root";
  private static final List<String> LEVELS =
      List.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "OFF");

  /** The simple logger numbers {@link #LEVELS} in steps of this size. */
  private static final int LEVEL_STEP = 10;

  /**
   * At DEBUG, these packages log requests to the object store with their credentials and bodies.
   * simplelogger.properties gives each a level of its own, so that it inherits none.
   */
  private static final List<String> SENSITIVE_PACKAGES =
      List.of(
          "org.apache.hc.", "software.amazon.awssdk.auth.", "software.amazon.awssdk.http.auth.");

  private final String brokerName;

  LoggerConfigStore(int brokerId) {
    brokerName = String.valueOf(brokerId);
  }

  @Override
  public List<String> listResources(ClusterView view) {
    return view.brokers().keySet().stream().map(String::valueOf).toList();
  }

  @Override
  public List<ConfigDescription> describeConfigs(ClusterView view, String resourceName) {
    verifyBroker(resourceName);
    Map<String, Integer> levelsByName = new TreeMap<>();
    int rootLevel = (Integer) readField(getConfiguration(), "defaultLogLevel");
    levelsByName.put(ROOT_NAME, rootLevel);
    for (Logger logger : listLoggers()) {
      // kafka-configs.sh alters only listed names, so the list includes each logger's packages.
      for (String name = logger.getName(); !name.isEmpty(); name = getParentName(name)) {
        levelsByName.put(name, resolveLevel(name, rootLevel));
      }
    }
    return levelsByName.entrySet().stream()
        .map(
            entry ->
                ConfigDescription.describeValue(
                    entry.getKey(),
                    LEVELS.get(entry.getValue() / LEVEL_STEP),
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
    overrides.forEach(
        (name, level) -> {
          if (!LEVELS.contains(level)) {
            throw new InvalidConfigurationException(
                "The log level " + level + " is not one of " + LEVELS);
          }
          if (toLevelNumber(level) < toLevelNumber("INFO")
              && SENSITIVE_PACKAGES.stream().anyMatch((name + ".")::startsWith)) {
            throw new InvalidConfigurationException(
                "The logger " + name + " would log credentials at the level " + level);
          }
          if (!name.equals(ROOT_NAME)
              && listLoggers().stream()
                  .noneMatch(logger -> (logger.getName() + ".").startsWith(name + "."))) {
            throw new InvalidConfigurationException("No logger has the name or package " + name);
          }
        });
  }

  synchronized void applyChange(ConfigChange change) {
    if (change.removedKeys().contains(ROOT_NAME)) {
      throw new InvalidRequestException("The level of the root logger cannot be removed");
    }
    change.removedKeys().forEach(name -> System.clearProperty(PROPERTY_PREFIX + name));
    change.updates().forEach((name, level) -> System.setProperty(PROPERTY_PREFIX + name, level));
    try {
      Field rootLevel = openField(getConfiguration(), "defaultLogLevel");
      String newRootLevel = change.updates().get(ROOT_NAME);
      if (newRootLevel != null) {
        rootLevel.setInt(getConfiguration(), toLevelNumber(newRootLevel));
      }
      for (Logger logger : listLoggers()) {
        openField(logger, "currentLogLevel")
            .setInt(logger, resolveLevel(logger.getName(), rootLevel.getInt(getConfiguration())));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("The logging back end is not slf4j-simple", e);
    }
  }

  private void verifyBroker(String resourceName) {
    if (!resourceName.equals(brokerName)) {
      throw new InvalidRequestException(
          "Unexpected broker id, expected " + brokerName + " but received " + resourceName);
    }
  }

  private static int resolveLevel(String name, int rootLevel) {
    if (name.isEmpty()) {
      return rootLevel;
    }
    String level = System.getProperty(PROPERTY_PREFIX + name, readDefaultLevel(name));
    return level == null ? resolveLevel(getParentName(name), rootLevel) : toLevelNumber(level);
  }

  /** Returns the level of {@code name} in simplelogger.properties. */
  private static @Nullable String readDefaultLevel(String name) {
    return ((Properties) readField(getConfiguration(), "properties"))
        .getProperty(PROPERTY_PREFIX + name);
  }

  private static String getParentName(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('.')));
  }

  private static int toLevelNumber(String level) {
    return LEVELS.indexOf(level.toUpperCase(Locale.ROOT)) * LEVEL_STEP;
  }

  private static List<Logger> listLoggers() {
    return ((Map<?, ?>) readField(LoggerFactory.getILoggerFactory(), "loggerMap"))
        .values().stream().map(Logger.class::cast).toList();
  }

  private static Object getConfiguration() {
    return readField(LoggerFactory.getLogger(LoggerConfigStore.class), "CONFIG_PARAMS");
  }

  private static Object readField(Object owner, String name) {
    try {
      return openField(owner, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("The logging back end is not slf4j-simple", e);
    }
  }

  private static Field openField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
