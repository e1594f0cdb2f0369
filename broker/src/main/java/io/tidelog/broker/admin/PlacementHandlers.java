package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ChangeSubmitter;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.ReportedReplicas;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;

/** Answers AlterPartitionReassignments, ListPartitionReassignments and ElectLeaders. */
final class PlacementHandlers {
  private record AcceptedMoves(
      AlterPartitionReassignmentsResponseData response, Map<Long, Integer> replicationFactors) {}

  private final LogAccess logAccess;
  private final ControllerAccess controller;

  PlacementHandlers(LogAccess logAccess, ControllerAccess controller) {
    this.logAccess = logAccess;
    this.controller = controller;
  }

  CompletableFuture<AlterPartitionReassignmentsResponseData> alterReassignments(
      KafkaRequest request) {
    AlterPartitionReassignmentsRequestData data =
        request.getBody(AlterPartitionReassignmentsRequest.class).data();
    ChangeSubmitter submitter = controller.createSubmitter(request);
    boolean cancels =
        data.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(partition -> partition.replicas() == null);
    CompletableFuture<Map<Long, Integer>> ongoing =
        cancels
            ? queryReassignments(data.timeoutMs())
            : CompletableFuture.completedFuture(Map.of());
    return ongoing
        .thenComposeAsync(
            reassignments ->
                submitter.submitChange(
                    data.timeoutMs(),
                    view -> decideReassignments(view, data, reassignments.keySet())),
            request.executor())
        .thenCompose(
            moves ->
                moves.replicationFactors().isEmpty()
                    ? CompletableFuture.completedFuture(moves.response())
                    // The first command would conflict with the version of the request's arrival.
                    : controller
                        .createDependentSubmitter(request)
                        .submitChange(
                            data.timeoutMs(),
                            _ ->
                                Decision.createDecision(
                                    new TopicCommand.SetReplicationFactors(
                                        moves.replicationFactors()),
                                    moves.response())));
  }

  CompletableFuture<ListPartitionReassignmentsResponseData> listReassignments(
      KafkaRequest request) {
    ListPartitionReassignmentsRequestData data =
        request.getBody(ListPartitionReassignmentsRequest.class).data();
    return queryReassignments(data.timeoutMs())
        .thenApplyAsync(targetIds -> buildListing(data, targetIds), request.executor());
  }

  /** A partition's preferred replica is its leader, so no election is ever needed. */
  CompletableFuture<ElectLeadersResponseData> electLeaders(KafkaRequest request) {
    ElectLeadersRequestData data = request.getBody(ElectLeadersRequest.class).data();
    ClusterView view = logAccess.getView();
    var response = new ElectLeadersResponseData();
    if (data.topicPartitions() != null) {
      for (var topic : data.topicPartitions()) {
        var result = new ReplicaElectionResult().setTopic(topic.topic());
        response.replicaElectionResults().add(result);
        for (int index : topic.partitions()) {
          Errors error =
              TopicLookup.hasPartition(view, topic.topic(), index)
                  ? Errors.ELECTION_NOT_NEEDED
                  : Errors.UNKNOWN_TOPIC_OR_PARTITION;
          result
              .partitionResult()
              .add(
                  new ElectLeadersResponseData.PartitionResult()
                      .setPartitionId(index)
                      .setErrorCode(error.code())
                      .setErrorMessage(error.message()));
        }
      }
    }
    return CompletableFuture.completedFuture(response);
  }

