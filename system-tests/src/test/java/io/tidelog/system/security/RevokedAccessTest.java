package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.security.SecureCluster.issueCertificate;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidelog.system.PortRange;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class RevokedAccessTest {
  @Test
  void refusesWritesOnAnOpenConnection() {
    try (var secure = SecureCluster.startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      getResult(admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all());
      secure.createUser(admin, "alice");
      secure.allowOperations(admin, "alice", ResourceType.TOPIC, "events", AclOperation.ALL);
      try (var producer = SecureCluster.createProducer(secure.getProperties("alice"))) {
        getResult(producer.send(new ProducerRecord<>("events", "before")));
        for (var mechanism : List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
          getResult(
              admin
                  .alterUserScramCredentials(
                      List.of(new UserScramCredentialDeletion("alice", mechanism)))
                  .all());
        }
        secure.awaitPropagation(admin);

        var result = producer.send(new ProducerRecord<>("events", "after"));

        // The producer would repeat its authentication until delivery.timeout.ms, which is 120 s.
        TestCluster.waitUntil(
            "the send completes or an authentication fails",
            () -> result.isDone() || hasFailedAuthentication(producer));
        producer.close(Duration.ZERO);
        assertThrows(ExecutionException.class, result::get);
        var partition = new TopicPartition("events", 0);
        var offsets = admin.listOffsets(Map.of(partition, OffsetSpec.latest()));
        assertEquals(1, getResult(offsets.partitionResult(partition)).offset());
      }
    }
  }

  @Test
  void closesOnlyTheConnectionsThatUsedAChangedOrDeletedPassword() throws SaslException {
    try (var secure = SecureCluster.startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      secure.createUser(admin, "bob");
      var request = new MetadataRequestData();
      for (UserScramCredentialAlteration revocation :
          List.of(
              createPasswordChange(ScramMechanism.SCRAM_SHA_256),
              new UserScramCredentialDeletion("alice", ScramMechanism.SCRAM_SHA_256))) {
        secure.createUser(admin, "alice");
        try (WireClient active = secure.connectAs(0, "alice");
            WireClient idle = secure.connectWithScram(0, "alice");
            WireClient otherUser = secure.connectAs(0, "bob")) {
          alterCredential(admin, createPasswordChange(ScramMechanism.SCRAM_SHA_512));
          for (WireClient client : List.of(active, idle)) {
            assertEquals(1, client.<MetadataResponseData>callBroker(request, 9).brokers().size());
          }

          alterCredential(admin, revocation);

          assertThrows(RuntimeException.class, () -> active.callBroker(request, 9));
          assertTrue(idle.isClosedByServer());
          assertEquals(1, otherUser.<MetadataResponseData>callBroker(request, 9).brokers().size());
        }
      }
    }
  }

  @Test
  void refusesCertificatesThatAreRevokedExpiredUntrustedOrNamedAdmin() throws Exception {
    X509Bundle authority = SecureCluster.getAuthority();
    Path trustFile = SecureCluster.writeFile(authority.getCertificatePEM());
    Path revocationFile =
        SecureCluster.writeFile(createRevocationList(issueCertificate("CN=other", authority)));
    try (var ports = PortRange.acquireRange();
        var secure =
            new SecureCluster(
                1,
                true,
                Map.of(
                    "kafka.listeners",
                    "USERS://127.0.0.1:" + ports.getBasePort(),
                    "kafka.listener.security.protocol.map",
                    "DEFAULT:SSL,USERS:SASL_SSL",
                    "kafka.sasl.mechanisms",
                    "SCRAM-SHA-256",
                    "kafka.admin.password",
                    SecureCluster.ADMIN_PASSWORD,
                    "kafka.tls.principal.rules",
                    "RULE:^CN=(.*)$/$1/",
                    "kafka.tls.client.trust.file",
                    trustFile.toString(),
                    "kafka.tls.client.crl.file",
                    revocationFile.toString()))) {
      X509Bundle alice = issueCertificate("CN=alice", authority);
      try (WireClient revoked = secure.connectTo(0, alice);
          WireClient valid = secure.connectTo(0, issueCertificate("CN=bob", authority));
          WireClient namedAdmin = secure.connectTo(0, issueCertificate("CN=admin", authority));
          WireClient expiring =
              secure.connectTo(
                  0,
                  new CertificateBuilder()
                      .subject("CN=carol")
                      .notAfter(Instant.now().plusSeconds(8))
                      .buildIssuedBy(authority))) {
        assertEquals(
            List.of(true, true, true, false),
            Stream.of(expiring, revoked, valid, namedAdmin)
                .map(RevokedAccessTest::isServed)
                .toList());

        Files.writeString(revocationFile, createRevocationList(alice));
        assertTrue(revoked.isClosedByServer());
        Files.writeString(revocationFile, "");
        assertTrue(expiring.isClosedByServer());
        try (WireClient reconnected = secure.connectTo(0, alice)) {
          assertFalse(isServed(reconnected));
        }
        assertTrue(isServed(valid));

        Files.writeString(revocationFile, createRevocationList(alice));
        Files.writeString(trustFile, SecureCluster.createAuthority().getCertificatePEM());
        assertTrue(valid.isClosedByServer());
      }
    }
  }

  @Test
  void closesTheConnectionsOfAUserThatIsCreatedAgain() throws SaslException {
    try (var secure = SecureCluster.startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      secure.createUser(admin, "alice");
      var request = new MetadataRequestData();
      try (WireClient plain = secure.connectAs(0, "alice");
          WireClient scram = secure.connectWithScram(0, "alice")) {
        for (var mechanism : List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
          alterCredential(admin, new UserScramCredentialDeletion("alice", mechanism));
        }
        secure.createUser(admin, "alice");

        assertThrows(RuntimeException.class, () -> plain.callBroker(request, 9));
        assertThrows(RuntimeException.class, () -> scram.callBroker(request, 9));
      }
      try (WireClient client = secure.connectAs(0, "alice")) {
        assertEquals(1, client.<MetadataResponseData>callBroker(request, 9).brokers().size());
      }
    }
  }

  private static boolean isServed(WireClient client) {
    try {
      return !client
          .<MetadataResponseData>callBroker(new MetadataRequestData(), 9)
          .brokers()
          .isEmpty();
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  private static String createRevocationList(X509Bundle revoked) throws Exception {
    X509Bundle authority = SecureCluster.getAuthority();
    String serialNumber =
        HexFormat.of()
            .withUpperCase()
            .formatHex(revoked.getCertificate().getSerialNumber().toByteArray());
    Path database =
        SecureCluster.writeFile(
            "R\t490101000000Z\t200101000000Z\t" + serialNumber + "\tunknown\t/CN=revoked\n");
    Process process =
        new ProcessBuilder(
                "openssl",
                "ca",
                "-gencrl",
                "-crldays",
                "1",
                "-md",
                "sha256",
                "-name",
                "test",
                "-config",
                SecureCluster.writeFile("[test]\ndatabase=" + database + "\n").toString(),
                "-cert",
                SecureCluster.writeFile(authority.getCertificatePEM()).toString(),
                "-keyfile",
                SecureCluster.writeFile(authority.getPrivateKeyPEM()).toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String pem = new String(process.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    assertEquals(0, process.waitFor());
    return pem;
  }

  private static UserScramCredentialAlteration createPasswordChange(ScramMechanism mechanism) {
    return new UserScramCredentialUpsertion(
        "alice", new ScramCredentialInfo(mechanism, 4096), "new-password");
  }

  private static void alterCredential(Admin admin, UserScramCredentialAlteration alteration) {
    getResult(admin.alterUserScramCredentials(List.of(alteration)).all());
  }

  private static boolean hasFailedAuthentication(Producer<?, ?> producer) {
    return producer.metrics().values().stream()
        .anyMatch(
            metric ->
                metric.metricName().name().equals("failed-authentication-total")
                    && (double) metric.metricValue() > 0);
  }
}
