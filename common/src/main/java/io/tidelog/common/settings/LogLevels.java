package io.tidelog.common.settings;

import java.lang.reflect.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log levels of this process. SLF4J's simple logger reads its level from the system properties
 * once, so this class also updates the existing loggers. Thread-safe.
 */
public final class LogLevels {
  public static final String ROOT_NAME = "root";
  public static final Setting<Map<String, String>> LEVELS_BY_LOGGER =
      Setting.of(
          "log.levels",
          "",
          "The levels of single loggers or packages on brokers, readers and controllers, such as io.tidelog.controller:debug,org.apache.ratis:info. They override log.level.",
          LogLevels::parseLevels);

  private static final String PROPERTY_PREFIX = "org.slf4j.simpleLogger.log.";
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

  private static Map<String, String> appliedSetting = Map.of();

  /** The levels that {@link #appliedSetting} has replaced. */
  private static final Map<String, String> REPLACED_LEVELS = new HashMap<>();

  private LogLevels() {}

  /** Returns the level of the root, of each logger and of each logger's packages. */
  public static synchronized Map<String, String> listLevels() {
    Map<String, String> levelsByName =
        new TreeMap<>(Map.of(ROOT_NAME, formatLevel(getRootLevel())));
    for (Logger logger : listLoggers()) {
      for (String name = logger.getName(); !name.isEmpty(); name = getParentName(name)) {
        levelsByName.put(name, formatLevel(resolveLevel(name)));
      }
    }
    return levelsByName;
  }

  /**
   * Throws IllegalArgumentException unless the logger may have this level, which is in upper case.
   */
  public static void validateLevel(String name, String level) {
    if (!LEVELS.contains(level)) {
      throw new IllegalArgumentException("The log level " + level + " is not one of " + LEVELS);
    }
    if (parseLevel(level) < parseLevel("INFO")
        && SENSITIVE_PACKAGES.stream().anyMatch((name + ".")::startsWith)) {
      throw new IllegalArgumentException(
          "The logger " + name + " would log credentials at the level " + level);
    }
  }

  /**
   * Applies the current value of {@link #LEVELS_BY_LOGGER}, and reverts the entries that it no
   * longer has.
   */
  public static synchronized void applySetting(Map<String, String> levelsByName) {
    if (levelsByName.equals(appliedSetting)) {
      return;
    }
    setLevels(REPLACED_LEVELS, appliedSetting.keySet());
    REPLACED_LEVELS.clear();
    for (String name : levelsByName.keySet()) {
      String level =
          name.equals(ROOT_NAME)
              ? formatLevel(getRootLevel())
              : System.getProperty(PROPERTY_PREFIX + name);
      if (level != null) {
        REPLACED_LEVELS.put(name, level);
      }
    }
    setLevels(levelsByName, List.of());
    appliedSetting = levelsByName;
  }

  /** A logger of {@code removedNames} that {@code levelsByName} lacks inherits its level again. */
  public static synchronized void setLevels(
      Map<String, String> levelsByName, Collection<String> removedNames) {
    removedNames.forEach(name -> System.clearProperty(PROPERTY_PREFIX + name));
    levelsByName.forEach((name, level) -> System.setProperty(PROPERTY_PREFIX + name, level));
    String rootLevel = levelsByName.get(ROOT_NAME);
    if (rootLevel != null) {
      writeField(getConfiguration(), "defaultLogLevel", parseLevel(rootLevel));
    }
    listLoggers()
        .forEach(logger -> writeField(logger, "currentLogLevel", resolveLevel(logger.getName())));
  }

  private static Map<String, String> parseLevels(String text) {
    Map<String, String> levelsByName = new TreeMap<>();
    for (String entry : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      String[] parts = entry.strip().split(":", -1);
      if (parts.length != 2 || !parts[0].matches("[\\w$.-]+")) {
        throw new IllegalArgumentException(
            "expected entries of the form LOGGER:LEVEL, separated by commas");
      }
      String level = parts[1].toUpperCase(Locale.ROOT);
      validateLevel(parts[0], level);
      levelsByName.put(parts[0], level);
    }
    return levelsByName;
  }

  private static int resolveLevel(String name) {
    if (name.isEmpty()) {
      return getRootLevel();
    }
    String defaultLevel =
        ((Properties) readField(getConfiguration(), "properties"))
            .getProperty(PROPERTY_PREFIX + name);
    String level = System.getProperty(PROPERTY_PREFIX + name, defaultLevel);
    return level == null ? resolveLevel(getParentName(name)) : parseLevel(level);
  }

  private static int getRootLevel() {
    return (Integer) readField(getConfiguration(), "defaultLogLevel");
  }

  private static String getParentName(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('.')));
  }

  private static int parseLevel(String level) {
    return LEVELS.indexOf(level.toUpperCase(Locale.ROOT)) * LEVEL_STEP;
  }

  private static String formatLevel(int level) {
    return LEVELS.get(level / LEVEL_STEP);
  }

  private static List<Logger> listLoggers() {
    return ((Map<?, ?>) readField(LoggerFactory.getILoggerFactory(), "loggerMap"))
        .values().stream().map(Logger.class::cast).toList();
  }

  private static Object getConfiguration() {
    return readField(LoggerFactory.getLogger(LogLevels.class), "CONFIG_PARAMS");
  }

  private static Object readField(Object owner, String name) {
    try {
      return openField(owner, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("The logging back end is not slf4j-simple", e);
    }
  }

  private static void writeField(Object owner, String name, int value) {
    try {
      openField(owner, name).setInt(owner, value);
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