  private static Decision<AcceptedMoves> decideReassignments(
      ClusterView view, AlterPartitionReassignmentsRequestData data, Set<Long> ongoingIds) {
    var response =
        new AlterPartitionReassignmentsResponseData()
            .setErrorMessage(null)
            // Kafka answers an empty request with the default values.
            .setAllowReplicationFactorChange(
                data.allowReplicationFactorChange() || data.topics().isEmpty());
    Map<Long, Integer> targetIds = new TreeMap<>();
    Map<Long, Integer> replicationFactors = new TreeMap<>();
    for (ReassignableTopic topic : data.topics()) {
      var topicResult = new ReassignableTopicResponse().setName(topic.name());
      response.responses().add(topicResult);
      for (ReassignablePartition partition : topic.partitions()) {
        var result =
            new ReassignablePartitionResponse()
                .setPartitionIndex(partition.partitionIndex())
                .setErrorMessage(null);
        topicResult.partitions().add(result);
        try {
          long partitionId =
              TopicLookup.getPartitionId(view, topic.name(), partition.partitionIndex());
          if (partition.replicas() == null && !ongoingIds.contains(partitionId)) {
            throw Errors.NO_REASSIGNMENT_IN_PROGRESS.exception();
          }
          if (partition.replicas() == null) {
            targetIds.put(partitionId, Broker.NO_BROKER);
            continue;
          }
          int ownerId = ReplicaLists.selectOwner(view, partition.replicas());
          int currentFactor =
              TopicLookup.getTopic(view, topic.name())
                  .replicationFactors()
                  .getFactor(partition.partitionIndex());
          if (!data.allowReplicationFactorChange()
              && partition.replicas().size() != currentFactor) {
            throw new InvalidReplicationFactorException(
                "The replication factor would change from "
                    + currentFactor
                    + " to "
                    + partition.replicas().size());
          }
          targetIds.put(partitionId, ownerId);
          replicationFactors.put(partitionId, partition.replicas().size());
        } catch (ApiException e) {
          result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
        }
      }
    }
    return Decision.createDecision(
        targetIds.isEmpty() ? null : new TopicCommand.ReassignPartitions(targetIds),
        new AcceptedMoves(response, replicationFactors));
  }

  private CompletableFuture<Map<Long, Integer>> queryReassignments(int timeoutMs) {
    return controller
        .runQuery(new ClusterQuery.ListReassignments(), timeoutMs)
        .thenApply(ClusterQuery.Reassignments::brokerIdByPartitionId);
  }

  private ListPartitionReassignmentsResponseData buildListing(
      ListPartitionReassignmentsRequestData data, Map<Long, Integer> targetIds) {
    ClusterView view = logAccess.getView();
    Collection<Long> partitionIds =
        data.topics() == null
            ? new TreeSet<>(targetIds.keySet())
            : data.topics().stream()
                .flatMap(
                    topic ->
                        topic.partitionIndexes().stream()
                            .map(index -> TopicLookup.findPartitionId(view, topic.name(), index)))
                .filter(targetIds::containsKey)
                .distinct()
                .toList();
    var replicas = new ReportedReplicas(view);
    var response = new ListPartitionReassignmentsResponseData().setErrorMessage(null);
    for (var entry : TopicLookup.groupByTopicName(view, partitionIds).entrySet()) {
      var topic = new OngoingTopicReassignment().setName(entry.getKey());
      response.topics().add(topic);
      for (long id : entry.getValue()) {
        topic
            .partitions()
            .add(describeReassignment(view, replicas, id, requireNonNull(targetIds.get(id))));
      }
    }
    return response;
  }

  private static OngoingPartitionReassignment describeReassignment(
      ClusterView view, ReportedReplicas replicas, long partitionId, int targetId) {
    Topic topic = requireNonNull(view.findTopic(partitionId));
    int index = PartitionIds.getPartitionIndex(partitionId);
    Broker owner = TopicLookup.findLeader(view, partitionId);
    List<Integer> current =
        owner == null ? List.of() : replicas.getReplicas(owner.brokerId(), topic, index).all();
    List<Integer> target = replicas.getReplicas(targetId, topic, index).all();
    return new OngoingPartitionReassignment()
        .setPartitionIndex(index)
        .setReplicas(Stream.concat(target.stream(), current.stream()).distinct().toList())
        .setAddingReplicas(target.stream().filter(id -> !current.contains(id)).toList())
        .setRemovingReplicas(current.stream().filter(id -> !target.contains(id)).toList());
  }
}
