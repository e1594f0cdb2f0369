package io.tidelog.metadata.model;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The cluster's topic defaults in the controller's key-value entries. A topic setting has one entry
 * for each source that defines it, and the one with the lowest precedence number applies.
 */
public final class TopicDefaultEntries {
  /** The precedence of the brokers' settings files, below that of every dynamic default. */
  public static final int STATIC_PRECEDENCE = 9;

  private static final String PREFIX = "topic-default.v1/";

  private TopicDefaultEntries() {}

  public static boolean isDefaultKey(String entryKey) {
    return entryKey.startsWith(PREFIX);
  }

  public static String getKeyPrefix(int precedence) {
    return PREFIX + precedence + "/";
  }

  /** Returns the defaults of one precedence by the name of the topic setting. */
  public static Map<String, String> readDefaults(Map<String, byte[]> entries, int precedence) {
    return collectDefaults(entries, getKeyPrefix(precedence));
  }

  /** Returns the defaults that apply by the name of the topic setting. */
  public static Map<String, String> resolveDefaults(Map<String, byte[]> entries) {
    return collectDefaults(entries, PREFIX);
  }

  /** As {@link #resolveDefaults}, without those of the brokers' settings. */
  public static Map<String, String> resolveDynamicDefaults(Map<String, byte[]> entries) {
    Map<String, byte[]> dynamicEntries = new TreeMap<>(entries);
    String staticPrefix = getKeyPrefix(STATIC_PRECEDENCE);
    dynamicEntries.keySet().removeIf(key -> key.startsWith(staticPrefix));
    return resolveDefaults(dynamicEntries);
  }

  private static Map<String, String> collectDefaults(Map<String, byte[]> entries, String prefix) {
    Map<String, String> defaults = new TreeMap<>();
    entries.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            entry ->
                defaults.putIfAbsent(
                    entry.getKey().substring(entry.getKey().lastIndexOf('/') + 1),
                    new String(entry.getValue(), StandardCharsets.UTF_8)));
    return Collections.unmodifiableMap(defaults);
  }
}
