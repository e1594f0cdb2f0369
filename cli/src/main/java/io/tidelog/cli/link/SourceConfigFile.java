package io.tidelog.cli.link;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.link.control.LinkException;
import io.tidelog.link.control.SourceProperties;
import io.tidelog.metadata.model.LinkCredentials;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the security settings from a Kafka client's properties file. Brokers have no disks, so the
 * key stores that it names become PEM text.
 */
final class SourceConfigFile {
  private static final String TRUST = "ssl.truststore.";
  private static final String KEY = "ssl.keystore.";
  private static final String KEY_PASSWORD = "ssl.key.password";
  private static final int MAX_FILE_BYTES = 1 << 20;

  private final Map<String, String> properties = new TreeMap<>();

  private SourceConfigFile() {}

  /**
   * Throws ConfigurationException. Passes the keys that are not about security to {@code
   * ignoreKey}.
   */
  static LinkCredentials readCredentials(Path file, Consumer<String> ignoreKey) {
    var config = new SourceConfigFile();
    try {
      var parsed = new Properties();
      parsed.load(new StringReader(decodeProperties(readFile(file.toString()))));
      for (String key : new TreeSet<>(parsed.stringPropertyNames())) {
        if (key.startsWith("security.") || key.startsWith("sasl.") || key.startsWith("ssl.")) {
          config.properties.put(key, parsed.getProperty(key).strip());
        } else {
          ignoreKey.accept(key);
        }
      }
      config.inlineTrustStore();
      config.inlineKeyStore();
      SourceProperties.validateProperties(config.properties);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException | LinkException e) {
      throw new ConfigurationException("Invalid --source-config " + file + ": " + e.getMessage());
    }
    return new LinkCredentials(config.properties);
  }

  /**
   * Kafka's tools read ISO 8859-1. An editor that writes Unicode may start with a byte order mark.
   */
  private static String decodeProperties(byte[] content) {
    for (Charset charset :
        List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
      String text = new String(content, charset);
      if (text.startsWith("\uFEFF")) {
        return text.substring(1);
      }
    }
    return new String(content, StandardCharsets.ISO_8859_1);
  }

  private void inlineTrustStore() throws IOException, GeneralSecurityException {
    String location = properties.remove(TRUST + "location");
    if (location == null) {
      return;
    }
    String type = properties.put(TRUST + "type", "PEM");
    if ("PEM".equalsIgnoreCase(type)) {
      properties.put(TRUST + "certificates", readText(location));
      return;
    }
    KeyStore store = loadStore(location, type, properties.remove(TRUST + "password"));
    List<Certificate> certificates = new ArrayList<>();
    for (String alias : Collections.list(store.aliases())) {
      Optional.ofNullable(store.getCertificate(alias)).ifPresent(certificates::add);
    }
    if (certificates.isEmpty()) {
      throw new IOException(location + " has no certificate that " + TRUST + "password unlocks.");
    }
    properties.put(TRUST + "certificates", encodeCertificates(certificates));
  }

  private void inlineKeyStore() throws IOException, GeneralSecurityException {
    String location = properties.remove(KEY + "location");
    if (location == null) {
      return;
    }
    String type = properties.put(KEY + "type", "PEM");
    if ("PEM".equalsIgnoreCase(type)) {
      // Kafka's parser takes the blocks that it needs from each.
      properties.put(KEY + "key", readText(location));
      properties.put(KEY + "certificate.chain", readText(location));
      return;
    }
    String storePassword = properties.remove(KEY + "password");
    String keyPassword =
        Optional.ofNullable(properties.remove(KEY_PASSWORD))
            .orElse(Objects.requireNonNullElse(storePassword, ""));
    KeyStore store = loadStore(location, type, storePassword);
    List<String> keyAliases = new ArrayList<>();
    for (String alias : Collections.list(store.aliases())) {
      if (store.entryInstanceOf(alias, KeyStore.PrivateKeyEntry.class)) {
        keyAliases.add(alias);
      }
    }
    if (keyAliases.size() != 1) {
      throw new IOException(location + " has " + keyAliases.size() + " private keys; expected 1.");
    }
    String alias = keyAliases.getFirst();
    properties.put(
        KEY + "key",
        encodePem("PRIVATE KEY", store.getKey(alias, keyPassword.toCharArray()).getEncoded()));
    properties.put(
        KEY + "certificate.chain", encodeCertificates(List.of(store.getCertificateChain(alias))));
  }

  private static KeyStore loadStore(
      String location, @Nullable String type, @Nullable String password)
      throws IOException, GeneralSecurityException {
    // The JDK's JKS and PKCS12 types read each other's files.
    KeyStore store = KeyStore.getInstance(Objects.requireNonNullElse(type, "JKS"));
    var content = new ByteArrayInputStream(readFile(location));
    try {
      store.load(content, password == null ? null : password.toCharArray());
    } catch (IOException e) {
      throw new IOException("Cannot load the key store " + location + ": " + e.getMessage(), e);
    }
    return store;
  }

  private static String readText(String location) throws IOException {
    return new String(readFile(location), StandardCharsets.US_ASCII);
  }

  private static byte[] readFile(String location) throws IOException {
    // Its exception names the file and the reason.
    try (InputStream input = new FileInputStream(location)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new IOException(location + " exceeds " + MAX_FILE_BYTES + " bytes.");
      }
      return content;
    }
  }

  private static String encodeCertificates(List<Certificate> certificates)
      throws CertificateEncodingException {
    var text = new StringBuilder();
    for (Certificate certificate : certificates) {
      text.append(encodePem("CERTIFICATE", certificate.getEncoded()));
    }
    return text.toString();
  }

  private static String encodePem(String label, byte[] content) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content));
  }
}
