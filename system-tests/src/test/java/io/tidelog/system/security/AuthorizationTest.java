package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.security.SecureCluster.createConsumer;
import static io.tidelog.system.security.SecureCluster.createProducer;
import static io.tidelog.system.security.SecureCluster.pollValues;
import static io.tidelog.system.security.SecureCluster.startWithSasl;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import io.tidelog.system.protocol.differential.Namespace;
import io.tidelog.system.protocol.differential.RequestGenerator;
import io.tidelog.system.protocol.differential.ResponseFields;
import io.tidelog.system.protocol.differential.ServerState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** ACLs on every API. The differential test compares the exact errors with Kafka's. */
class AuthorizationTest {
  @AutoClose private static final SecureCluster SECURE = startWithSasl(1, false);
  @AutoClose private static final Admin ADMIN = Admin.create(SECURE.getProperties("admin"));

  /** These need no ACL, or only leave out what the client may not see. */
  private static final Set<ApiKeys> OPEN_APIS =
      EnumSet.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.SASL_HANDSHAKE,
          ApiKeys.SASL_AUTHENTICATE,
          ApiKeys.DESCRIBE_CLUSTER,
          ApiKeys.LIST_GROUPS,
          ApiKeys.LIST_TRANSACTIONS);

  @Test
  void refusesEveryVersionOfEveryApiToUserWithoutAcls() {
    SECURE.createUser(ADMIN, "unauthorized");
    var names = new Namespace("private-", System.currentTimeMillis());
    createTopics(IntStream.range(0, 6).mapToObj(names::getTopic).toArray(String[]::new));
    var state = new ServerState();
    try (WireClient admin = SECURE.connectAs(0, "admin");
        WireClient client = SECURE.connectAs(0, "unauthorized")) {
      var allTopics = new MetadataRequestData().setTopics(null);
      state.recordResponse(allTopics, admin.callBroker(allTopics, 12));
      List<String> failures = new ArrayList<>();
      for (var api :
          client.<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0).apiKeys()) {
        ApiKeys apiKey = ApiKeys.forId(api.apiKey());
        for (short version = (short) Math.max(api.minVersion(), apiKey.oldestVersion());
            !OPEN_APIS.contains(apiKey) && version <= api.maxVersion();
            version++) {
          ApiMessage response =
              client.callBroker(
                  RequestGenerator.generateRequest(apiKey, version, version, 0, names, state),
                  version);
          // Before version 3, DescribeLogDirs has no error code, and lists nothing instead.
          if (!isRefusal(ResponseFields.flattenResponse(response, names, state))
              && !(version < 3 && response.equals(new DescribeLogDirsResponseData()))) {
            failures.add(apiKey + " " + version + ": " + response);
          }
        }
      }
      assertEquals(List.of(), failures);
    }
  }

  @Test
  void showsOnlyTheTopicsGroupsAndTransactionsThatUserMayDescribe() {
    SECURE.createUser(ADMIN, "viewer");
    for (ResourceType type :
        List.of(ResourceType.TOPIC, ResourceType.GROUP, ResourceType.TRANSACTIONAL_ID)) {
      SECURE.allowOperations(ADMIN, "viewer", type, "visible", AclOperation.DESCRIBE);
    }
    createTopics("visible", "hidden");
    var visible = new TopicPartition("visible", 0);
    for (String name : List.of("visible", "hidden")) {
      getResult(
          ADMIN
              .alterConsumerGroupOffsets(
                  name,
                  Map.of(
                      visible,
                      new OffsetAndMetadata(0),
                      new TopicPartition("hidden", 0),
                      new OffsetAndMetadata(0)))
              .all());
      getResult(ADMIN.fenceProducers(List.of(name)).all());
    }
    try (Admin viewer = Admin.create(SECURE.getProperties("viewer"))) {
      assertEquals(Set.of("visible"), getResult(viewer.listTopics().names()));
      assertEquals(
          List.of("visible"),
          getResult(viewer.listGroups().all()).stream().map(GroupListing::groupId).toList());
      assertEquals(
          List.of("visible"),
          getResult(viewer.listTransactions().all()).stream()
              .map(TransactionListing::transactionalId)
              .toList());
      assertEquals(
          Set.of(visible),
          getResult(viewer.listConsumerGroupOffsets("visible").partitionsToOffsetAndMetadata())
              .keySet());
      var topics =
          viewer
              .describeTopics(
                  List.of("visible", "hidden", "absent"),
                  new DescribeTopicsOptions().includeAuthorizedOperations(true))
              .topicNameValues();
      assertEquals(
          Set.of(AclOperation.DESCRIBE), getResult(topics.get("visible")).authorizedOperations());
      assertThrows(TopicAuthorizationException.class, () -> getResult(topics.get("hidden")));
      assertThrows(TopicAuthorizationException.class, () -> getResult(topics.get("absent")));
    }
  }

  @Test
  void appliesOnlyTheAllowedItemsOfRequest() {
    SECURE.createUser(ADMIN, "creator");
    SECURE.allowOperations(ADMIN, "creator", ResourceType.TOPIC, "mine", AclOperation.CREATE);
    SECURE.allowOperations(
        ADMIN, "creator", ResourceType.TOPIC, "described", AclOperation.DESCRIBE);
    try (Admin creator = Admin.create(SECURE.getProperties("creator"));
        var producer = createProducer(SECURE.getProperties("creator"))) {
      var results =
          creator
              .createTopics(
                  List.of(new NewTopic("theirs", 1, (short) 1), new NewTopic("mine", 1, (short) 1)))
              .values();
      getResult(results.get("mine"));
      assertThrows(TopicAuthorizationException.class, () -> getResult(results.get("theirs")));
      assertThrows(AuthorizationException.class, () -> producer.partitionsFor("described"));
    }
    Set<String> topics = getResult(ADMIN.listTopics().names());
    assertEquals(
        List.of("mine"),
        Stream.of("mine", "theirs", "described").filter(topics::contains).toList());
  }

  @Test
  void revokesAccessFromOpenConnectionsAndFetchSessions() {
    SECURE.createUser(ADMIN, "former");
    SECURE.allowOperations(
        ADMIN, "former", ResourceType.TOPIC, "revoked", AclOperation.READ, AclOperation.WRITE);
    createTopics("revoked");
    ProduceRequestData write =
        Batches.createProduceRequest("revoked", Batches.createBatch("value"));
    try (WireClient client = SECURE.connectAs(0, "former");
        WireClient admin = SECURE.connectAs(0, "admin")) {
      assertEquals(
          0, Batches.getOnlyResult(client.<ProduceResponseData>callBroker(write, 9)).errorCode());
      FetchResponseData full =
          client.callBroker(Batches.createFetchRequest("revoked", 1, 1).setSessionEpoch(0), 12);
      assertEquals(0, Batches.getOnlyResult(full).errorCode());

      // A denial takes precedence over the ACLs that allow.
      getResult(
          ADMIN
              .createAcls(
                  List.of(
                      new AclBinding(
                          new ResourcePattern(ResourceType.TOPIC, "revoked", PatternType.LITERAL),
                          new AccessControlEntry(
                              "User:former",
                              "127.0.0.0/8",
                              AclOperation.ALL,
                              AclPermissionType.DENY))))
              .all());
      assertEquals(
          Errors.TOPIC_AUTHORIZATION_FAILED.code(),
          Batches.getOnlyResult(client.<ProduceResponseData>callBroker(write, 9)).errorCode());
      assertEquals(
          1, Batches.getOnlyResult(admin.<ProduceResponseData>callBroker(write, 9)).baseOffset());
      var incremental =
          Batches.getOnlyResult(
              client.<FetchResponseData>callBroker(
                  new FetchRequestData().setSessionId(full.sessionId()).setSessionEpoch(1), 12));
      assertEquals(Errors.TOPIC_AUTHORIZATION_FAILED.code(), incremental.errorCode());
      assertEquals(List.of(), Batches.readValues(incremental));
    }
  }

  @Test
  void enforcesTheLastAclsWithoutAController() {
    try (var secure = startWithSasl(1, false);
        Admin admin = Admin.create(secure.getProperties("admin"))) {
      secure.createUser(admin, "writer");
      getResult(
          admin
              .createTopics(
                  Stream.of("allowed", "denied")
                      .map(name -> new NewTopic(name, 1, (short) 1))
                      .toList())
              .all());
      secure.allowOperations(admin, "writer", ResourceType.TOPIC, "allowed", AclOperation.WRITE);
      secure.cluster.getCluster().getNode(Role.CONTROLLER, 0).killProcess();
      try (WireClient client = secure.connectAs(0, "writer")) {
        assertEquals(Errors.NONE, produceValue(client, "allowed"));
        assertEquals(Errors.TOPIC_AUTHORIZATION_FAILED, produceValue(client, "denied"));
      }
    }
  }

  @Test
  void limitsPatternSubscriptionToVisibleTopics() {
    SECURE.createUser(ADMIN, "subscriber");
    SECURE.allowOperations(ADMIN, "subscriber", ResourceType.TOPIC, "feed-open", AclOperation.READ);
    SECURE.allowOperations(ADMIN, "subscriber", ResourceType.GROUP, "feed", AclOperation.READ);
    createTopics("feed-open", "feed-closed");
    Map<String, Object> properties = SECURE.getProperties("subscriber");
    properties.put("group.protocol", "consumer");
    try (var consumer = createConsumer(properties, "feed")) {
      consumer.subscribe(new SubscriptionPattern("feed-.*"));
      TestCluster.waitUntil(
          "the consumer has partitions",
          () -> consumer.poll(Duration.ofMillis(50)).isEmpty() && !consumer.assignment().isEmpty());
      assertEquals(
          Set.of("feed-open"),
          consumer.assignment().stream().map(TopicPartition::topic).collect(Collectors.toSet()));
    }
  }

  @Test
  void runsTransactionWithTheAclsThatKafkaAclsGrants() {
    SECURE.createUser(ADMIN, "pipeline");
    createTopics("orders");
    String arguments =
        "--allow-principal User:pipeline --producer --transactional-id orders --topic orders";
    assertTrue(
        SECURE
            .runTool("AclCommand", "--add --consumer --group orders " + arguments)
            .contains("Adding ACLs"));
    assertTrue(
        SECURE
            .runTool("AclCommand", "--list --topic orders")
            .contains("principal=User:pipeline, host=*, operation=WRITE"));
    Map<String, Object> properties = SECURE.getProperties("pipeline");
    properties.put("transactional.id", "orders");
    try (var producer = createProducer(properties);
        var consumer = createConsumer(SECURE.getProperties("pipeline"), "orders")) {
      producer.initTransactions();
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("orders", 0, "key", "value")));
      consumer.subscribe(List.of("orders"));
      assertEquals(List.of("value"), pollValues(consumer, 1));
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(1)),
          consumer.groupMetadata());
      producer.commitTransaction();
    }
    var _ = SECURE.runTool("AclCommand", "--remove --force " + arguments);
    try (var producer = createProducer(properties)) {
      assertThrows(TransactionalIdAuthorizationException.class, producer::initTransactions);
    }
  }

  /** Returns whether the innermost error codes, of which there must be one, all deny access. */
  private static boolean isRefusal(Map<String, String> fields) {
    List<String> errorPaths =
        fields.keySet().stream()
            .filter(path -> path.matches(".*(errorCode|partitionErrorCode)"))
            .toList();
    List<String> innermost =
        errorPaths.stream()
            .filter(
                path ->
                    errorPaths.stream()
                        .noneMatch(
                            other ->
                                other.startsWith(path.substring(0, path.lastIndexOf('.') + 1))
                                    && other.lastIndexOf('.') > path.lastIndexOf('.')))
            .toList();
    return !innermost.isEmpty()
        && innermost.stream().allMatch(path -> fields.get(path).endsWith("AUTHORIZATION_FAILED"));
  }

  private static Errors produceValue(WireClient client, String topic) {
    ProduceResponseData response =
        client.callBroker(Batches.createProduceRequest(topic, Batches.createBatch("value")), 9);
    return Errors.forCode(Batches.getOnlyResult(response).errorCode());
  }

  private static void createTopics(String... names) {
    getResult(
        ADMIN
            .createTopics(
                Arrays.stream(names).map(name -> new NewTopic(name, 2, (short) 1)).toList())
            .all());
  }
}
