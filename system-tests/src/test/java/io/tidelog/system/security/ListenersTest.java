package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.security.SecureCluster.assertRoundTrip;
import static io.tidelog.system.security.SecureCluster.createAuthority;
import static io.tidelog.system.security.SecureCluster.createPlainRequest;
import static io.tidelog.system.security.SecureCluster.createProducer;
import static io.tidelog.system.security.SecureCluster.getAuthority;
import static io.tidelog.system.security.SecureCluster.issueCertificate;
import static io.tidelog.system.security.SecureCluster.writeFile;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.pkitesting.X509Bundle;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.PortRange;
import io.tidelog.system.compatibility.WireClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.internals.BrokerSecurityConfigs;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.RsaJsonWebKey;
import org.jose4j.jwk.RsaJwkGenerator;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.junit.jupiter.api.Test;

/**
 * Several listeners, certificate renewal, OAUTHBEARER and re-authentication, with stock clients.
 */
class ListenersTest {
  @Test
  void servesCertificateAndSaslClientsOnSeparateListenersThroughMoveAndRenewal()
      throws IOException {
    Path trustFile = writeFile(getAuthority().getCertificatePEM());
    try (var ports = PortRange.acquireRange();
        var secure =
            new SecureCluster(
                2,
                true,
                Map.of(
                    "kafka.sasl.mechanisms",
                    "PLAIN,SCRAM-SHA-256",
                    "kafka.admin.password",
                    SecureCluster.ADMIN_PASSWORD,
                    "kafka.listeners",
                    "GATEWAY://127.0.0.1:" + ports.getBasePort() + "+id",
                    "kafka.advertised.listeners",
                    "gateway://localhost:" + ports.getBasePort() + "+id",
                    "kafka.listener.security.protocol.map",
                    "DEFAULT:SASL_SSL, GATEWAY:ssl",
                    "kafka.tls.client.trust.file",
                    trustFile.toString(),
                    "kafka.acl.super.users",
                    "User:CN=gateway"))) {
      Map<String, Object> gateway = createGatewayProperties(getAuthority(), ports.getBasePort());
      assertRoundTrip(secure.getProperties("admin"), "application", List.of("value"));
      assertRoundTrip(gateway, "gateway", List.of("value"));
      try (Admin admin = Admin.create(gateway);
          var producer = createProducer(gateway)) {
        assertEquals(
            Set.of("localhost:" + ports.getBasePort(), "localhost:" + (ports.getBasePort() + 1)),
            getResult(admin.describeCluster().nodes()).stream()
                .map(node -> node.host() + ":" + node.port())
                .collect(Collectors.toSet()));
        // Each move gives the producer a leader hint, which must name the same listener.
        for (int index = 0; index < 3; index++) {
          getResult(
              admin
                  .alterPartitionReassignments(
                      Map.of(
                          new TopicPartition("gateway", 0),
                          Optional.of(new NewPartitionReassignment(List.of(index % 2)))))
                  .all());
          waitUntil(
              "the move is complete",
              () -> getResult(admin.listPartitionReassignments().reassignments()).isEmpty());
          assertEquals(
              index + 1,
              getResult(producer.send(new ProducerRecord<>("gateway", "value"))).offset());
        }
      }

      X509Bundle newAuthority = createAuthority();
      X509Bundle renewed = issueCertificate("CN=broker", newAuthority);
      Files.writeString(secure.certificateFile, renewed.getCertificatePathPEM());
      waitUntilBrokersLog(secure, "The previous certificates stay in use on the listener GATEWAY");
      assertRoundTrip(gateway, "during-renewal", List.of("value"));
      Files.writeString(trustFile, newAuthority.getCertificatePEM());
      Files.writeString(secure.keyFile, renewed.getPrivateKeyPEM());
      waitUntilBrokersLog(secure, "Reloaded the kafka.tls files of the listener GATEWAY");
      assertRoundTrip(
          createGatewayProperties(newAuthority, ports.getBasePort()), "renewed", List.of("value"));
    }
  }

