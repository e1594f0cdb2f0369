package io.tidelog.metadata.model;

import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's settings with the overrides of Kafka's Admin API, which are key-value entries of the
 * controllers. As thread-safe as the supplier of those entries.
 */
public final class DynamicSettings {
  /** An entry's key is this prefix, the setting's name, a slash, and a broker's id or nothing. */
  public static final String ENTRY_PREFIX = "config.v1.broker/";

  private final Settings settings;
  private final Supplier<Map<String, byte[]>> entries;

  /** In the order of precedence. */
  private final List<String> resourceNames;

  private DynamicSettings(
      Settings settings, Supplier<Map<String, byte[]>> entries, List<String> resourceNames) {
    this.settings = settings;
    this.entries = entries;
    this.resourceNames = resourceNames;
  }

  /** This broker's override precedes the cluster's. */
  public static DynamicSettings forBroker(Settings settings, Supplier<ClusterView> views) {
    return new DynamicSettings(
        settings,
        () -> views.get().entries(),
        settings.hasValue(NodeSettings.NODE_ID)
            ? List.of(settings.getValue(NodeSettings.NODE_ID).toString(), "")
            : List.of(""));
  }

  /** Only the cluster's overrides apply. */
  public static DynamicSettings forController(
      Settings settings, Supplier<Map<String, byte[]>> entries) {
    return new DynamicSettings(settings, entries, List.of(""));
  }

  /** Returns the name of {@code setting} in Kafka's Admin API. */
  public static String getKafkaName(Setting<?> setting) {
    return setting.key().startsWith("kafka.")
        ? setting.key().substring("kafka.".length())
        : setting.key();
  }

  /** Returns the value at start-up. */
  public <T> T getStaticValue(Setting<T> setting) {
    return settings.getValue(setting);
  }

  /** Returns the override, or else the value at start-up. */
  public <T> T getValue(Setting<T> setting) {
    T override = findOverride(setting);
    return override == null ? settings.getValue(setting) : override;
  }

  public <T> @Nullable T findOverride(Setting<T> setting) {
    Map<String, byte[]> current = entries.get();
    for (String resourceName : resourceNames) {
      byte[] text = current.get(ENTRY_PREFIX + getKafkaName(setting) + "/" + resourceName);
      if (text != null) {
        return new Settings(Map.of(setting.key(), new String(text, StandardCharsets.UTF_8)))
            .getValue(setting);
      }
    }
    return null;
  }
}
