package io.tidelog.cli.command;

import io.tidelog.cli.config.SettingsCatalog;
import io.tidelog.cli.config.SettingsOptions;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select the local or remote cluster of an administrative command. */
public final class TargetOptions {
  private static final String CONTROLLERS_KEY = ControllerClientSettings.CONTROLLER_ADDRESSES.key();
  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--controllers",
      paramLabel = "HOST:PORT,...",
      description =
          "The controllers of a remote cluster. Its other settings, such as cluster.secret, come from --config, --set or the environment.")
  private @Nullable String controllerAddresses;

  @Mixin private SettingsOptions settingsOptions = new SettingsOptions();

  /** Returns the local cluster, or null if the options or the environment name a remote one. */
  public @Nullable LocalCluster findLocalCluster() {
    if (controllerAddresses != null && directoryOption.isSpecified()) {
      throw new ConfigurationException(
          "--dir selects a local cluster and --controllers a remote one. Use only one of them.");
    }
    return !directoryOption.isSpecified() && loadEntries().containsKey(CONTROLLERS_KEY)
        ? null
        : directoryOption.openCluster();
  }

  /** Returns the settings with which to reach the selected cluster and its services. */
  public Settings loadSettings() {
    LocalCluster cluster = findLocalCluster();
    Map<String, String> entries = loadEntries();
    if (cluster != null) {
      // The environment or the file may hold a remote cluster's addresses and secrets.
      entries.putAll(cluster.getClientEntries());
    }
    return SettingsOptions.createSettings(entries);
  }

  /** Like {@link #loadSettings}, but throws if the selected cluster is local and stopped. */
  public Settings loadRunningClusterSettings() {
    LocalCluster cluster = findLocalCluster();
    if (cluster != null) {
      cluster.getDirectory().requireStarted();
    }
    return loadSettings();
  }

  /** Throws if settings were given, which a user may expect a local cluster's nodes to get. */
  void requireNoSettings() {
    if (settingsOptions.isSpecified()) {
      throw new ConfigurationException(
          "--config and --set describe a remote cluster here. `tidelog up --detach --set KEY=VALUE` changes the settings of a local one.");
    }
  }

  boolean hasSetting(Setting<?> setting) {
    return loadEntries().containsKey(setting.key());
  }

  private Map<String, String> loadEntries() {
    Map<String, String> entries = settingsOptions.loadEntries(System.getenv(), key -> key);
    if (controllerAddresses != null) {
      SettingsCatalog.validateEntry(CONTROLLERS_KEY, controllerAddresses, "--controllers");
      entries.put(CONTROLLERS_KEY, controllerAddresses);
    }
    return entries;
  }
}
