package io.tidelog.broker.control;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.DynamicSettings;
import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/**
 * Dynamic settings in the controller's key-value entries. Each setting has its own entry, {@code
 * PREFIX/KEY/RESOURCE}, so that concurrent changes to one resource do not overwrite each other.
 * Caches the last decoded entries. Thread-safe.
 */
public final class ConfigEntries {
  private static final char SEPARATOR = '/';

  /** The limit for each type of resource, which leaves most of the entries to ACLs and users. */
  private static final int MAX_SIZE_BYTES = 512 << 10;

  private final String prefix;
  private Map<String, byte[]> decodedEntries = Map.of();
  private Map<String, Map<String, String>> overridesByResource = Map.of();

  private ConfigEntries(String prefix) {
    this.prefix = prefix;
  }

  public static ConfigEntries createForGroups() {
    return new ConfigEntries("config.v1.group/");
  }

  public static ConfigEntries createForBrokers() {
    return new ConfigEntries(DynamicSettings.ENTRY_PREFIX);
  }

  /** The caller must not modify the result. */
  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  public synchronized Map<String, Map<String, String>> getOverridesByResource(ClusterView view) {
    if (view.entries() != decodedEntries) {
      overridesByResource = new TreeMap<>();
      view.entries().forEach(this::decodeEntry);
      decodedEntries = view.entries();
    }
    return overridesByResource;
  }

  public Map<String, String> getOverrides(ClusterView view, String resourceName) {
    return getOverridesByResource(view).getOrDefault(resourceName, Map.of());
  }

  public TopicCommand.UpdateEntries buildCommand(ConfigChange change) {
    Map<String, byte[]> entries = new TreeMap<>();
    change
        .updates()
        .forEach(
            (key, value) ->
                entries.put(buildEntryKey(key, change), value.getBytes(StandardCharsets.UTF_8)));
    // Removed keys are not validated, and one with a separator would name another resource's entry.
    return new TopicCommand.UpdateEntries(
        entries,
        change.removedKeys().stream()
            .filter(key -> key.indexOf(SEPARATOR) < 0)
            .map(key -> buildEntryKey(key, change))
            .toList(),
        Map.of(prefix, MAX_SIZE_BYTES));
  }

  private void decodeEntry(String entryKey, byte[] value) {
    if (entryKey.startsWith(prefix)) {
      int separatorIndex = entryKey.indexOf(SEPARATOR, prefix.length());
      overridesByResource
          .computeIfAbsent(entryKey.substring(separatorIndex + 1), _ -> new TreeMap<>())
          .put(
              entryKey.substring(prefix.length(), separatorIndex),
              new String(value, StandardCharsets.UTF_8));
    }
  }

  private String buildEntryKey(String key, ConfigChange change) {
    return prefix + key + SEPARATOR + change.resourceName();
  }
}
