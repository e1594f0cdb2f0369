package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.security.authorization.ApiAuthorizer;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.AclSet;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.metadata.AccessControlEntryRecord;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The ACL rules around stub handlers, for requests that are only partly allowed. */
class ApiAuthorizerTest {
  private static final Topic VISIBLE = new Topic(1, new UUID(1, 1), "visible", 1, Map.of());
  private static final Topic HIDDEN = new Topic(2, new UUID(1, 2), "hidden", 1, Map.of());
  private static final String GROUP_ID = "group";
  private static final long COMMITTED_OFFSET = 7;

  private final List<AccessControlEntryRecord> acls = new ArrayList<>();

  @Test
  void reportsAbsentTopicInDeletionOnlyIfItMayBeDescribed() {
    allowOperation(AclOperation.DESCRIBE, ResourceType.TOPIC, "absent");

    DeleteTopicsResponseData response =
        sendRequest(
            new DeleteTopicsRequestData().setTopicNames(List.of("absent", "absent-and-hidden")),
            5,
            ApiAuthorizerTest::failTest);

    assertError(Errors.UNKNOWN_TOPIC_OR_PARTITION, response.responses().find("absent").errorCode());
    assertError(
        Errors.TOPIC_AUTHORIZATION_FAILED,
        response.responses().find("absent-and-hidden").errorCode());
  }

  @Test
  void distinguishesDeniedAbsentAndAllowedPartitionsOfTransaction() {
    allowOperation(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, "orders");
    allowOperation(AclOperation.WRITE, ResourceType.TOPIC, VISIBLE.name());
    var request = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId("orders");
    for (Topic topic : List.of(VISIBLE, HIDDEN)) {
      request
          .v3AndBelowTopics()
          .add(
              new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                  .setName(topic.name())
                  .setPartitions(List.of(0, 1)));
    }

    AddPartitionsToTxnResponseData response = sendRequest(request, 3, ApiAuthorizerTest::failTest);

    assertEquals(
        Map.of(
            "visible-0", Errors.OPERATION_NOT_ATTEMPTED,
            "visible-1", Errors.UNKNOWN_TOPIC_OR_PARTITION,
            "hidden-0", Errors.TOPIC_AUTHORIZATION_FAILED,
            "hidden-1", Errors.TOPIC_AUTHORIZATION_FAILED),
        AddPartitionsToTxnResponse.errorsForTransaction(response.resultsByTopicV3AndBelow())
            .entrySet()
            .stream()
            .collect(Collectors.toMap(entry -> entry.getKey().toString(), Map.Entry::getValue)));
  }

  @Test
  void countsDeniedButNotDeletableTopicIdsAgainstTheLimitOfDeletion() {
    allowOperation(AclOperation.DELETE, ResourceType.TOPIC, VISIBLE.name());

    assertEquals(512, deleteWithUnknownIds(VISIBLE).responses().size());
    assertThrows(MalformedRequestException.class, () -> deleteWithUnknownIds(HIDDEN));
  }

  @Test
  void acceptsClusterActionForOffsetForLeaderEpoch() {
    allowOperation(AclOperation.CLUSTER_ACTION, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic().setTopic(HIDDEN.name()));
    var expected = new OffsetForLeaderEpochResponseData();

    assertEquals(
        expected, sendRequest(request, 4, _ -> CompletableFuture.completedFuture(expected)));
  }

  @Test
  void refusesAclWithEmptyHost() {
    var creation =
        new CreateAclsRequestData.AclCreation()
            .setResourceType(ResourceType.TOPIC.code())
            .setResourceName(VISIBLE.name())
            .setResourcePatternType(PatternType.LITERAL.code())
            .setPrincipal("User:alice")
            .setHost("")
            .setOperation(AclOperation.READ.code())
            .setPermissionType(AclPermissionType.ALLOW.code());
    var handlers = new AclHandlers(createAccessControl(ClusterView.EMPTY), /* controller= */ null);

    CreateAclsResponseData response =
        handlers
            .createAcls(
                createRequest(new CreateAclsRequestData().setCreations(List.of(creation)), 3))
            .join();

    assertError(Errors.INVALID_REQUEST, response.results().getFirst().errorCode());
  }

  static IntStream listOffsetFetchVersions() {
    return IntStream.rangeClosed(1, 10);
  }

  @ParameterizedTest
  @MethodSource("listOffsetFetchVersions")
  void revealsNoOffsetOfHiddenTopic(int version) {
    allowOperation(AclOperation.DESCRIBE, ResourceType.GROUP, GROUP_ID);
    allowOperation(AclOperation.DESCRIBE, ResourceType.TOPIC, VISIBLE.name());
    var visibleResult = createOffsetResult(COMMITTED_OFFSET, Errors.NONE);

    assertEquals(
        List.of(visibleResult, createOffsetResult(-1, Errors.TOPIC_AUTHORIZATION_FAILED)),
        fetchOffsets(version, false));
    if (version >= OffsetFetchRequest.TOP_LEVEL_ERROR_AND_NULL_TOPICS_MIN_VERSION) {
      assertEquals(List.of(visibleResult), fetchOffsets(version, true));
    }
  }

  @Test
  void keepsCoordinatorErrorOnThePartitionsOfOffsetFetchVersion1() {
    allowOperation(AclOperation.DESCRIBE, ResourceType.GROUP, GROUP_ID);
    allowOperation(AclOperation.DESCRIBE, ResourceType.TOPIC, VISIBLE.name());
    var request = new OffsetFetchRequestData().setGroupId(GROUP_ID);
    for (Topic topic : List.of(VISIBLE, HIDDEN)) {
      request
          .topics()
          .add(
              new OffsetFetchRequestData.OffsetFetchRequestTopic()
                  .setName(topic.name())
                  .setPartitionIndexes(List.of(0)));
    }

    OffsetFetchResponseData response =
        sendRequest(
            request,
            1,
            received ->
                CompletableFuture.completedFuture(
                    received.body().getErrorResponse(Errors.NOT_COORDINATOR.exception()).data()));

    assertEquals(
        List.of(Errors.NOT_COORDINATOR, Errors.TOPIC_AUTHORIZATION_FAILED),
        response.topics().stream()
            .map(topic -> Errors.forCode(topic.partitions().getFirst().errorCode()))
            .toList());
  }

