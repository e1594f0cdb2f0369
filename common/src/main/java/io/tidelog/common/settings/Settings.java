package io.tidelog.common.settings;

import java.util.HashMap;
import java.util.Map;

/** The immutable settings of one node, as text by key. */
public final class Settings {
  private final Map<String, String> textByKey;

  public Settings(Map<String, String> textByKey) {
    this.textByKey = Map.copyOf(textByKey);
  }

  /** Returns a copy in which {@code setting} has the value {@code text}. */
  public Settings withValue(Setting<?> setting, String text) {
    var entries = new HashMap<>(textByKey);
    entries.put(setting.key(), text);
    return new Settings(entries);
  }

  /** Returns the given entries whose keys start with {@code prefix}. */
  public Map<String, String> findEntries(String prefix) {
    var entries = new HashMap<>(textByKey);
    entries.keySet().removeIf(key -> !key.startsWith(prefix));
    return entries;
  }

  /** Returns whether {@code setting} was given, as opposed to having its default. */
  public boolean hasValue(Setting<?> setting) {
    return textByKey.containsKey(setting.key());
  }

  /** Returns a copy in which {@code setting} has the value {@code text}, unless it has one. */
  public Settings withDefault(Setting<?> setting, String text) {
    return textByKey.containsKey(setting.key()) ? this : withValue(setting, text);
  }

  /** Returns the parsed value or the default. Parses on each call, so read it once at start-up. */
  public <T> T getValue(Setting<T> setting) {
    String text = textByKey.getOrDefault(setting.key(), setting.defaultText());
    if (text == null) {
      throw new ConfigurationException(
          "Setting " + setting.key() + " is required. " + setting.description());
    }
    try {
      return setting.parser().apply(text.strip());
    } catch (IllegalArgumentException e) {
      String value = setting.secret() ? "" : "=" + text;
      throw new ConfigurationException(
          "Invalid setting " + setting.key() + value + ": " + e.getMessage());
    }
  }
}
