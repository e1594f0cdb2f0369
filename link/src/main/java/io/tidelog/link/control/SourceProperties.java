package io.tidelog.link.control;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The client settings that a link may store. None of them names a file or a class, which a broker
 * would open or load on the operator's behalf.
 */
public final class SourceProperties {
  private static final Set<String> KEYS =
      Set.of(
          "security.protocol",
          "sasl.mechanism",
          "sasl.jaas.config",
          "ssl.cipher.suites",
          "ssl.enabled.protocols",
          "ssl.endpoint.identification.algorithm",
          "ssl.key.password",
          "ssl.keystore.certificate.chain",
          "ssl.keystore.key",
          "ssl.keystore.type",
          "ssl.protocol",
          "ssl.truststore.certificates",
          "ssl.truststore.type");

  private static final List<String> PROTOCOLS =
      List.of("PLAINTEXT", "SSL", "SASL_PLAINTEXT", "SASL_SSL");
  private static final List<String> MECHANISMS = List.of("PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512");

  /** One login module, whose options are words or quoted strings. */
  private static final Pattern JAAS_CONFIG =
      Pattern.compile(
          "\\s*org\\.apache\\.kafka\\.common\\.security\\.(plain\\.Plain|scram\\.Scram)LoginModule\\s+\\w+"
              + "(\\s+\\w+\\s*=\\s*(\"([^\"\\\\\\n\\r]|\\\\.)*+\"|'([^'\\\\\\n\\r]|\\\\.)*+'|[\\w.$-]+))*+\\s*;\\s*");

  private SourceProperties() {}

  /** Throws a {@link LinkException} that quotes no secret. */
  public static void validateProperties(Map<String, String> properties) {
    for (String key : properties.keySet()) {
      requireCondition(KEYS.contains(key), "A link does not support the setting " + key + ".");
    }
    String protocol =
        properties.getOrDefault("security.protocol", "PLAINTEXT").toUpperCase(Locale.ROOT);
    requireCondition(
        PROTOCOLS.contains(protocol), "security.protocol must be one of " + PROTOCOLS + ".");
    requireCondition(
        protocol.endsWith("SSL")
            || properties.keySet().stream().noneMatch(key -> key.startsWith("ssl.")),
        "The ssl.* settings have no effect with security.protocol=" + protocol + ".");
    if (protocol.startsWith("SASL")) {
      requireCondition(
          MECHANISMS.contains(properties.getOrDefault("sasl.mechanism", "")),
          "sasl.mechanism must be one of " + MECHANISMS + ".");
      requireCondition(
          JAAS_CONFIG.matcher(properties.getOrDefault("sasl.jaas.config", "")).matches(),
          "sasl.jaas.config must have the form: org.apache.kafka.common.security.scram.ScramLoginModule required username=\"NAME\" password=\"PASSWORD\"; (or plain.PlainLoginModule)");
    } else {
      requireCondition(
          properties.keySet().stream().noneMatch(key -> key.startsWith("sasl.")),
          "The sasl.* settings have no effect with security.protocol=" + protocol + ".");
    }
  }

  private static void requireCondition(boolean condition, String message) {
    if (!condition) {
      throw LinkException.createRefusal(message);
    }
  }
}
