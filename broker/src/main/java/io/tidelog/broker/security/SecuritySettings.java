package io.tidelog.broker.security;

import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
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
          "The PEM certificate chain of the Kafka listeners; it must name their advertised hosts. Setting it turns on TLS for every listener without an explicit protocol. The kafka.tls files are reloaded when they change.");
  public static final Setting<String> TLS_KEY_FILE =
      Setting.ofString(
          "kafka.tls.key.file", "", "The PKCS#8 PEM private key of kafka.tls.certificate.file.");
  public static final Setting<String> TLS_CLIENT_TRUST_FILE =
      Setting.ofString(
          "kafka.tls.client.trust.file",
          "",
          "The PEM certificates that issue client certificates. Setting it makes clients present one, on SSL listeners and on those without an explicit protocol.");
  public static final Setting<String> TLS_CLIENT_CRL_FILE =
      Setting.ofString(
          "kafka.tls.client.crl.file",
          "",
          "The PEM revocation lists for client certificates. A listed certificate is refused, and its open connections are closed.");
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
          "The SASL mechanisms, of PLAIN, SCRAM-SHA-256, SCRAM-SHA-512 and OAUTHBEARER. Setting it turns on SASL for every listener without an explicit protocol.",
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

  public static final Setting<String> OAUTH_JWKS_URL =
      Setting.ofString(
          "kafka.sasl.oauthbearer.jwks.endpoint.url",
          "",
          "The https: or file: URL of the JSON web key set that verifies OAUTHBEARER tokens.");
  public static final Setting<String> OAUTH_AUDIENCE =
      Setting.ofString(
          "kafka.sasl.oauthbearer.expected.audience",
          "",
          "The audiences, separated by commas, of which a token must name one.");
  public static final Setting<String> OAUTH_ISSUER =
      Setting.ofString(
          "kafka.sasl.oauthbearer.expected.issuer", "", "The issuer that a token must name.");
  public static final Setting<String> OAUTH_USER_CLAIM =
      Setting.ofString(
          "kafka.sasl.oauthbearer.sub.claim.name",
          "sub",
          "The claim of a token that names the user.");
  public static final Setting<Long> MAX_SESSION_MS =
      Setting.ofLong(
          "kafka.connections.max.reauth.ms",
          0,
          0,
          Integer.MAX_VALUE,
          "If positive, a SASL connection is closed unless it authenticates again within this time. It must always do so before its token expires.");

  private SecuritySettings() {}

  static boolean isAuthenticationRequired(Settings settings) {
    return ListenerSecurity.listListeners(settings).stream()
        .anyMatch(ListenerSecurity::authenticatesClients);
  }

  static boolean hasAdminUser(Settings settings) {
    return !settings.getValue(ADMIN_PASSWORD).isEmpty();
  }

  /**
   * Returns a test for the user name that needs kafka.admin.password, not a token or certificate.
   */
  static Predicate<String> createReservedNameTest(Settings settings) {
    var admin = new KafkaPrincipal(KafkaPrincipal.USER_TYPE, Credentials.ADMIN_USER);
    boolean isReserved = hasAdminUser(settings) && !settings.getValue(SUPER_USERS).contains(admin);
    return user -> isReserved && user.equals(Credentials.ADMIN_USER);
  }

  private static String parseMechanism(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    if (!name.equals(PlainSaslServer.PLAIN_MECHANISM)
        && !name.equals(OAuthTokens.MECHANISM)
        && !org.apache.kafka.common.security.scram.internals.ScramMechanism.isScram(name)) {
      throw new IllegalArgumentException(
          "expected PLAIN, SCRAM-SHA-256, SCRAM-SHA-512 or OAUTHBEARER");
    }
    return name;
  }
}