  @Test
  void givesEachListenerItsOwnCertificatesAndMechanisms() {
    X509Bundle gatewayAuthority = createAuthority();
    X509Bundle certificate = issueCertificate("CN=public", gatewayAuthority);
    String prefix = "kafka.listener.name.gateway.";
    try (var ports = PortRange.acquireRange();
        var secure =
            new SecureCluster(
                1,
                true,
                Map.of(
                    "kafka.sasl.mechanisms",
                    "SCRAM-SHA-256",
                    "kafka.admin.password",
                    SecureCluster.ADMIN_PASSWORD,
                    "kafka.listeners",
                    "GATEWAY://127.0.0.1:" + ports.getBasePort(),
                    "kafka.listener.security.protocol.map",
                    "GATEWAY:SASL_SSL",
                    prefix + "sasl.mechanisms",
                    "SCRAM-SHA-512",
                    prefix + "tls.certificate.file",
                    writeFile(certificate.getCertificatePathPEM()).toString(),
                    prefix + "tls.key.file",
                    writeFile(certificate.getPrivateKeyPEM()).toString(),
                    prefix + "tls.client.trust.file",
                    writeFile(gatewayAuthority.getCertificatePEM()).toString()))) {
      Map<String, Object> application = secure.getProperties("admin");
      Map<String, Object> gateway =
          new HashMap<>(createGatewayProperties(gatewayAuthority, ports.getBasePort()));
      gateway.put("security.protocol", "SASL_SSL");
      gateway.put("sasl.mechanism", "SCRAM-SHA-512");
      gateway.put("sasl.jaas.config", application.get("sasl.jaas.config"));

      assertRoundTrip(application, "application", List.of("value"));
      assertRoundTrip(gateway, "gateway", List.of("value"));
      assertMechanismRefused(application, "SCRAM-SHA-512");
      assertMechanismRefused(gateway, "SCRAM-SHA-256");
      gateway.keySet().removeIf(key -> key.startsWith("ssl.keystore"));
      try (Admin admin = Admin.create(gateway)) {
        assertThrows(SslAuthenticationException.class, () -> getResult(admin.listTopics().names()));
      }
    }
  }

  @Test
  void acceptsOnlyValidTokensAndExpiresSessionsThatDoNotReauthenticate() throws Exception {
    RsaJsonWebKey key = RsaJwkGenerator.generateJwk(2048);
    try (var secure = startTokenCluster(key, 5000)) {
      for (String token :
          List.of(
              createToken(key, "other"),
              createToken(key, "tidelog", "admin", 3600),
              createToken(RsaJwkGenerator.generateJwk(2048), "tidelog"))) {
        try (Admin admin = Admin.create(createTokenProperties(secure, token))) {
          assertThrows(
              SaslAuthenticationException.class, () -> getResult(admin.listTopics().names()));
        }
      }
      try (var producer =
              createProducer(createTokenProperties(secure, createToken(key, "tidelog")));
          WireClient idle = secure.connectAs(0, "admin")) {
        waitUntil(
            "the producer has authenticated again",
            () -> {
              getResult(producer.send(new ProducerRecord<>("topic", "value")));
              return producer.metrics().values().stream()
                  .anyMatch(
                      metric ->
                          metric.metricName().name().equals("successful-reauthentication-total")
                              && (Double) metric.metricValue() > 0);
            });
        assertTrue(idle.isClosedByServer());
      }

      try (Admin admin = Admin.create(secure.getProperties("admin"))) {
        secure.createUser(admin, "alice");
      }
      try (WireClient client = secure.connectAs(0, "alice")) {
        assertEquals(
            0,
            client
                .<SaslHandshakeResponseData>callBroker(
                    new SaslHandshakeRequestData().setMechanism("PLAIN"), 1)
                .errorCode());
        assertEquals(
            Errors.SASL_AUTHENTICATION_FAILED.code(),
            client
                .<SaslAuthenticateResponseData>callBroker(
                    createPlainRequest("admin", SecureCluster.ADMIN_PASSWORD), 2)
                .errorCode());
        assertTrue(client.isClosedByServer());
      }
    }
  }

