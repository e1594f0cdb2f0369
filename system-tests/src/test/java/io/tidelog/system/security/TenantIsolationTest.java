package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Costly requests of one tenant are served or refused, and leave the broker usable for another. */
class TenantIsolationTest {
  private static final int MAX_CONNECTION_COUNT = 300;

  @AutoClose
  private static final SecureCluster SECURE =
      new SecureCluster(
          1,
          false,
          Map.of(
              "kafka.sasl.mechanisms",
              "PLAIN,SCRAM-SHA-256",
              "kafka.admin.password",
              SecureCluster.ADMIN_PASSWORD,
              "kafka.max.connections",
              "" + MAX_CONNECTION_COUNT,
              "jvm.options",
              "-XX:TieredStopAtLevel=1 -Xmx512m"));

  @AutoClose private static final Admin ADMIN = Admin.create(SECURE.getProperties("admin"));
  private static LatencyProbe probe;

  private final Path logFile = SECURE.cluster.getBroker(0).getLogFile();
  private final long initialLogSizeBytes = logFile.toFile().length();

  @BeforeAll
  static void createTenants() {
    probe = new LatencyProbe(SECURE, ADMIN);
    getResult(ADMIN.createTopics(List.of(new NewTopic("tenant-topic", 1, (short) 1))).all());
    SECURE.createUser(ADMIN, "tenant");
    SECURE.allowOperations(ADMIN, "tenant", ResourceType.TOPIC, "tenant-", AclOperation.ALL);
    SECURE.allowOperations(ADMIN, "tenant", ResourceType.GROUP, "tenant-", AclOperation.ALL);
  }

  @AfterAll
  static void closeProbe() {
    probe.close();
  }

  @AfterEach
  void verifyOtherTenantIsServedAndLogIsSmall() {
    assertDoesNotThrow(probe::takeMaxLatency);
    SECURE.connectAs(0, "admin").close();
    long loggedBytes = logFile.toFile().length() - initialLogSizeBytes;
    assertTrue(loggedBytes < 200_000, "loggedBytes=" + loggedBytes);
  }

  @Test
  void refusesCostlyRequestsBeforeAuthenticationWithoutParsingThem() {
    int topicCount = 1900;
    ByteBuffer frame = ByteBuffer.allocate(23 + 16 * topicCount);
    frame
        .putInt(frame.capacity() - Integer.BYTES)
        .putShort(ApiKeys.CREATE_TOPICS.id)
        .putShort((short) 2)
        .putInt(0)
        .putShort((short) -1)
        .putInt(topicCount);
    for (int count = 0; count < 3000; count++) {
      try (WireClient client = SECURE.connectTo(0)) {
        client.sendBytes(frame.array());
        assertTrue(client.isClosedByServer());
      }
    }
  }

