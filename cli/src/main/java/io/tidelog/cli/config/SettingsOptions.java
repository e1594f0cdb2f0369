package io.tidelog.cli.config;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that supply settings. A flag overrides the environment, which overrides the file. */
public final class SettingsOptions {
  public static final String ENVIRONMENT_PREFIX = "TIDELOG_";
  private static final int MAX_FILE_SIZE_BYTES = 1 << 20;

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
    return new Settings(loadEntries(System.getenv(), key -> key));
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
      String source = file.toString();
      entries.putAll(readFile(file));
      entries.forEach(
          (key, value) -> SettingsCatalog.validateEntry(toSettingKey.apply(key), value, source));
    }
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
          if (SettingsCatalog.suggestKey(key).isPresent()) {
            SettingsCatalog.validateEntry(key, value, "Environment variable " + name);
            entries.put(key, value);
          }
        });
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
          SettingsCatalog.validateEntry(toSettingKey.apply(key), value, "--set");
          entries.put(key, value);
        });
    return entries;
  }

  private static Map<String, String> readFile(Path file) {
    var properties = new Properties();
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_SIZE_BYTES + 1);
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      if (content.length > MAX_FILE_SIZE_BYTES) {
        throw new IOException("its size exceeds " + MAX_FILE_SIZE_BYTES + " bytes");
      }
      properties.load(new StringReader(text.replace("\uFEFF", "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException("Cannot read " + file + " as a UTF-8 properties file: " + e);
    }
    return properties.stringPropertyNames().stream()
        .collect(Collectors.toMap(key -> key, properties::getProperty));
  }
}
