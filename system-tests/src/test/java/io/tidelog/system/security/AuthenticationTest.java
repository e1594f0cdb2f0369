package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.security.SecureCluster.ADMIN_PASSWORD;
import static io.tidelog.system.security.SecureCluster.assertRoundTrip;
import static io.tidelog.system.security.SecureCluster.createAuthority;
import static io.tidelog.system.security.SecureCluster.createPlainRequest;
import static io.tidelog.system.security.SecureCluster.createProducer;
import static io.tidelog.system.security.SecureCluster.getAuthority;
import static io.tidelog.system.security.SecureCluster.getPassword;
import static io.tidelog.system.security.SecureCluster.issueCertificate;
import static io.tidelog.system.security.SecureCluster.startWithSasl;
import static io.tidelog.system.security.SecureCluster.writeFile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.pkitesting.X509Bundle;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.differential.Namespace;
import io.tidelog.system.protocol.differential.RequestGenerator;
import io.tidelog.system.protocol.differential.ServerState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.UnacceptableCredentialException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** TLS and SASL, with stock clients and with single requests. */
class AuthenticationTest {
  @AutoClose private static final SecureCluster SECURE = startWithSasl(2, true);
  @AutoClose private static final Admin ADMIN = Admin.create(SECURE.getProperties("admin"));

  @BeforeAll
  static void createUser() {
    SECURE.createUser(ADMIN, "alice");
    SECURE.allowOperations(ADMIN, "alice", ResourceType.TOPIC, "alice-", AclOperation.ALL);
    SECURE.allowOperations(ADMIN, "alice", ResourceType.GROUP, "alice-", AclOperation.READ);
  }

