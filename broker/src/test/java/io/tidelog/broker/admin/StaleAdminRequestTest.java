package io.tidelog.broker.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.common.Address;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.controller.client.ConditionalSubmission;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class StaleAdminRequestTest {
  private static final Set<Errors> SUCCESS = Set.of(Errors.NONE);
  private static final String POLICY = "cleanup.policy";
  private static final AclBinding ACL =
      new AclBinding(
          new ResourcePattern(ResourceType.TOPIC, "topic", PatternType.LITERAL),
          new AccessControlEntry("User:a", "*", AclOperation.WRITE, AclPermissionType.DENY));

  @AutoClose private final AdminFixture fixture = new AdminFixture();

  @BeforeEach
  void createResources() {
    assertEquals(SUCCESS, fixture.runRequest(createTopic("topic")));
    assertEquals(SUCCESS, fixture.runRequest(createAcl()));
  }

  static Stream<ApiMessage> listRequests() {
    return Stream.of(
        editTopic(OpType.SET, "retention.ms", "1000"),
        createTopic("other"),
        deleteTopic(),
        addPartition(),
        createAcl(),
        deleteAcls(ACL.toFilter()),
        createCredential(),
        new AlterClientQuotasRequestData()
            .setEntries(
                List.of(
                    new AlterClientQuotasRequestData.EntryData()
                        .setEntity(
                            List.of(
                                new AlterClientQuotasRequestData.EntityData()
                                    .setEntityType("user")
                                    .setEntityName("a")))
                        .setOps(
                            List.of(
                                new AlterClientQuotasRequestData.OpData()
                                    .setKey("producer_byte_rate")
                                    .setValue(1))))));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void dropsARequestWhoseConnectionClosedWhileItWaited(ApiMessage request) {
    ClusterView before = fixture.getCurrentView();
    var errors = fixture.startRequest(request);
    fixture.connectionClosed = true;
    fixture.deliverAllCalls();
    assertUnchanged(before);
    assertEquals(Set.of(Errors.NETWORK_EXCEPTION), errors.resultNow());
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void refusesARequestThatWaitedAcrossAFence(ApiMessage request) {
    ClusterView before = fixture.getCurrentView();
    var errors = fixture.startRequest(request);
    fixture.registerBroker();
    fixture.updateLocalView();
    fixture.deliverAllCalls();
    assertUnchanged(before);
    assertEquals(Set.of(Errors.NOT_CONTROLLER), errors.resultNow());
    assertEquals(SUCCESS, fixture.runRequest(request));
  }

  @Test
  void keepsALaterChangeWhenAnAbandonedCommandArrives() {
    var _ = fixture.startRequest(editTopic(OpType.SET, "retention.ms", "1000"));
    fixture.deliverNextCall();
    fixture.connectionClosed = true;
    setConfigElsewhere("retention.ms", "-1");
    fixture.deliverAllCalls();
    assertEquals(Map.of("retention.ms", "-1"), getTopic().configs());
  }

  @Test
  void keepsALaterChangeWhenARequestHasWaitedOnAnOpenConnection() {
    var errors = fixture.startRequest(editTopic(OpType.SET, "retention.ms", "1000"));
    fixture.scheduler.runFor(2000);
    setConfigElsewhere("retention.ms", "-1");
    fixture.deliverAllCalls();
    assertEquals(Map.of("retention.ms", "-1"), getTopic().configs());
    assertEquals(Set.of(Errors.NOT_CONTROLLER), errors.resultNow());
  }

  @Test
  void keepsALaterChangeWhenARequestHasWaitedBehindAnother() {
    long arrivalTimeNs = fixture.scheduler.getTimeNs();
    fixture.scheduler.runFor(2000);
    setConfigElsewhere("retention.ms", "-1");
    fixture.updateLocalView();
    var errors = fixture.startRequest(editTopic(OpType.SET, "retention.ms", "1000"), arrivalTimeNs);
    var unrelatedErrors = fixture.startRequest(createTopic("other"), arrivalTimeNs);
    fixture.deliverAllCalls();
    assertEquals(Map.of("retention.ms", "-1"), getTopic().configs());
    assertEquals(Set.of(Errors.NOT_CONTROLLER), errors.resultNow());
    assertEquals(SUCCESS, unrelatedErrors.resultNow());
  }

  static Stream<Arguments> listCreationsAndDeletions() {
    var grant =
        new AclBinding(
            ACL.pattern(),
            new AccessControlEntry("User:b", "*", AclOperation.READ, AclPermissionType.ALLOW));
    var creation =
        new CreateAclsRequestData().setCreations(List.of(CreateAclsRequest.aclCreation(grant)));
    return Stream.of(
        Arguments.of(creation, deleteAcls(grant.toFilter()), Errors.NOT_CONTROLLER),
        Arguments.of(creation, deleteAcls(AclBindingFilter.ANY), Errors.NOT_CONTROLLER),
        Arguments.of(creation, deleteAcls(ACL.toFilter()), Errors.NONE),
        Arguments.of(
            createCredential(),
            new AlterUserScramCredentialsRequestData()
                .setDeletions(
                    List.of(
                        new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
                            .setName("a")
                            .setMechanism((byte) 1))),
            Errors.NOT_CONTROLLER));
  }

  @ParameterizedTest
  @MethodSource("listCreationsAndDeletions")
  void refusesADelayedCreationThatALaterDeletionWouldHaveMatched(
      ApiMessage creation, ApiMessage deletion, Errors expected) {
    fixture.applyCommand(
        new TopicCommand.UpdateEntries(
            ActiveFeatureLevel.createEntry(FeatureLevel.ACL_TABLE), List.of()));
    fixture.updateLocalView();
    long arrivalTimeNs = fixture.scheduler.getTimeNs();
    fixture.scheduler.runFor(2000);
    var deletionErrors = fixture.startRequest(deletion);
    while (!deletionErrors.isDone()) {
      fixture.deliverAllCalls();
    }

    var errors = fixture.startRequest(creation, arrivalTimeNs);
    fixture.deliverAllCalls();

    assertEquals(Set.of(expected), errors.resultNow());
  }

  private static ApiMessage deleteAcls(AclBindingFilter filter) {
    return new DeleteAclsRequestData()
        .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(filter)));
  }

  private static ApiMessage createCredential() {
    return new AlterUserScramCredentialsRequestData()
        .setUpsertions(
            List.of(
                new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
                    .setName("a")
                    .setMechanism((byte) 1)
                    .setIterations(4096)
                    .setSalt(new byte[1])
                    .setSaltedPassword(new byte[1])));
  }

  static Stream<ApiMessage> listTopicChanges() {
    return Stream.of(editTopic(OpType.SET, "retention.ms", "1000"), deleteTopic(), addPartition());
  }

  @ParameterizedTest
  @MethodSource("listTopicChanges")
  void keepsATopicThatWasRecreatedWhileARequestWaited(ApiMessage request) {
    var errors = fixture.startRequest(request);
    fixture.scheduler.runFor(2000);
    fixture.applyCommand(new TopicCommand.DeleteTopics(List.of(getTopic().topicId())));
    fixture.applyCommand(
        new TopicCommand.CreateTopics(
            List.of(new TopicCommand.NewTopic(new UUID(7, 7), "topic", 1, Map.of(), List.of()))));
    ClusterView before = fixture.getCurrentView();
    fixture.deliverAllCalls();
    assertUnchanged(before);
    assertEquals(Set.of(Errors.NOT_CONTROLLER), errors.resultNow());
  }

  @Test
  void appliesARequestThatHasWaitedWhileAnotherBrokerRegistered() {
    var errors = fixture.startRequest(editTopic(OpType.SET, "retention.ms", "1000"));
    fixture.scheduler.runFor(2000);
    var address = new Address("127.0.0.1", 2);
    fixture.applyCommand(
        new BrokerCommand.RegisterBroker(1, new UUID(2, 2), "other", address, address, "", 100));
    fixture.deliverAllCalls();
    assertEquals(SUCCESS, errors.resultNow());
  }

  @ParameterizedTest
  @CsvSource({"5, false, NONE", "0, false, REQUEST_TIMED_OUT", "5, true, NOT_LEADER_OR_FOLLOWER"})
  void confirmsDeleteRecordsOnlyAtAnOwnerThatHasAppliedIt(
      long startOffset, boolean moved, Errors expected) {
    fixture.ownedPartition = createPartition(0);
    var errors = fixture.startRequest(deleteRecords(5));
    fixture.ownedPartition = moved ? null : createPartition(startOffset);
    fixture.deliverAllCalls();
    assertEquals(Set.of(expected), errors.resultNow());
  }

  @Test
  void refusesADelayedDeleteRecordsUpToTheHighWatermark() {
    fixture.ownedPartition = createPartition(0);
    long version = fixture.state.getVersion();
    long arrivalTimeNs = fixture.scheduler.getTimeNs();
    fixture.scheduler.runFor(2000);
    var errors = fixture.startRequest(deleteRecords(-1), arrivalTimeNs);
    assertEquals(Set.of(Errors.REQUEST_TIMED_OUT), errors.resultNow());
    assertEquals(version, fixture.state.getVersion());
  }

  @Test
  void readsNoHighWatermarkLateInALargeDeleteRecords() {
    fixture.applyCommand(
        new TopicCommand.AdvanceLogStartOffsets(
            Map.of(PartitionIds.of(getTopic().topicNumber(), 0), 10L)));
    fixture.updateLocalView();
    fixture.ownedPartition = createPartition(10);
    fixture.commit = new CompletableFuture<>();
    var request = (DeleteRecordsRequestData) deleteRecords(-1);
    var topic = request.topics().getFirst();
    topic.setPartitions(Collections.nCopies(300, topic.partitions().getFirst()));
    var errors = fixture.startRequest(request);
    fixture.scheduler.runFor(2000);
    fixture.commit.complete(true);
    fixture.deliverAllCalls();
    assertEquals(Set.of(Errors.NONE, Errors.REQUEST_TIMED_OUT), errors.resultNow());
  }

  private static ApiMessage deleteRecords(long offset) {
    var partition = new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(offset);
    var topic =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName("topic")
            .setPartitions(List.of(partition));
    return new DeleteRecordsRequestData().setTopics(List.of(topic));
  }

  private static LeaderPartition createPartition(long logStartOffset) {
    Map<String, Object> valuesByMethod =
        Map.of(
            "getMarkerStatus",
            LeaderPartition.Status.ACTIVE,
            "getHighWatermark",
            10L,
            "getLogStartOffset",
            logStartOffset);
    return (LeaderPartition)
        Proxy.newProxyInstance(
            LeaderPartition.class.getClassLoader(),
            new Class<?>[] {LeaderPartition.class},
            (_, method, _) -> valuesByMethod.get(method.getName()));
  }

  @Test
  void appliesARequestThatHasWaitedIfItsResourceIsUnchanged() {
    var errors = fixture.startRequest(editTopic(OpType.SET, "retention.ms", "1000"));
    fixture.scheduler.runFor(2000);
    fixture.deliverAllCalls();
    assertEquals(Map.of("retention.ms", "1000"), getTopic().configs());
    assertEquals(SUCCESS, errors.resultNow());
  }

  @Test
  void keepsALaterChangeWhenAnAppliedCommandIsRepeated() {
    var _ = fixture.startRequest(editTopic(OpType.SET, "retention.ms", "1000"));
    fixture.deliverNextCall();
    Runnable repetition = fixture.deliverNextCall();
    assertEquals(Map.of("retention.ms", "1000"), getTopic().configs());
    setConfigElsewhere("retention.ms", "-1");
    repetition.run();
    assertEquals(Map.of("retention.ms", "-1"), getTopic().configs());
  }

  @Test
  void appendsToAListThatTheLocalViewLacks() {
    setConfigElsewhere(POLICY, "compact");
    assertEquals(SUCCESS, fixture.runRequest(editTopic(OpType.APPEND, POLICY, "compact")));
    assertEquals(Map.of(POLICY, "compact"), getTopic().configs());
  }

  @Test
  void replacesAConfigThatTheLocalViewLacks() {
    setConfigElsewhere("retention.ms", "1000");
    var request = new AlterConfigsRequestData();
    request
        .resources()
        .add(
            new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName("topic"));
    assertEquals(SUCCESS, fixture.runRequest(request));
    assertEquals(Map.of(), getTopic().configs());
  }

  @Test
  void deletesARecreatedTopicThatTheLocalViewLacks() {
    fixture.applyCommand(new TopicCommand.DeleteTopics(List.of(getTopic().topicId())));
    fixture.applyCommand(
        new TopicCommand.CreateTopics(
            List.of(new TopicCommand.NewTopic(new UUID(1, 1), "topic", 1, Map.of(), List.of()))));
    assertEquals(SUCCESS, fixture.runRequest(deleteTopic()));
    assertNull(getTopic());
  }

  @Test
  void appliesBothOfTwoConcurrentListEdits() {
    assertSecondError(
        Errors.NONE,
        editTopic(OpType.APPEND, POLICY, "compact"),
        editTopic(OpType.SUBTRACT, POLICY, "delete"));
    assertEquals(Map.of(POLICY, "compact"), getTopic().configs());
  }

  @Test
  void refusesOneOfTwoIncompatibleConcurrentRequests() {
    assertSecondError(
        Errors.INVALID_CONFIG,
        editTopic(OpType.SET, "min.compaction.lag.ms", "2000"),
        editTopic(OpType.SET, "max.compaction.lag.ms", "1000"));
    assertSecondError(Errors.INVALID_TOPIC_EXCEPTION, createTopic("t.a"), createTopic("t_a"));
    assertSecondError(Errors.INVALID_PARTITIONS, addPartition(), addPartition());
  }

  @Test
  void appendsToAClusterDefaultWithoutAnOverride() {
    assertEquals(
        SUCCESS,
        fixture.runRequest(
            editConfig(
                ConfigResource.Type.BROKER, "", OpType.APPEND, "log.cleanup.policy", "compact")));
    assertEquals(Map.of(POLICY, "delete,compact"), getTopic().resolveConfigs());
  }

  @Test
  void refusesAClusterDefaultRetentionOfZero() {
    assertEquals(
        Set.of(Errors.INVALID_REQUEST),
        fixture.runRequest(
            editConfig(ConfigResource.Type.BROKER, "", OpType.SET, "log.retention.ms", "0")));
  }

  @Test
  void repeatsAConflictingOperatorCommandOnlyWhileItsSubmitterWaits() {
    var command =
        new TopicCommand.AlterTopicConfigs(
            getTopic().topicId(), Map.of("retention.ms", "1000"), List.of());
    for (boolean abandoned : List.of(false, true)) {
      var outcome = ConditionalSubmission.submitCommand(fixture, command);
      fixture.deliverNextCall();
      setConfigElsewhere("retention.ms", "-1");
      if (abandoned) {
        outcome.cancel(false);
      }
      fixture.deliverAllCalls();
      assertEquals(abandoned ? "-1" : "1000", getTopic().configs().get("retention.ms"));
    }
  }

  private void assertSecondError(Errors expected, ApiMessage first, ApiMessage second) {
    var firstErrors = fixture.startRequest(first);
    assertEquals(Set.of(expected), fixture.runRequest(second));
    assertEquals(SUCCESS, firstErrors.resultNow());
  }

  private void assertUnchanged(ClusterView before) {
    ClusterUpdate update = fixture.state.getUpdate(0, before.version());
    assertEquals(before.topicsByName(), fixture.getCurrentView().topicsByName());
    assertNull(update.entries());
  }

  private Topic getTopic() {
    return fixture.getCurrentView().topicsByName().get("topic");
  }

  private void setConfigElsewhere(String key, String value) {
    fixture.applyCommand(
        new TopicCommand.AlterTopicConfigs(getTopic().topicId(), Map.of(key, value), List.of()));
  }

  private static ApiMessage createAcl() {
    return new CreateAclsRequestData().setCreations(List.of(CreateAclsRequest.aclCreation(ACL)));
  }

  private static ApiMessage createTopic(String name) {
    var request = new CreateTopicsRequestData();
    request
        .topics()
        .add(
            new CreateTopicsRequestData.CreatableTopic()
                .setName(name)
                .setNumPartitions(1)
                .setReplicationFactor((short) 1));
    return request;
  }

  private static ApiMessage deleteTopic() {
    return new DeleteTopicsRequestData()
        .setTopics(List.of(new DeleteTopicsRequestData.DeleteTopicState().setName("topic")));
  }

  private static ApiMessage addPartition() {
    var request = new CreatePartitionsRequestData();
    request
        .topics()
        .add(
            new CreatePartitionsRequestData.CreatePartitionsTopic()
                .setName("topic")
                .setCount(2)
                .setAssignments(null));
    return request;
  }

  private static ApiMessage editTopic(OpType operation, String key, String value) {
    return editConfig(ConfigResource.Type.TOPIC, "topic", operation, key, value);
  }

  private static ApiMessage editConfig(
      ConfigResource.Type type, String name, OpType operation, String key, String value) {
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(type.id())
            .setResourceName(name);
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName(key)
                .setConfigOperation(operation.id())
                .setValue(value));
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    return request;
  }
}
