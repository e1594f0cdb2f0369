package io.tidelog.broker.control;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Dynamic settings in the controller's key-value entries. Each setting has its own entry, {@code
 * PREFIX/KEY/RESOURCE}, so that concurrent changes to one resource do not overwrite each other.
 */
public enum ConfigEntries {
  GROUP("config.v1.group/"),
  BROKER("config.v1.broker/");

  private final String prefix;

  ConfigEntries(String prefix) {
    this.prefix = prefix;
  }

  public Map<String, Map<String, String>> getOverridesByResource(ClusterView view) {
    Map<String, Map<String, String>> overridesByResource = new TreeMap<>();
    view.entries()
        .forEach(
            (entryKey, value) -> {
              if (entryKey.startsWith(prefix)) {
                int separatorIndex = entryKey.indexOf('/', prefix.length());
                overridesByResource
                    .computeIfAbsent(entryKey.substring(separatorIndex + 1), _ -> new TreeMap<>())
                    .put(
                        entryKey.substring(prefix.length(), separatorIndex),
                        new String(value, StandardCharsets.UTF_8));
              }
            });
    return overridesByResource;
  }

  public Map<String, String> getOverrides(ClusterView view, String resourceName) {
    return getOverridesByResource(view).getOrDefault(resourceName, Map.of());
  }

  public Command buildCommand(
      String resourceName, Map<String, String> updates, List<String> removedKeys) {
    Map<String, byte[]> entries = new TreeMap<>();
    updates.forEach(
        (key, value) ->
            entries.put(buildEntryKey(key, resourceName), value.getBytes(StandardCharsets.UTF_8)));
    return new TopicCommand.UpdateEntries(
        entries, removedKeys.stream().map(key -> buildEntryKey(key, resourceName)).toList());
  }

  private String buildEntryKey(String key, String resourceName) {
    return prefix + key + "/" + resourceName;
  }
}