  @AfterAll
  static void verifyNoSecretIsVisible() throws IOException {
    List<String> texts = new ArrayList<>();
    texts.add(
        CommandRun.runCommand(0, "status", "--json", "--dir", SECURE.cluster.getDirectory())
            .getOutput());
    texts.add(
        getResult(
                ADMIN
                    .describeConfigs(List.of(new ConfigResource(ConfigResource.Type.BROKER, "0")))
                    .all())
            .toString());
    for (LocalNode node : SECURE.cluster.getCluster().getNodes()) {
      texts.add(Files.readString(node.getLogFile()));
      texts.add(node.scrapeMetrics().toString());
      texts.add(Files.readString(Path.of("/proc/" + node.getPid() + "/cmdline")));
    }
    assertTrue(
        texts.stream().anyMatch(text -> text.contains("tidelog_kafka_authentications_total")));
    for (String secret :
        List.of("-secret-", HexFormat.of().formatHex("-secret-".getBytes(UTF_8)))) {
      assertEquals(
          List.of(),
          texts.stream().flatMap(String::lines).filter(line -> line.contains(secret)).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"})
  void servesJavaClientsOnlyWithTheRightPassword(String mechanism) {
    // Requests and responses of this size span many TLS records.
    List<String> values =
        IntStream.range(0, 20)
            .mapToObj(index -> (index + "x").repeat(1 + index * index * 800))
            .toList();
    assertRoundTrip(
        SECURE.getProperties(mechanism, "alice", getPassword("alice")),
        "alice-" + mechanism,
        values);
    assertRefused(SECURE.getProperties(mechanism, "alice", "wrong-secret-1"));
    assertRefused(SECURE.getProperties(mechanism, "admin", getPassword("alice")));
    assertRefused(SECURE.getProperties(mechanism, "nobody", getPassword("alice")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAIN", "SCRAM-SHA-512"})
  void servesLibrdkafka(String mechanism) {
    String kcat = Programs.requireProgram("kcat").toString();
    String configFile =
        writeFile(
                """
        bootstrap.servers=%s
        security.protocol=SASL_SSL
        ssl.ca.location=%s
        sasl.mechanism=%s
        sasl.username=alice
        sasl.password=%s
        """
                    .formatted(
                        SECURE.cluster.getBootstrap(),
                        writeFile(getAuthority().getCertificatePEM()),
                        mechanism,
                        getPassword("alice")))
            .toString();
    String topic = "alice-kcat-" + mechanism;
    CommandRun.startCommand(
            new ProcessBuilder(
                kcat,
                "-F",
                configFile,
                "-P",
                "-t",
                topic,
                "-l",
                writeFile("one\ntwo\n").toString()))
        .assertExitCode(0);
    assertEquals(
        "one\ntwo\n",
        CommandRun.startCommand(
                new ProcessBuilder(
                    kcat, "-F", configFile, "-G", topic, "-o", "beginning", "-c", "2", topic))
            .assertExitCode(0)
            .getOutput());
  }

  @Test
  void acceptsRawTokenAfterHandshakeVersionZeroAndRequestsPipelinedBehindIt() {
    try (WireClient client = SECURE.connectTo(0)) {
      assertEquals(
          0,
          client
              .<SaslHandshakeResponseData>callBroker(
                  new SaslHandshakeRequestData().setMechanism("PLAIN"), 0)
              .errorCode());
      byte[] token = createPlainRequest("alice", getPassword("alice")).authBytes();
      client.sendBytes(
          ByteBuffer.allocate(Integer.BYTES + token.length)
              .putInt(token.length)
              .put(token)
              .array());
      client.sendRequest(new MetadataRequestData(), 9);
      assertEquals(0, client.receiveFrame().remaining());
      assertEquals(2, ((MetadataResponseData) client.receiveResponse()).brokers().size());
    }
  }

  @Test
  void answersNoOtherApiBeforeAuthentication() {
    List<ApiVersionsResponseData.ApiVersion> apis;
    try (WireClient client = SECURE.connectTo(0)) {
      apis =
          List.copyOf(
              client
                  .<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0)
                  .apiKeys());
    }
    var names = new Namespace("alice-", System.currentTimeMillis());
    apis.parallelStream()
        .filter(
            api ->
                api.apiKey() != ApiKeys.API_VERSIONS.id
                    && api.apiKey() != ApiKeys.SASL_HANDSHAKE.id)
        .forEach(
            api -> {
              ApiKeys apiKey = ApiKeys.forId(api.apiKey());
              try (WireClient client = SECURE.connectTo(0)) {
                client.sendRequest(
                    RequestGenerator.generateRequest(
                        apiKey, api.maxVersion(), 1, 0, names, new ServerState()),
                    api.maxVersion());
                assertTrue(client.isClosedByServer(), apiKey::name);
              }
            });
  }

  @Test
  void servesNothingThatFollowsFailedAuthentication() {
    for (String mechanism : List.of("PLAIN", "SCRAM-SHA-256")) {
      try (WireClient client = SECURE.connectTo(0)) {
        client.sendRequest(new SaslHandshakeRequestData().setMechanism(mechanism), 1);
        client.sendRequest(createPlainRequest("alice", "wrong-secret-2"), 2);
        client.sendRequest(createPlainRequest("alice", getPassword("alice")), 2);
        assertEquals(0, ((SaslHandshakeResponseData) client.receiveResponse()).errorCode());
        assertEquals(
            Errors.SASL_AUTHENTICATION_FAILED.code(),
            ((SaslAuthenticateResponseData) client.receiveResponse()).errorCode());
        assertTrue(client.isClosedByServer());
      }
    }
  }

  @Test
  void refusesToActAsAnotherUser() {
    try (WireClient client = SECURE.connectTo(0)) {
      assertEquals(
          0,
          client
              .<SaslHandshakeResponseData>callBroker(
                  new SaslHandshakeRequestData().setMechanism("PLAIN"), 1)
              .errorCode());
      var request =
          new SaslAuthenticateRequestData()
              .setAuthBytes(("admin\0alice\0" + getPassword("alice")).getBytes(UTF_8));
      assertEquals(
          Errors.SASL_AUTHENTICATION_FAILED.code(),
          client.<SaslAuthenticateResponseData>callBroker(request, 2).errorCode());
    }
    try (WireClient client = SECURE.connectAs(0, "alice")) {
      assertEquals(
          Errors.ILLEGAL_SASL_STATE.code(),
          client
              .<SaslAuthenticateResponseData>callBroker(
                  createPlainRequest("admin", ADMIN_PASSWORD), 2)
              .errorCode());
    }
  }

  @Test
  void listsItsMechanismsToClientWithAnotherOne() {
    try (WireClient client = SECURE.connectTo(0)) {
      SaslHandshakeResponseData response =
          client.callBroker(new SaslHandshakeRequestData().setMechanism("GSSAPI"), 1);
      assertEquals(Errors.UNSUPPORTED_SASL_MECHANISM.code(), response.errorCode());
      assertEquals(List.of("PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"), response.mechanisms());
      assertTrue(client.isClosedByServer());
    }
  }

  @Test
  void boundsTheMemoryOfEncryptedRequestsThatNeverEnd() {
    int budgetBytes = 4 << 20;
    int requestBytes = 8 << 20;
    try (var secure =
        new SecureCluster(1, true, Map.of("kafka.request.memory.bytes", "" + budgetBytes))) {
      DoubleSupplier usedBytes =
          () ->
              assertDoesNotThrow(secure.cluster.getBroker(0)::scrapeMetrics)
                  .getSum("tidelog_kafka_buffered_bytes");
      byte[] start =
          ByteBuffer.allocate(requestBytes - 100)
              .putInt(requestBytes)
              .putShort(ApiKeys.PRODUCE.id)
              .array();
      List<WireClient> clients = Stream.generate(() -> secure.connectTo(0)).limit(20).toList();
      for (WireClient client : clients) {
        var _ =
            CompletableFuture.runAsync(() -> client.sendBytes(start), Thread::startVirtualThread);
      }
      TestCluster.waitUntil("the budget is used", () -> usedBytes.getAsDouble() > budgetBytes);
      assertRoundTrip(secure.getProperties(), "small", List.of("value"));
      // A buffer may double once before its connection stops reading.
      double sample = usedBytes.getAsDouble();
      assertTrue(
          sample <= 2.0 * budgetBytes + requestBytes + clients.size() * (512L << 10),
          "usedBytes=" + sample);
    }
  }

  @Test
  void closesPlaintextAndOversizedConnections() {
    try (var client = new WireClient(SECURE.cluster.getKafkaAddress(0))) {
      assertThrows(
          RuntimeException.class,
          () -> client.callBroker(createPlainRequest("alice", getPassword("alice")), 2));
    }
    try (WireClient client = SECURE.connectTo(0)) {
      client.sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(1 << 20).array());
      assertTrue(client.isClosedByServer());
    }
  }

  @Test
  void managesUsersWithKafkaConfigsAndKeepsThemThroughRestart() {
    assertTrue(
        SECURE
            .runTool(
                "ConfigCommand",
                "--alter --user bob --add-config SCRAM-SHA-256=[iterations=8192,password="
                    + getPassword("bob")
                    + "]")
            .contains("Completed"));
    SECURE.cluster.getCluster().stopCluster();
    SECURE.cluster.getCluster().startCluster();
    SECURE.connectAs(0, "bob").close();
    assertEquals(
        List.of(new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 8192)),
        getResult(ADMIN.describeUserScramCredentials(List.of("bob")).description("bob"))
            .credentialInfos());
    assertRefused(SECURE.getProperties("SCRAM-SHA-512", "bob", getPassword("bob")));

    getResult(
        ADMIN
            .alterUserScramCredentials(
                List.of(new UserScramCredentialDeletion("bob", ScramMechanism.SCRAM_SHA_256)))
            .all());
    SECURE.awaitPropagation(ADMIN);
    assertRefused(SECURE.getProperties("bob"));
    assertThrows(UnacceptableCredentialException.class, () -> SECURE.createUser(ADMIN, "admin"));
  }

  @Test
  void identifiesClientsByTheirCertificates() {
    try (var secure =
        new SecureCluster(
            1,
            true,
            Map.of(
                "kafka.tls.client.trust.file",
                writeFile(getAuthority().getCertificatePEM()).toString(),
                "kafka.tls.principal.rules",
                "RULE:^CN=([^,]*).*$/$1/",
                "kafka.acl.super.users",
                "User:operator"))) {
      assertRoundTrip(
          addCertificate(secure, issueCertificate("CN=operator,O=example", getAuthority())),
          "certified",
          List.of("value"));
      try (var producer =
          createProducer(
              addCertificate(secure, issueCertificate("CN=guest,O=example", getAuthority())))) {
        assertThrows(AuthorizationException.class, () -> producer.partitionsFor("certified"));
      }
      for (var properties :
          List.of(
              secure.getProperties(),
              addCertificate(secure, issueCertificate("CN=operator", createAuthority())))) {
        try (Admin admin = Admin.create(properties)) {
          assertThrows(
              SslAuthenticationException.class, () -> getResult(admin.listTopics().names()));
        }
      }
    }
  }

  private static Map<String, Object> addCertificate(SecureCluster secure, X509Bundle certificate) {
    Map<String, Object> properties = secure.getProperties();
    properties.putAll(
        Map.of(
            "ssl.keystore.type",
            "PEM",
            "ssl.keystore.key",
            certificate.getPrivateKeyPEM(),
            "ssl.keystore.certificate.chain",
            certificate.getCertificatePathPEM()));
    return properties;
  }

  private static void assertRefused(Map<String, Object> properties) {
    try (Admin admin = Admin.create(properties)) {
      assertThrows(SaslAuthenticationException.class, () -> getResult(admin.listTopics().names()));
    }
  }
}
