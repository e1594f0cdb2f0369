package io.tidelog.cli.config;

import io.tidelog.broker.BrokerMemory;
import io.tidelog.broker.admin.TopicDefaultSettings;
import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.diagnostics.ZoneTraffic;
import io.tidelog.broker.membership.MembershipSettings;
import io.tidelog.broker.network.ListenerAddressSettings;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.broker.reader.ReaderSettings;
import io.tidelog.broker.security.ListenerOverride;
import io.tidelog.broker.security.SecuritySettings;
import io.tidelog.cloud.device.DeviceSettings;
import io.tidelog.cloud.ec2.Ec2Settings;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.rbd.RbdSettings;
import io.tidelog.cloud.s3.ObjectServiceSettings;
import io.tidelog.cloud.service.VolumeModelSettings;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.LogLevels;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.ControllerSettings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.controller.supervisor.SupervisorSettings;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.log.LogSettings;
import io.tidelog.metadata.model.ClusterSettings;
import io.tidelog.rpc.RpcSettings;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Every setting of every role. All roles accept all keys, so that nodes can share a file. */
public final class SettingsCatalog {
  /** A part of the settings reference, with the classes whose constants define its settings. */
  public record Section(String title, List<Class<?>> definingClasses) {
    public List<Setting<?>> listSettings() {
      return definingClasses.stream()
          .flatMap(type -> Arrays.stream(type.getFields()))
          .filter(
              field -> field.getType() == Setting.class && Modifier.isStatic(field.getModifiers()))
          .<Setting<?>>map(SettingsCatalog::readConstant)
          .sorted(Comparator.comparing(Setting::key))
          .toList();
    }
  }

  public static final List<Section> SECTIONS =
      List.of(
          new Section(
              "All roles",
              List.of(
                  NodeSettings.class,
                  ProcessSettings.class,
                  LogLevels.class,
                  RpcSettings.class,
                  HttpSettings.class)),
          new Section(
              "Access to the controllers and the cloud",
              List.of(
                  ControllerClientSettings.class,
                  VolumeSettings.class,
                  RbdSettings.class,
                  DeviceSettings.class,
                  Ec2Settings.class,
                  ObjectStoreSettings.class)),
          new Section(
              "Broker: clients",
              List.of(
                  BrokerMemory.class,
                  ListenerSettings.class,
                  ListenerAddressSettings.class,
                  MembershipSettings.class,
                  ZoneTraffic.class)),
          new Section("Broker: WAL and hot cache", List.of(LogSettings.class)),
          new Section("Broker: topics, groups and transactions", List.of(ControlSettings.class)),
          new Section("Broker: topic defaults", List.of(TopicDefaultSettings.class)),
          new Section("Broker: TLS, SASL and ACLs", List.of(SecuritySettings.class)),
          new Section("Broker: objects", List.of(HistorySettings.class)),
          new Section("Reader", List.of(ReaderSettings.class)),
          new Section(
              "Controller",
              List.of(ControllerSettings.class, SupervisorSettings.class, ClusterSettings.class)),
          new Section("Volume service", List.of(VolumeModelSettings.class)),
          new Section("Object service", List.of(ObjectServiceSettings.class)));

  private static final int MAX_SUGGESTION_DISTANCE = 3;
  private static final Map<String, Setting<?>> SETTING_BY_KEY =
      SECTIONS.stream()
          .flatMap(section -> section.listSettings().stream())
          .collect(Collectors.toUnmodifiableMap(Setting::key, setting -> setting));

  private SettingsCatalog() {}

  public static @Nullable Setting<?> findSetting(String key) {
    ListenerOverride override = ListenerOverride.parseKey(key);
    return override == null ? SETTING_BY_KEY.get(key) : override.setting();
  }

  /** Returns the known key that {@code key} probably misspells or abbreviates. */
  public static Optional<String> suggestKey(String key) {
    String normalizedKey = key.toLowerCase(Locale.ROOT).replaceAll("[_-]", ".");
    Function<String, Integer> getDistance =
        knownKey -> LevenshteinDistance.getDefaultInstance().apply(normalizedKey, knownKey);
    return SETTING_BY_KEY.keySet().stream()
        .filter(
            knownKey ->
                getDistance.apply(knownKey) <= MAX_SUGGESTION_DISTANCE
                    || (normalizedKey.contains(".") && knownKey.startsWith(normalizedKey)))
        .min(Comparator.comparing(getDistance).thenComparing(Comparator.naturalOrder()));
  }

  /**
   * Throws ConfigurationException, prefixed with {@code source}, unless the key is known and the
   * value valid.
   */
  public static void validateEntry(String key, String value, String source) {
    Setting<?> setting = findSetting(key);
    if (setting == null) {
      throw new ConfigurationException(
          source
              + ": Unknown setting "
              + key
              + ". "
              + suggestKey(key)
                  .map(suggestion -> "Did you mean " + suggestion + "?")
                  .orElse("`tidelog settings` lists all settings."));
    }
    try {
      new Settings(Map.of(setting.key(), value)).getValue(setting);
    } catch (ConfigurationException e) {
      throw new ConfigurationException(source + ": " + e.getMessage());
    }
  }

  private static Setting<?> readConstant(Field field) {
    try {
      return (Setting<?>) field.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read " + field, e);
    }
  }
}
