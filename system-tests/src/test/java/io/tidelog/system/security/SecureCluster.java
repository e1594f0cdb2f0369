package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.common.Address;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient.ScramSaslClientFactory;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A cluster with security settings, its certificates, and the properties of its clients. */
final class SecureCluster implements AutoCloseable {
  static final String ADMIN_PASSWORD = "admin-secret-3f9a1c";

  static final Map<String, String> SASL_SETTINGS =
      Map.of(
          "kafka.sasl.mechanisms",
          "PLAIN,SCRAM-SHA-256,SCRAM-SHA-512",
          "kafka.admin.password",
          ADMIN_PASSWORD);
  private static final X509Bundle AUTHORITY = createAuthority();

  final TestCluster cluster;
  final Path certificateFile;
  final Path keyFile;
  private final boolean tls;

  SecureCluster(int brokerCount, boolean tls, Map<String, String> overrides) {
    this(brokerCount, 1, tls, overrides);
  }

  SecureCluster(int brokerCount, int controllerCount, boolean tls, Map<String, String> overrides) {
    this.tls = tls;
    Map<String, String> settings = new HashMap<>(overrides);
    settings.put("group.initial.rebalance.delay.ms", "0");
    settings.put("balancer.enabled", "false");
    X509Bundle server = issueCertificate("CN=broker", AUTHORITY);
    certificateFile = writeFile(server.getCertificatePathPEM());
    keyFile = writeFile(server.getPrivateKeyPEM());
    if (tls) {
      settings.put("kafka.tls.certificate.file", certificateFile.toString());
      settings.put("kafka.tls.key.file", keyFile.toString());
    }
    cluster = TestCluster.startCluster(brokerCount, controllerCount, settings);
  }

  static SecureCluster startWithSasl(int brokerCount, boolean tls) {
    return new SecureCluster(brokerCount, tls, SASL_SETTINGS);
  }

  static X509Bundle createAuthority() {
    return assertDoesNotThrow(
        () ->
            new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned());
  }

  static X509Bundle getAuthority() {
    return AUTHORITY;
  }

  static X509Bundle issueCertificate(String subject, X509Bundle authority) {
    return assertDoesNotThrow(
        () ->
            new CertificateBuilder()
                .subject(subject)
                .addSanIpAddress("127.0.0.1")
                .addSanDnsName("localhost")
                .buildIssuedBy(authority));
  }

  static Path writeFile(String content) {
    return assertDoesNotThrow(
        () ->
            Files.writeString(
                Files.createTempFile(Path.of("target").toAbsolutePath(), "security", null),
                content));
  }

  static String getPassword(String user) {
    return user.equals("admin") ? ADMIN_PASSWORD : user + "-secret-77d0";
  }

