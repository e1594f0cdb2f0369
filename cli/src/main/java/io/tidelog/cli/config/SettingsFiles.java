package io.tidelog.cli.config;

import io.tidelog.broker.security.ListenerOverride;
import io.tidelog.common.settings.ConfigurationException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Reads a settings file or a secret's file. No message quotes text that could be a secret. */
final class SettingsFiles {
  private static final int MAX_FILE_SIZE_BYTES = 1 << 20;

  /** Words and separators, after an optional scope such as {@code broker-2/}. */
  private static final Pattern SETTING_KEY =
      Pattern.compile("(?i)([a-z-]+\\d*/)?[a-z]+\\d{0,3}([._][a-z]+\\d{0,3})++");

  private SettingsFiles() {}

  static Map<String, String> readEntries(Path file) {
    var properties = new Properties();
    String text;
    try {
      text = readText(file);
      properties.load(new StringReader(text));
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException("Cannot read " + file + " as a UTF-8 properties file: " + e);
    }
    Map<String, String> entries = new TreeMap<>();
    for (String key : properties.stringPropertyNames()) {
      if (!SETTING_KEY.matcher(key).matches()
          && !key.contains(ListenerOverride.KEY_PREFIX)
          && SettingsCatalog.suggestKey(key).isEmpty()) {
        long lineNumber = 1 + text.lines().takeWhile(line -> !line.strip().startsWith(key)).count();
        throw new ConfigurationException(
            "%s: Line %d does not begin with the key of a setting. Write each KEY=VALUE on one line, and start comments with #."
                .formatted(file, lineNumber));
      }
      entries.put(key, properties.getProperty(key));
    }
    return entries;
  }

  /** {@code fileName} may be the secret itself by mistake, so an error does not repeat it. */
  static String readSecret(String key, String fileName) {
    String secret;
    try {
      secret = readText(Path.of(fileName.strip())).strip();
    } catch (IOException | InvalidPathException e) {
      throw new ConfigurationException(
          "Cannot read the UTF-8 file that %s names: %s"
              .formatted(key, e.getClass().getSimpleName()));
    }
    if (secret.isEmpty()) {
      throw new ConfigurationException("The file that " + key + " names is empty.");
    }
    return secret;
  }

  private static String readText(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_SIZE_BYTES + 1);
      if (content.length > MAX_FILE_SIZE_BYTES) {
        throw new IOException("its size exceeds " + MAX_FILE_SIZE_BYTES + " bytes");
      }
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(content))
          .toString()
          .replace("\uFEFF", "");
    }
  }
}