  @Test
  void ignoresTheRemovalOfManyUnknownQuotas() {
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "x".repeat(32_000)));
    var removals =
        IntStream.range(0, 40_000)
            .mapToObj(index -> new ClientQuotaAlteration.Op("unknown-" + index, null))
            .toList();

    assertDoesNotThrow(
        () ->
            getResult(
                ADMIN
                    .alterClientQuotas(List.of(new ClientQuotaAlteration(entity, removals)))
                    .all()));
  }

  @Test
  void refusesVeryLongScramUserName() {
    try (WireClient client = SECURE.connectTo(0)) {
      var _ = client.callBroker(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 1);
      SaslAuthenticateResponseData response =
          client.callBroker(
              new SaslAuthenticateRequestData()
                  .setAuthBytes(("n,,n=" + "a".repeat(20_000) + ",r=nonce").getBytes(UTF_8)),
              2);
      assertEquals(Errors.SASL_AUTHENTICATION_FAILED.code(), response.errorCode());
      assertTrue(client.isClosedByServer());
    }
  }

  @Test
  void refusesAndCountsPatternThatWouldNeverCompile() throws IOException {
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      ListTransactionsResponseData response =
          client.callBroker(
              new ListTransactionsRequestData().setTransactionalIdPattern("(?i)\u1c80"), 2);
      assertEquals(Errors.INVALID_REGULAR_EXPRESSION.code(), response.errorCode());
    }
    var metrics = SECURE.cluster.getBroker(0).scrapeMetrics();
    assertEquals(1, metrics.getSum("tidelog_kafka_api_requests_total", "ListTransactions"));
    assertEquals(1, metrics.getSum("tidelog_kafka_api_errors_total", "INVALID_REGULAR_EXPRESSION"));
  }

  @Test
  void refusesListGroupsWithThousandsOfFilters() {
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      ListGroupsResponseData response =
          client.callBroker(
              new ListGroupsRequestData().setStatesFilter(Collections.nCopies(250_000, "Stable")),
              5);
      assertEquals(Errors.INVALID_REQUEST.code(), response.errorCode());
    }
  }

  @Test
  void deniesTopicWhoseAssignmentsRepeatOnePartition() {
    var topic = new CreatableTopic().setName("denied");
    topic.assignments().clear(10_000);
    for (int count = 0; count < 6000; count++) {
      topic.assignments().add(new CreatableReplicaAssignment());
    }
    var request = new CreateTopicsRequestData();
    request.topics().add(topic);
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      CreateTopicsResponseData response = client.callBroker(request, 7);
      assertEquals(
          Errors.TOPIC_AUTHORIZATION_FAILED.code(), response.topics().find("denied").errorCode());
    }
  }

  @Test
  void closesConnectionWhoseNamesHaveEqualHashCodes() {
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      client.sendRequest(
          new DeleteGroupsRequestData()
              .setGroupsNames(
                  IntStream.range(0, 8192)
                      .mapToObj(index -> ExtremeRequests.createCollidingName("", index))
                      .toList()),
          2);
      assertTrue(client.isClosedByServer());
    }
  }

  @Test
  void refusesOffsetFetchWhoseResponseWouldHaveOneGigabyte() {
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      OffsetFetchResponseData response = client.callBroker(createRepeatedOffsetFetch(250_000), 8);
      assertEquals(Errors.INVALID_REQUEST.code(), response.groups().getFirst().errorCode());
    }
  }

  @Test
  void boundsTheMemoryOfLargeResponsesThatAreNeverRead() throws IOException {
    OffsetFetchRequestData request = createRepeatedOffsetFetch(5000);
    List<WireClient> clients =
        Stream.generate(() -> SECURE.connectAs(0, "tenant")).limit(200).toList();
    try (WireClient other = SECURE.connectAs(0, "admin")) {
      clients.forEach(client -> client.sendRequest(request, 8));
      for (int round = 0; round < 5; round++) {
        OffsetFetchResponseData response = other.callBroker(request, 8);
        assertEquals(5000, response.groups().getFirst().topics().getFirst().partitions().size());
        double usedBytes =
            SECURE.cluster.getBroker(0).scrapeMetrics().getSum("tidelog_kafka_handler_bytes");
        assertTrue(usedBytes > 0 && usedBytes < 128 << 20, "usedBytes=" + usedBytes);
      }
    } finally {
      clients.forEach(WireClient::close);
    }
  }

  @Test
  void limitsTheMetadataOfDisconnectedGroupMembers() {
    Set<Errors> errors = EnumSet.noneOf(Errors.class);
    for (int index = 0; index < 60; index++) {
      errors.add(joinGroup("tenant", "tenant-join-" + index, 15 << 20));
    }
    assertEquals(Set.of(Errors.NONE, Errors.COORDINATOR_NOT_AVAILABLE), errors);
    assertEquals(Errors.NONE, joinGroup("tenant", "tenant-small", 100));
    assertEquals(Errors.NONE, joinGroup("admin", "other-large", 15 << 20));
  }

  @Test
  void logsFewPrintableLinesForDeniedRequests() throws IOException {
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      FetchResponseData response =
          client.callBroker(
              Batches.createFetchRequest("denied\nFORGED" + "x".repeat(32_000), 0, 8000), 12);
      assertEquals(
          Errors.TOPIC_AUTHORIZATION_FAILED.code(), Batches.getOnlyResult(response).errorCode());
    }
    String log = Files.readString(logFile);
    assertTrue(log.contains("denied?FORGED") && !log.contains("\nFORGED"));
  }

  @Test
  void answersDeniedFetchesAlikeForExistingAndAbsentTopics() {
    List<FetchResponseData> responses =
        Stream.of("probe", "absent")
            .map(
                topic -> {
                  try (WireClient client = SECURE.connectAs(0, "tenant")) {
                    FetchResponseData response =
                        client.callBroker(
                            Batches.createFetchRequest(topic, 0, 2).setSessionEpoch(0), 12);
                    response.responses().getFirst().setTopic("");
                    return response.setSessionId(response.sessionId() == 0 ? 0 : 1);
                  }
                })
            .toList();
    assertEquals(responses.getFirst(), responses.getLast());
  }

  @Test
  void admitsNewClientWhileIdleConnectionsOfItsAddressFillTheLimit() {
    List<WireClient> idle =
        Stream.generate(() -> SECURE.connectTo(0)).limit(MAX_CONNECTION_COUNT + 50).toList();
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      assertEquals(
          1,
          client.<MetadataResponseData>callBroker(new MetadataRequestData(), 9).brokers().size());
      assertTrue(idle.getFirst().isClosedByServer());
    } finally {
      idle.forEach(WireClient::close);
    }
  }

  @Test
  void keepsSpaceForAclsWhenGroupConfigsReachTheirLimit() {
    var edit =
        new AlterConfigOp(
            new ConfigEntry("consumer.heartbeat.interval.ms", "1234"), AlterConfigOp.OpType.SET);
    try (Admin tenant = Admin.create(SECURE.getProperties("tenant"))) {
      // Ever shorter names fill the remaining space.
      for (int nameLength : List.of(30_000, 1000, 1)) {
        assertThrows(
            InvalidRequestException.class,
            () -> {
              for (int index = 0; index < 200; index++) {
                var group =
                    new ConfigResource(
                        ConfigResource.Type.GROUP, "tenant-" + index + "x".repeat(nameLength));
                getResult(tenant.incrementalAlterConfigs(Map.of(group, List.of(edit))).all());
              }
            });
      }
    }
    assertDoesNotThrow(
        () ->
            SECURE.allowOperations(
                ADMIN, "tenant", ResourceType.TOPIC, "x".repeat(200), AclOperation.READ));
  }

  private static OffsetFetchRequestData createRepeatedOffsetFetch(int repetitionCount) {
    getResult(
        ADMIN
            .alterConsumerGroupOffsets(
                "tenant-offsets",
                Map.of(
                    new TopicPartition("tenant-topic", 0),
                    new OffsetAndMetadata(0, "m".repeat(4096))))
            .all());
    return new OffsetFetchRequestData()
        .setGroups(
            List.of(
                new OffsetFetchRequestGroup()
                    .setGroupId("tenant-offsets")
                    .setTopics(
                        List.of(
                            new OffsetFetchRequestTopics()
                                .setName("tenant-topic")
                                .setPartitionIndexes(Collections.nCopies(repetitionCount, 0))))));
  }

  private static Errors joinGroup(String user, String groupId, int metadataBytes) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setProtocolType("test")
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(600_000);
    request
        .protocols()
        .add(new JoinGroupRequestProtocol().setName("test").setMetadata(new byte[metadataBytes]));
    try (WireClient client = SECURE.connectAs(0, user)) {
      return Errors.forCode(client.<JoinGroupResponseData>callBroker(request, 3).errorCode());
    }
  }
}
