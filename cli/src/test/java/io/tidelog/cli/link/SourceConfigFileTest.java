package io.tidelog.cli.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.metadata.model.LinkCredentials;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceConfigFileTest {
  private static final String SASL =
      "security.protocol=SASL_SSL,sasl.mechanism=PLAIN,sasl.jaas.config=";

  @TempDir private Path directory;
  private final List<String> ignoredKeys = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"JKS", "PKCS12", "PEM"})
  void kafkaLoadsTheKeyAndTheCertificateWithoutTheirFile(String type) throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=link")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path storeFile = directory.resolve("store");
    String lines = "security.protocol=SSL,client.id=ignored";
    for (String prefix : List.of("ssl.keystore", "ssl.truststore")) {
      lines += ",%1$s.type=%2$s,%1$s.location=%3$s".formatted(prefix, type, storeFile);
      lines += type.equals("PEM") ? "" : "," + prefix + ".password=password";
    }
    if (type.equals("PEM")) {
      Files.writeString(storeFile, bundle.getPrivateKeyPEM() + bundle.getCertificatePEM());
    } else {
      KeyStore store = KeyStore.getInstance(type);
      store.load(null, null);
      store.setKeyEntry(
          "link",
          bundle.getKeyPair().getPrivate(),
          "password".toCharArray(),
          bundle.getCertificatePath());
      try (OutputStream output = Files.newOutputStream(storeFile)) {
        store.store(output, "password".toCharArray());
      }
    }
    var properties = new HashMap<>(readCredentials(lines).properties());
    Files.delete(storeFile);

    properties.put("bootstrap.servers", "127.0.0.1:1");
    try (var factory = new DefaultSslEngineFactory()) {
      factory.configure(new AdminClientConfig(properties).values());
      assertNotNull(factory.keystore().getCertificateAlias(bundle.getCertificate()));
      assertNotNull(factory.truststore().getCertificateAlias(bundle.getCertificate()));
    }
    assertEquals(List.of("client.id"), ignoredKeys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void aByteOrderMarkSelectsTheEncoding(String charset) throws IOException {
    Path file =
        Files.write(
            directory.resolve("source.properties"),
            "\uFEFFsecurity.protocol=SSL\r\n".getBytes(Charset.forName(charset)));
    assertEquals(
        Map.of("security.protocol", "SSL"),
        SourceConfigFile.readCredentials(file, ignoredKeys::add).properties());
  }

  @Test
  void aPasswordMayHaveAnyPunctuation() throws IOException {
    String login =
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=link password=\"a;b=c 'd\";";
    assertEquals(login, readCredentials(SASL + login).properties().get("sasl.jaas.config"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "security.protocol=TLS | security.protocol must be one of",
        "sasl.mechanism=PLAIN | no effect with security.protocol=PLAINTEXT",
        "security.protocol=SASL_SSL,sasl.mechanism=GSSAPI | sasl.mechanism must be one of",
        "security.protocol=SSL,ssl.engine.factory.class=Other | does not support the setting ssl.engine.factory.class",
        "security.protocol=SSL,ssl.truststore.location=absent.jks | absent.jks (No such file",
        "security.protocol=SSL,ssl.truststore.location=pom.xml | Cannot load the key store pom.xml",
        SASL
            + "other.LoginModule required password=\"hidden\"; | sasl.jaas.config must have the form",
        SASL
            + "org.apache.kafka.common.security.plain.PlainLoginModule required password=\"hidden\" | must have the form"
      })
  void anErrorNamesItsCauseAndNoSecret(String lines, String expectedText) {
    String message =
        assertThrows(ConfigurationException.class, () -> readCredentials(lines)).getMessage();
    assertTrue(message.contains(expectedText) && !message.contains("hidden"), message);
  }

  /** Commas separate the {@code lines}. */
  private LinkCredentials readCredentials(String lines) throws IOException {
    return SourceConfigFile.readCredentials(
        Files.writeString(directory.resolve("source.properties"), lines.replace(',', '\n')),
        ignoredKeys::add);
  }
}
