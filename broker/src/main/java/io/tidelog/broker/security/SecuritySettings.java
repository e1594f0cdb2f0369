package io.tidelog.broker.security;

import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.plain.internals.PlainSaslServer;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.apache.kafka.common.utils.internals.SecurityUtils;

/** The security settings of the Kafka listener. */
public final class SecuritySettings {
  /** When ACLs are enforced. */
  public enum AclMode {
    AUTO,
    ON,
    OFF
  }

  public static final Setting<String> TLS_CERTIFICATE_FILE =
      Setting.ofString(
          "kafka.tls.certificate.file",
          "",
          "The PEM certificate chain of the Kafka listener; it must name advertised.host. Setting it turns on TLS for all Kafka clients.");
  public static final Setting<String> TLS_KEY_FILE =
      Setting.ofString(
          "kafka.tls.key.file", "", "The PKCS#8 PEM private key of kafka.tls.certificate.file.");
  public static final Setting<String> TLS_CLIENT_TRUST_FILE =
      Setting.ofString(
          "kafka.tls.client.trust.file",
          "",
          "The PEM certificates that issue client certificates. Setting it makes every client present one.");
  public static final Setting<SslPrincipalMapper> TLS_PRINCIPAL_RULES =
      Setting.of(
          "kafka.tls.principal.rules",
          "DEFAULT",
          "Maps a client certificate's distinguished name to a user name, as Kafka's ssl.principal.mapping.rules does.",
          SslPrincipalMapper::fromRules);
  public static final Setting<List<String>> SASL_MECHANISMS =
      Setting.ofList(
          "kafka.sasl.mechanisms",
          "",
          "The SASL mechanisms, of PLAIN, SCRAM-SHA-256 and SCRAM-SHA-512. Setting it makes every client authenticate.",
          SecuritySettings::parseMechanism);
  public static final Setting<String> ADMIN_PASSWORD =
      Setting.ofSecret(
          "kafka.admin.password",
          "The SASL password of the super user admin, who creates the other users. If it is empty, that user does not exist.");
  public static final Setting<AclMode> ACL_MODE =
      Setting.ofEnum(
          "kafka.acl.mode",
          AclMode.AUTO,
          "Whether ACLs are enforced: on, off, or auto for whenever clients authenticate.");
  public static final Setting<List<KafkaPrincipal>> SUPER_USERS =
      Setting.of(
          "kafka.acl.super.users",
          "",
          "The principals to which ACLs do not apply, separated by semicolons, such as User:alice;User:CN=ops,O=example.",
          text ->
              Arrays.stream(text.split(";", -1))
                  .map(String::strip)
                  .filter(principal -> !principal.isEmpty())
                  .map(SecurityUtils::parseKafkaPrincipal)
                  .toList());
  public static final Setting<Boolean> ALLOW_WITHOUT_ACL =
      Setting.ofBoolean(
          "kafka.acl.allow.if.none",
          false,
          "Whether every principal may use a resource that no ACL covers.");
  public static final Setting<Boolean> ALLOW_UNAUTHENTICATED =
      Setting.ofBoolean(
          "kafka.allow.unauthenticated",
          false,
          "Whether the Kafka listener may bind beyond the loopback interface without SASL or client certificates.");

  private SecuritySettings() {}

  static boolean isAuthenticationRequired(Settings settings) {
    return !settings.getValue(SASL_MECHANISMS).isEmpty()
        || !settings.getValue(TLS_CLIENT_TRUST_FILE).isEmpty();
  }

  static boolean hasAdminUser(Settings settings) {
    return !settings.getValue(ADMIN_PASSWORD).isEmpty();
  }

  private static String parseMechanism(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    if (!name.equals(PlainSaslServer.PLAIN_MECHANISM)
        && !org.apache.kafka.common.security.scram.internals.ScramMechanism.isScram(name)) {
      throw new IllegalArgumentException("expected PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512");
    }
    return name;
  }
}