  /** Deletes {@code topic} and 512 unknown ids. The handler returns no result. */
  private DeleteTopicsResponseData deleteWithUnknownIds(Topic topic) {
    return sendRequest(
        new DeleteTopicsRequestData()
            .setTopics(
                Stream.concat(
                        Stream.of(topic.topicId()),
                        IntStream.range(0, 512).mapToObj(index -> new UUID(2, index)))
                    .map(
                        id ->
                            new DeleteTopicsRequestData.DeleteTopicState()
                                .setTopicId(TopicLookup.toKafkaId(id)))
                    .toList()),
        6,
        _ -> CompletableFuture.completedFuture(new DeleteTopicsResponseData()));
  }

  /** Returns the partition results for a group that has an offset in both topics. */
  private List<OffsetFetchResponseData.OffsetFetchResponsePartitions> fetchOffsets(
      int version, boolean allTopics) {
    var requested = new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(GROUP_ID);
    var committed = new OffsetFetchResponseData.OffsetFetchResponseGroup().setGroupId(GROUP_ID);
    for (Topic topic : List.of(VISIBLE, HIDDEN)) {
      requested
          .topics()
          .add(
              new OffsetFetchRequestData.OffsetFetchRequestTopics()
                  .setName(topic.name())
                  .setTopicId(TopicLookup.toKafkaId(topic.topicId()))
                  .setPartitionIndexes(List.of(0)));
      committed
          .topics()
          .add(
              new OffsetFetchResponseData.OffsetFetchResponseTopics()
                  .setName(topic.name())
                  .setTopicId(TopicLookup.toKafkaId(topic.topicId()))
                  .setPartitions(List.of(createOffsetResult(COMMITTED_OFFSET, Errors.NONE))));
    }
    if (allTopics) {
      requested.setTopics(null);
    }
    OffsetFetchResponseData response =
        sendRequest(
            OffsetFetchRequest.Builder.forTopicIdsOrNames(
                    new OffsetFetchRequestData().setGroups(List.of(requested)), false)
                .build((short) version)
                .data(),
            version,
            _ ->
                CompletableFuture.completedFuture(
                    new OffsetFetchResponse.Builder(committed).build((short) version).data()));
    return new OffsetFetchResponse(response, (short) version)
        .group(GROUP_ID).topics().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  private static OffsetFetchResponseData.OffsetFetchResponsePartitions createOffsetResult(
      long offset, Errors error) {
    return new OffsetFetchResponseData.OffsetFetchResponsePartitions()
        .setCommittedOffset(offset)
        .setCommittedLeaderEpoch(offset < 0 ? -1 : 3)
        .setMetadata(offset < 0 ? "" : "metadata")
        .setErrorCode(error.code());
  }

  private void allowOperation(AclOperation operation, ResourceType type, String name) {
    acls.add(
        new AccessControlEntryRecord()
            .setResourceType(type.code())
            .setResourceName(name)
            .setPatternType(PatternType.LITERAL.code())
            .setPrincipal(KafkaPrincipal.ANONYMOUS.toString())
            .setHost("*")
            .setOperation(operation.code())
            .setPermissionType(AclPermissionType.ALLOW.code()));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The API determines the type.
  private <R extends ApiMessage> R sendRequest(ApiMessage data, int version, ApiHandler handler) {
    var view =
        new ClusterView(
            1,
            "cluster",
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(VISIBLE.name(), VISIBLE, HIDDEN.name(), HIDDEN),
            Map.of(VISIBLE.topicId(), VISIBLE, HIDDEN.topicId(), HIDDEN),
            Map.of(),
            ClusterView.EMPTY.homes(),
            AclSet.EMPTY.applyChanges(
                acls.stream()
                    .map(
                        record -> AclFinder.fromBinding(StandardAcl.fromRecord(record).toBinding()))
                    .toList(),
                List.of()));
    return (R)
        new ApiAuthorizer(createAccessControl(view), () -> view)
            .guardHandler(ApiKeys.forId(data.apiKey()), handler)
            .handleRequest(createRequest(data, version))
            .join();
  }

  private static AccessControl createAccessControl(ClusterView view) {
    return new AccessControl(new Settings(Map.of("kafka.acl.mode", "on")), () -> view);
  }

  private static KafkaRequest createRequest(ApiMessage data, int version) {
    var context =
        new RequestContext(
            new RequestHeader(ApiKeys.forId(data.apiKey()), (short) version, "client", 0),
            "connection",
            InetAddress.getLoopbackAddress(),
            KafkaPrincipal.ANONYMOUS,
            ListenerName.forSecurityProtocol(SecurityProtocol.PLAINTEXT),
            SecurityProtocol.PLAINTEXT,
            ClientInformation.EMPTY,
            false);
    return new KafkaRequest(
        context,
        context.parseRequest(MessageUtil.toByteBufferAccessor(data, (short) version).buffer())
            .request,
        Runnable::run,
        null);
  }

  private static CompletableFuture<ApiMessage> failTest(KafkaRequest request) {
    throw new AssertionError("The handler received " + request.body());
  }

  private static void assertError(Errors expected, short errorCode) {
    assertEquals(expected, Errors.forCode(errorCode));
  }
}