  @Test
  void closesAConnectionWhenItsTokenExpiresByDefault() throws Exception {
    RsaJsonWebKey key = RsaJwkGenerator.generateJwk(2048);
    try (var secure = startTokenCluster(key, 0);
        WireClient client = secure.connectTo(0)) {
      var _ = client.callBroker(new SaslHandshakeRequestData().setMechanism("OAUTHBEARER"), 1);
      String message = "n,,\1auth=Bearer " + createToken(key, "tidelog", "service", 5) + "\1\1";
      SaslAuthenticateResponseData response =
          client.callBroker(
              new SaslAuthenticateRequestData()
                  .setAuthBytes(message.getBytes(StandardCharsets.UTF_8)),
              2);

      assertTrue(
          0 < response.sessionLifetimeMs() && response.sessionLifetimeMs() <= 5000,
          response::toString);
      assertTrue(client.isClosedByServer());
    }
  }

  private static SecureCluster startTokenCluster(RsaJsonWebKey key, int maxSessionMs) {
    return new SecureCluster(
        1,
        false,
        Map.of(
            "kafka.sasl.mechanisms", "PLAIN,SCRAM-SHA-256,OAUTHBEARER",
            "kafka.admin.password", SecureCluster.ADMIN_PASSWORD,
            "kafka.sasl.oauthbearer.jwks.endpoint.url",
                writeFile(new JsonWebKeySet(key).toJson()).toUri().toString(),
            "kafka.sasl.oauthbearer.expected.audience", "tidelog",
            "kafka.sasl.oauthbearer.expected.issuer", "issuer",
            "kafka.connections.max.reauth.ms", Integer.toString(maxSessionMs),
            "kafka.acl.super.users", "User:service"));
  }

  private static void assertMechanismRefused(Map<String, Object> properties, String mechanism) {
    var changed = new HashMap<>(properties);
    changed.put("sasl.mechanism", mechanism);
    try (Admin admin = Admin.create(changed)) {
      assertThrows(
          UnsupportedSaslMechanismException.class, () -> getResult(admin.listTopics().names()));
    }
  }

  private static void waitUntilBrokersLog(SecureCluster secure, String text) {
    for (LocalNode broker : secure.cluster.getCluster().getNodes(Role.BROKER)) {
      waitUntil(
          broker + " logs " + text,
          () -> assertDoesNotThrow(() -> Files.readString(broker.getLogFile())).contains(text));
    }
  }

  private static Map<String, Object> createGatewayProperties(X509Bundle authority, int port) {
    X509Bundle certificate = issueCertificate("CN=gateway", authority);
    return Map.of(
        "bootstrap.servers",
        "127.0.0.1:" + port,
        "security.protocol",
        "SSL",
        "ssl.truststore.type",
        "PEM",
        "ssl.truststore.certificates",
        authority.getCertificatePEM(),
        "ssl.keystore.type",
        "PEM",
        "ssl.keystore.key",
        certificate.getPrivateKeyPEM(),
        "ssl.keystore.certificate.chain",
        certificate.getCertificatePathPEM());
  }

  private static String createToken(RsaJsonWebKey key, String audience) throws Exception {
    return createToken(key, audience, "service", 3600);
  }

  private static String createToken(
      RsaJsonWebKey key, String audience, String subject, int lifetimeSeconds) throws Exception {
    var claims = new JwtClaims();
    claims.setSubject(subject);
    claims.setIssuer("issuer");
    claims.setAudience(audience);
    claims.setIssuedAtToNow();
    claims.setExpirationTimeMinutesInTheFuture(lifetimeSeconds / 60f);
    var signature = new JsonWebSignature();
    signature.setPayload(claims.toJson());
    signature.setKey(key.getPrivateKey());
    signature.setAlgorithmHeaderValue("RS256");
    return signature.getCompactSerialization();
  }

  private static Map<String, Object> createTokenProperties(SecureCluster secure, String token) {
    String url = writeFile(token).toUri().toString();
    System.setProperty(BrokerSecurityConfigs.ALLOWED_SASL_OAUTHBEARER_URLS_CONFIG, url);
    return Map.of(
        "bootstrap.servers",
        secure.cluster.getBootstrap(),
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "OAUTHBEARER",
        "sasl.oauthbearer.token.endpoint.url",
        url,
        "sasl.login.callback.handler.class",
        OAuthBearerLoginCallbackHandler.class.getName(),
        "sasl.jaas.config",
        OAuthBearerLoginModule.class.getName() + " required;");
  }
}
