package io.tidelog.broker.control;

import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A broker's settings with the overrides of the Admin API. Thread-safe. */
public final class DynamicBrokerSettings {
  private final Settings settings;
  private final Supplier<ClusterView> viewSupplier;
  private final ConfigEntries entries = ConfigEntries.createForBrokers();

  public DynamicBrokerSettings(Settings settings, Supplier<ClusterView> viewSupplier) {
    this.settings = settings;
    this.viewSupplier = viewSupplier;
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

  /** Returns this broker's override, or else the cluster's, or else the value at start-up. */
  public <T> T getValue(Setting<T> setting) {
    ClusterView view = viewSupplier.get();
    for (String resourceName : List.of(settings.getValue(NodeSettings.NODE_ID).toString(), "")) {
      String text = entries.getOverrides(view, resourceName).get(getKafkaName(setting));
      if (text != null) {
        return new Settings(Map.of(setting.key(), text)).getValue(setting);
      }
    }
    return settings.getValue(setting);
  }
}
