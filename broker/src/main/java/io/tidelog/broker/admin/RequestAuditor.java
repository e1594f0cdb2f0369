package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.AuditEvent.Category;
import io.tidelog.metadata.model.AuditEvent.Change;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AlterShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DeleteShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;

/**
 * Records the administrative requests that take effect without a controller command, such as the
 * deletion of a group. An API that this class does not know is recorded by its name, so a new one
 * cannot be forgotten. Thread-safe.
 */
public final class RequestAuditor {
  private static final Pattern READING_API = Pattern.compile("(DESCRIBE|LIST)_.*|.*_DESCRIBE");

  /** The APIs of producers and consumers. */
  private static final Pattern CLIENT_API =
      Pattern.compile(
          ".*(HEARTBEAT|FETCH|_TXN|TELEMETRY.*)|(JOIN|SYNC|LEAVE)_GROUP|FIND_COORDINATOR|INIT_PRODUCER_ID|TXN_OFFSET_COMMIT|SHARE_ACKNOWLEDGE|.*_SHARE_GROUP_STATE.*");

  /** The controller leader records the commands of these APIs, with the old values. */
  private static final Set<ApiKeys> CONTROLLER_APIS =
      Set.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
          ApiKeys.CREATE_ACLS,
          ApiKeys.DELETE_ACLS,
          ApiKeys.ALTER_CLIENT_QUOTAS,
          ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);

  private final Consumer<AuditEvent> recorder;

  private RequestAuditor(Consumer<AuditEvent> recorder) {
    this.recorder = recorder;
  }

  /** Call it after all handlers have been registered. */
  public static void wrapHandlers(ApiRegistry registry, Consumer<AuditEvent> recorder) {
    registry.setAuditRecorder(recorder);
    var auditor = new RequestAuditor(recorder);
    for (ApiKeys apiKey : List.copyOf(registry.getRegistrations().keySet())) {
      if (apiKey == ApiKeys.DESCRIBE_GROUPS
          || apiKey == ApiKeys.CONSUMER_GROUP_DESCRIBE
          || apiKey == ApiKeys.STREAMS_GROUP_DESCRIBE) {
        registry.wrapHandler(apiKey, RequestAuditor::wrapDescriptions);
      } else if (apiKey == ApiKeys.LEAVE_GROUP
          || !(READING_API.matcher(apiKey.name()).matches()
              || CLIENT_API.matcher(apiKey.name()).matches()
              || CONTROLLER_APIS.contains(apiKey))) {
        registry.wrapHandler(apiKey, auditor::wrapHandler);
      }
    }
  }

  private ApiHandler wrapHandler(ApiHandler handler) {
    return request -> {
      return !isAdministrative(request)
          ? handler.handleRequest(request)
          : handler
              .handleRequest(request)
              .thenApply(
                  response -> {
                    describeRequest(request.body(), response)
                        .forEach(
                            change ->
                                recorder.accept(
                                    new AuditEvent(Category.CHANGE, request.getActor(), change)));
                    return response;
                  });
    };
  }

  /** Returns false for a request of an application that commits or leaves its group. */
  private static boolean isAdministrative(KafkaRequest request) {
    return switch (request.body()) {
      // An application that assigns its own partitions sends the same request as a reset of
      // offsets. Only a tool describes the group first, to check that it has no members.
      case OffsetCommitRequest commit ->
          commit.data().generationIdOrMemberEpoch() < 0 && request.client().takeGroupDescription();
      case LeaveGroupRequest _ -> isAdminClient(request);
      default -> true;
    };
  }

  private static ApiHandler wrapDescriptions(ApiHandler handler) {
    return request -> {
      request.client().recordGroupDescription();
      return handler.handleRequest(request);
    };
  }

  /** Recognizes only the default client id of Java's admin client, which Kafka's tools use. */
  private static boolean isAdminClient(KafkaRequest request) {
    return requireNonNullElse(request.context().clientId(), "").startsWith("adminclient-");
  }

  private static Stream<Change> describeRequest(AbstractRequest request, ApiMessage response) {
    return switch (response) {
      case DeleteGroupsResponseData deletion ->
          deletion.results().stream()
              .filter(result -> result.errorCode() == 0)
              .map(result -> new Change("Delete group", "group " + result.groupId(), null, null));
      case OffsetDeleteResponseData deletion ->
          deletion.topics().stream()
              .flatMap(
                  topic ->
                      describeOffsets(
                          "Delete offsets",
                          ((OffsetDeleteRequest) request).data().groupId(),
                          topic.partitions().stream()
                              .filter(partition -> partition.errorCode() == 0)
                              .map(partition -> topic.name() + "-" + partition.partitionIndex())));
      case OffsetCommitResponseData commit ->
          describeCommit(((OffsetCommitRequest) request).data(), commit);
      case AlterShareGroupOffsetsResponseData alteration ->
          alteration.errorCode() != 0
              ? Stream.empty()
              : describeShareOffsets(((AlterShareGroupOffsetsRequest) request).data());
      case DeleteShareGroupOffsetsResponseData deletion ->
          describeOffsets(
              "Delete offsets",
              ((DeleteShareGroupOffsetsRequest) request).data().groupId(),
              deletion.responses().stream()
                  .filter(topic -> topic.errorCode() == 0)
                  .map(topic -> topic.topicName()));
      case LeaveGroupResponseData leave ->
          leave.members().stream()
              .filter(member -> member.errorCode() == 0)
              .map(
                  member ->
                      new Change(
                          "Remove member",
                          "group " + ((LeaveGroupRequest) request).data().groupId(),
                          requireNonNullElse(member.groupInstanceId(), member.memberId()),
                          null));
      case IncrementalAlterConfigsResponseData alteration ->
          describeLogLevels(((IncrementalAlterConfigsRequest) request).data(), alteration);
      case WriteTxnMarkersResponseData _ ->
          ((WriteTxnMarkersRequest) request)
              .data().markers().stream()
                  .map(
                      marker ->
                          new Change(
                              "Request transaction abort",
                              "producer id " + marker.producerId(),
                              null,
                              null));
      default -> Stream.of(new Change(request.apiKey().name, "cluster", null, null));
    };
  }

  private static Stream<Change> describeCommit(
      OffsetCommitRequestData request, OffsetCommitResponseData response) {
    boolean accepted =
        response.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(partition -> partition.errorCode() == 0);
    return request.topics().stream()
        .filter(_ -> accepted)
        .flatMap(
            topic ->
                describeOffsets(
                    "Set offsets",
                    request.groupId(),
                    topic.partitions().stream()
                        .map(
                            partition ->
                                "%s-%d=%d"
                                    .formatted(
                                        topic.name().isEmpty() ? topic.topicId() : topic.name(),
                                        partition.partitionIndex(),
                                        partition.committedOffset()))));
  }

  private static Stream<Change> describeShareOffsets(AlterShareGroupOffsetsRequestData request) {
    return request.topics().stream()
        .flatMap(
            topic ->
                describeOffsets(
                    "Set offsets",
                    request.groupId(),
                    topic.partitions().stream()
                        .map(
                            partition ->
                                topic.topicName()
                                    + "-"
                                    + partition.partitionIndex()
                                    + "="
                                    + partition.startOffset())));
  }

  private static Stream<Change> describeOffsets(
      String action, String groupId, Stream<String> partitions) {
    String text = partitions.collect(Collectors.joining(", "));
    return text.isEmpty()
        ? Stream.empty()
        : Stream.of(new Change(action, "group " + groupId, null, text));
  }

  /** The other types of resource are changed through the controller. */
  private static Stream<Change> describeLogLevels(
      IncrementalAlterConfigsRequestData request, IncrementalAlterConfigsResponseData response) {
    return response.responses().stream()
        .filter(
            result ->
                !request.validateOnly()
                    && result.errorCode() == 0
                    && result.resourceType() == ConfigResource.Type.BROKER_LOGGER.id())
        .flatMap(
            result ->
                Stream.ofNullable(
                    request.resources().find(result.resourceType(), result.resourceName())))
        .flatMap(
            resource ->
                resource.configs().stream()
                    .map(
                        config ->
                            new Change(
                                "Set log level of " + config.name(),
                                "broker " + resource.resourceName(),
                                null,
                                config.configOperation() == AlterConfigOp.OpType.DELETE.id()
                                    ? "default"
                                    : config.value())));
  }
}