  /** Returns the properties of a Java client that does not authenticate. */
  Map<String, Object> getProperties() {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrap(),
            "security.protocol",
            tls ? "SSL" : "PLAINTEXT",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            writeFile(AUTHORITY.getCertificatePEM()).toString()));
  }

  Map<String, Object> getProperties(String mechanism, String user, String password) {
    Map<String, Object> properties = getProperties();
    properties.put("security.protocol", tls ? "SASL_SSL" : "SASL_PLAINTEXT");
    properties.put("sasl.mechanism", mechanism);
    properties.put(
        "sasl.jaas.config",
        "%s required username=\"%s\" password=\"%s\";"
            .formatted(
                (mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class)
                    .getName(),
                user,
                password));
    return properties;
  }

  Map<String, Object> getProperties(String user) {
    return getProperties("SCRAM-SHA-256", user, getPassword(user));
  }

  /** Creates both SCRAM credentials, and waits until every broker has them. */
  void createUser(Admin admin, String user) {
    getResult(
        admin
            .alterUserScramCredentials(
                Stream.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)
                    .<UserScramCredentialAlteration>map(
                        mechanism ->
                            new UserScramCredentialUpsertion(
                                user, new ScramCredentialInfo(mechanism, 4096), getPassword(user)))
                    .toList())
            .all());
    awaitPropagation(admin);
  }

  void allowOperations(
      Admin admin, String user, ResourceType type, String prefix, AclOperation... operations) {
    getResult(
        admin
            .createAcls(
                Arrays.stream(operations)
                    .map(
                        operation ->
                            new AclBinding(
                                new ResourcePattern(type, prefix, PatternType.PREFIXED),
                                new AccessControlEntry(
                                    "User:" + user, "*", operation, AclPermissionType.ALLOW)))
                    .toList())
            .all());
    awaitPropagation(admin);
  }

  /** Brokers apply changes in order, so one that knows a new topic knows all earlier changes. */
  void awaitPropagation(Admin admin) {
    String name = "probe-" + UUID.randomUUID();
    getResult(admin.createTopics(List.of(new NewTopic(name, 1, (short) 1))).all());
    for (LocalNode broker : cluster.getCluster().getNodes(Role.BROKER)) {
      try (WireClient client = connectAs(broker.getId().id(), "admin")) {
        var request =
            new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestTopic().setName(name)));
        TestCluster.waitUntil(
            broker + " is current",
            () ->
                client.<MetadataResponseData>callBroker(request, 9).topics().find(name).errorCode()
                    == 0);
      }
    }
  }

  /** Returns a connection that has not begun SASL. */
  WireClient connectTo(int brokerId) {
    return connectTo(brokerId, new KeyManager[0]);
  }

  WireClient connectTo(int brokerId, X509Bundle certificate) {
    return connectTo(
        brokerId, assertDoesNotThrow(() -> certificate.toKeyManagerFactory()).getKeyManagers());
  }

  private WireClient connectTo(int brokerId, KeyManager[] keys) {
    Address address = cluster.getKafkaAddress(brokerId);
    return !tls
        ? new WireClient(address)
        : new WireClient(
            assertDoesNotThrow(
                () -> {
                  var context = SSLContext.getInstance("TLS");
                  context.init(keys, new TrustManager[] {AUTHORITY.toTrustManager()}, null);
                  return context.getSocketFactory().createSocket(address.host(), address.port());
                }));
  }

  WireClient connectAs(int brokerId, String user) {
    WireClient client = connectTo(brokerId);
    assertEquals(
        0,
        client
            .<SaslHandshakeResponseData>callBroker(
                new SaslHandshakeRequestData().setMechanism("PLAIN"), 1)
            .errorCode());
    assertEquals(
        0,
        client
            .<SaslAuthenticateResponseData>callBroker(
                createPlainRequest(user, getPassword(user)), 2)
            .errorCode());
    return client;
  }

  WireClient connectWithScram(int brokerId, String user) throws SaslException {
    String mechanism = "SCRAM-SHA-256";
    SaslClient sasl =
        new ScramSaslClientFactory()
            .createSaslClient(
                new String[] {mechanism},
                null,
                "kafka",
                "localhost",
                Map.of(),
                callbacks -> {
                  for (Callback callback : callbacks) {
                    if (callback instanceof NameCallback name) {
                      name.setName(user);
                    } else if (callback instanceof PasswordCallback password) {
                      password.setPassword(getPassword(user).toCharArray());
                    }
                  }
                });
    WireClient client = connectTo(brokerId);
    var _ = client.callBroker(new SaslHandshakeRequestData().setMechanism(mechanism), 1);
    for (byte[] token = sasl.evaluateChallenge(new byte[0]); !sasl.isComplete(); ) {
      SaslAuthenticateResponseData response =
          client.callBroker(new SaslAuthenticateRequestData().setAuthBytes(token), 2);
      assertEquals(0, response.errorCode(), response::errorMessage);
      token = sasl.evaluateChallenge(response.authBytes());
    }
    return client;
  }

  static SaslAuthenticateRequestData createPlainRequest(String user, String password) {
    return new SaslAuthenticateRequestData()
        .setAuthBytes(("\0" + user + "\0" + password).getBytes(UTF_8));
  }

  static KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> createConsumer(
      Map<String, Object> properties, String groupId) {
    Map<String, Object> merged = new HashMap<>(properties);
    merged.putAll(
        Map.of(
            "group.id",
            groupId,
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            false,
            "fetch.max.wait.ms",
            100));
    return new KafkaConsumer<>(merged, new StringDeserializer(), new StringDeserializer());
  }

  static List<String> pollValues(KafkaConsumer<String, String> consumer, int recordCount) {
    return KafkaClients.pollRecords(consumer, recordCount).stream()
        .map(ConsumerRecord::value)
        .toList();
  }

  /**
   * Writes {@code values} to a topic of one partition, and reads and commits them in a group of its
   * name.
   */
  static void assertRoundTrip(Map<String, Object> properties, String topic, List<String> values) {
    try (var producer = createProducer(properties);
        var consumer = createConsumer(properties, topic)) {
      values.stream()
          .map(value -> producer.send(new ProducerRecord<>(topic, value)))
          .toList()
          .forEach(KafkaClients::getResult);
      consumer.subscribe(List.of(topic));
      assertEquals(values, pollValues(consumer, values.size()));
      consumer.commitSync();
    }
  }

  /** Runs one of Kafka's command-line tools as the admin user, and returns its output. */
  String runTool(String className, String arguments) {
    Path configFile =
        writeFile(
            getProperties("admin").entrySet().stream()
                .map(Object::toString)
                .collect(Collectors.joining("\n")));
    return KafkaClients.startTool(
            cluster.getBootstrap(), className, "--command-config " + configFile + " " + arguments)
        .assertExitCode(0)
        .getOutput();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
