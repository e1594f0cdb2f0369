package io.tidelog.cli.config;

import io.tidelog.broker.security.ListenerOverride;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.EncryptionPolicy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that supply settings. A flag overrides the environment, which overrides the file. */
public final class SettingsOptions {
  public static final String ENVIRONMENT_PREFIX = "TIDELOG_";
  private static final String FILE_SUFFIX = ".file";
  private static final Pattern QUOTED_VALUE =
      Pattern.compile("[\"'`\\p{Pi}].*[\"'`\\p{Pi}\\p{Pf}]");
  private static final Pattern URL_WITH_CREDENTIALS = Pattern.compile("://[^\\s,]*@");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Reads settings from a properties file.")
  private @Nullable Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets one setting. May be repeated. `tidelog settings` lists them.")
  private Map<String, String> flags = new LinkedHashMap<>();

  /** Returns whether the command line has --config or --set. */
  public boolean isSpecified() {
    return file != null || !flags.isEmpty();
  }

  /** Returns the validated settings of a node or of a client of a remote cluster. */
  public Settings loadSettings() {
    return createSettings(loadEntries(System.getenv(), key -> key));
  }

  /**
   * Returns the settings of a process, unless they would send its object requests unencrypted, or
   * to a bucket that the operator has not named.
   */
  public static Settings createSettings(Map<String, String> entries) {
    var settings = new Settings(entries);
    if (entries.containsKey(ObjectStoreSettings.ENDPOINTS.key())) {
      for (URI endpoint : settings.getValue(ObjectStoreSettings.ENDPOINTS)) {
        if (endpoint.getScheme().equals("http") && !isLoopback(endpoint.getHost())) {
          EncryptionPolicy.requireUnencryptedAllowed(
              settings, "Requests to " + endpoint, "Use https in object.endpoints");
        }
        if (!entries.containsKey(ObjectStoreSettings.BUCKET.key())
            && !isPrivateHost(endpoint.getHost())) {
          throw new ConfigurationException(
              "Set object.bucket: at %s, the default bucket may belong to someone else. An existing cluster without that setting uses object.bucket=%s."
                  .formatted(endpoint, settings.getValue(ObjectStoreSettings.BUCKET)));
        }
      }
    }
    return settings;
  }

  /** Returns whether {@code host} is a private address or a name without a domain. */
  private static boolean isPrivateHost(String host) {
    try {
      InetAddress address = InetAddress.ofLiteral(host);
      return address.isLoopbackAddress() || address.isSiteLocalAddress();
    } catch (IllegalArgumentException e) {
      return !host.contains(".");
    }
  }

  private static boolean isLoopback(String host) {
    var address = new InetSocketAddress(host, 0);
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  /**
   * Returns the validated entries of all sources.
   *
   * @param toSettingKey maps the key of an entry to the key of the setting that it sets
   */
  public Map<String, String> loadEntries(
      Map<String, String> environment, Function<String, String> toSettingKey) {
    Map<String, String> entries = new TreeMap<>();
    if (file != null) {
      entries.putAll(
          resolveEntries(SettingsFiles.readEntries(file), toSettingKey, file.toString()));
    }
    Map<String, String> environmentEntries = new TreeMap<>();
    environment.forEach(
        (name, value) -> {
          if (!name.startsWith(ENVIRONMENT_PREFIX)) {
            return;
          }
          String key =
              name.substring(ENVIRONMENT_PREFIX.length())
                  .toLowerCase(Locale.ROOT)
                  .replace('_', '.');
          // Orchestrators define other variables with this prefix, so only a misspelled key is an
          // error.
          if (namesSecretFile(key)
              || key.startsWith(ListenerOverride.KEY_PREFIX)
              || SettingsCatalog.suggestKey(key).isPresent()) {
            resolveEntries(Map.of(key, value), toSettingKey, "Environment variable " + name)
                .forEach(
                    (resolvedKey, text) -> addUniqueEntry(environmentEntries, resolvedKey, text));
          }
        });
    entries.putAll(environmentEntries);
    flags.forEach(
        (key, value) -> {
          Setting<?> setting = SettingsCatalog.findSetting(toSettingKey.apply(key));
          if (setting != null && setting.secret()) {
            throw new ConfigurationException(
                "--set: Setting "
                    + setting.key()
                    + " is a secret, which a flag would show in the process list. Use --config or the environment variable "
                    + ENVIRONMENT_PREFIX
                    + setting.key().toUpperCase(Locale.ROOT).replace('.', '_')
                    + ".");
          }
        });
    entries.putAll(resolveEntries(flags, toSettingKey, "--set"));
    return entries;
  }

  /** Returns the validated entries of one source, with the content of each secret's file. */
  private static Map<String, String> resolveEntries(
      Map<String, String> entries, Function<String, String> toSettingKey, String source) {
    Map<String, String> resolved = new TreeMap<>();
    entries.forEach(
        (key, value) -> {
          if (namesSecretFile(toSettingKey.apply(key))) {
            String secretKey = key.substring(0, key.length() - FILE_SUFFIX.length());
            addUniqueEntry(resolved, secretKey, SettingsFiles.readSecret(key, value));
          } else {
            addUniqueEntry(resolved, key, value);
          }
        });
    resolved.forEach((key, value) -> validateEntry(toSettingKey.apply(key), value.strip(), source));
    return resolved;
  }

  private static void addUniqueEntry(Map<String, String> entries, String key, String value) {
    if (entries.put(key, value) != null) {
      throw new ConfigurationException(
          "Set only one of " + key + " and " + key + FILE_SUFFIX + ".");
    }
  }

  private static void validateEntry(String key, String value, String source) {
    if (QUOTED_VALUE.matcher(value).matches()) {
      throw new ConfigurationException(
          "%s: The value of %s is in quotes, which would be part of it. Remove them."
              .formatted(source, key));
    }
    if (URL_WITH_CREDENTIALS.matcher(value).find()) {
      throw new ConfigurationException(
          "%s: Setting %s has credentials in a URL, which logs would show. Use object.access.key and object.secret.key."
              .formatted(source, key));
    }
    if (isSecret(key)) {
      Secrets.validateSecret(key, value);
    }
    SettingsCatalog.validateEntry(key, value, source);
  }

  private static boolean namesSecretFile(String key) {
    return key.endsWith(FILE_SUFFIX)
        && isSecret(key.substring(0, key.length() - FILE_SUFFIX.length()));
  }

  private static boolean isSecret(String key) {
    Setting<?> setting = SettingsCatalog.findSetting(key);
    return setting != null && setting.secret();
  }
}
