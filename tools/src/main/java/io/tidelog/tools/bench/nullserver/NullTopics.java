package io.tidelog.tools.bench.nullserver;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Address;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** The topics and committed offsets of a null server, and the requests about them. Thread-safe. */
final class NullTopics {
  private record Topic(String name, Uuid id, List<NullPartition> partitions) {}

  private record CommitKey(String groupId, String topic, int partition) {}

  private final List<Address> brokers;
  private final Map<String, Topic> topicByName = new ConcurrentHashMap<>();
  private final Map<Uuid, Topic> topicById = new ConcurrentHashMap<>();
  private final Map<CommitKey, Long> committedOffsets = new ConcurrentHashMap<>();
  private final AtomicLong nextProducerId = new AtomicLong();

  NullTopics(List<Address> brokers) {
    this.brokers = brokers;
  }

  NullPartition getPartition(Uuid topicId, int number) {
    return requireNonNull(topicById.get(topicId), "Unknown topic id").partitions().get(number);
  }

  ApiMessage handleRequest(ApiMessage request) {
    return switch (request) {
      case MetadataRequestData metadata -> describeTopics(metadata);
      case CreateTopicsRequestData creation -> createTopics(creation);
      case DeleteTopicsRequestData deletion -> deleteTopics(deletion);
      case ListOffsetsRequestData listing -> listOffsets(listing);
      case OffsetCommitRequestData commit -> commitOffsets(commit);
      case OffsetFetchRequestData fetch -> fetchOffsets(fetch.groups().getFirst());
      case InitProducerIdRequestData _ ->
          new InitProducerIdResponseData().setProducerId(nextProducerId.getAndIncrement());
      case FindCoordinatorRequestData lookup ->
          new FindCoordinatorResponseData()
              .setCoordinators(
                  lookup.coordinatorKeys().stream()
                      .map(
                          key ->
                              new FindCoordinatorResponseData.Coordinator()
                                  .setKey(key)
                                  .setHost(brokers.getFirst().host())
                                  .setPort(brokers.getFirst().port()))
                      .toList());
      default -> throw new IllegalArgumentException("Unsupported apiKey=" + request.apiKey());
    };
  }

  private MetadataResponseData describeTopics(MetadataRequestData request) {
    var response = new MetadataResponseData().setClusterId("null-server").setControllerId(0);
    for (int brokerId = 0; brokerId < brokers.size(); brokerId++) {
      response
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(brokerId)
                  .setHost(brokers.get(brokerId).host())
                  .setPort(brokers.get(brokerId).port()));
    }
    for (String name :
        request.topics() == null
            ? topicByName.keySet()
            : request.topics().stream()
                .map(MetadataRequestData.MetadataRequestTopic::name)
                .toList()) {
      Topic topic = topicByName.get(name);
      var description = new MetadataResponseData.MetadataResponseTopic().setName(name);
      response
          .topics()
          .add(
              topic == null
                  ? description.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code())
                  : description
                      .setTopicId(topic.id())
                      .setPartitions(
                          topic.partitions().stream().map(this::describePartition).toList()));
    }
    return response;
  }

  private MetadataResponseData.MetadataResponsePartition describePartition(
      NullPartition partition) {
    List<Integer> replicas = List.of(partition.partitionNumber % brokers.size());
    return new MetadataResponseData.MetadataResponsePartition()
        .setPartitionIndex(partition.partitionNumber)
        .setLeaderId(replicas.getFirst())
        .setLeaderEpoch(0)
        .setReplicaNodes(replicas)
        .setIsrNodes(replicas);
  }

  private synchronized CreateTopicsResponseData createTopics(CreateTopicsRequestData request) {
    var response = new CreateTopicsResponseData();
    for (CreateTopicsRequestData.CreatableTopic creation : request.topics()) {
      Uuid id = Uuid.randomUuid();
      Topic topic =
          topicByName.computeIfAbsent(
              creation.name(),
              name ->
                  new Topic(
                      name,
                      id,
                      IntStream.range(0, creation.numPartitions())
                          .mapToObj(number -> new NullPartition(id, number))
                          .toList()));
      topicById.put(topic.id(), topic);
      response
          .topics()
          .add(
              new CreateTopicsResponseData.CreatableTopicResult()
                  .setName(topic.name())
                  .setTopicId(topic.id()));
    }
    return response;
  }

  private synchronized DeleteTopicsResponseData deleteTopics(DeleteTopicsRequestData request) {
    var response = new DeleteTopicsResponseData();
    for (DeleteTopicsRequestData.DeleteTopicState deletion : request.topics()) {
      Optional.ofNullable(topicByName.remove(deletion.name()))
          .ifPresent(topic -> topicById.remove(topic.id()));
      response
          .responses()
          .add(new DeleteTopicsResponseData.DeletableTopicResult().setName(deletion.name()));
    }
    committedOffsets.keySet().removeIf(key -> !topicByName.containsKey(key.topic()));
    return response;
  }

  /** Every timestamp maps to the start offset. */
  private ListOffsetsResponseData listOffsets(ListOffsetsRequestData request) {
    var response = new ListOffsetsResponseData();
    for (ListOffsetsRequestData.ListOffsetsTopic topic : request.topics()) {
      List<NullPartition> partitions =
          requireNonNull(topicByName.get(topic.name()), "Unknown topic").partitions();
      var result = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(topic.name());
      for (ListOffsetsRequestData.ListOffsetsPartition query : topic.partitions()) {
        NullPartition partition = partitions.get(query.partitionIndex());
        long offset =
            query.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP
                ? partition.getEndOffset()
                : partition.getStartOffset();
        result
            .partitions()
            .add(
                new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                    .setPartitionIndex(query.partitionIndex())
                    .setOffset(offset));
      }
      response.topics().add(result);
    }
    return response;
  }

  private OffsetCommitResponseData commitOffsets(OffsetCommitRequestData request) {
    var response = new OffsetCommitResponseData();
    for (OffsetCommitRequestData.OffsetCommitRequestTopic topic : request.topics()) {
      var result = new OffsetCommitResponseData.OffsetCommitResponseTopic().setName(topic.name());
      for (OffsetCommitRequestData.OffsetCommitRequestPartition partition : topic.partitions()) {
        committedOffsets.put(
            new CommitKey(request.groupId(), topic.name(), partition.partitionIndex()),
            partition.committedOffset());
        result
            .partitions()
            .add(
                new OffsetCommitResponseData.OffsetCommitResponsePartition()
                    .setPartitionIndex(partition.partitionIndex()));
      }
      response.topics().add(result);
    }
    return response;
  }

  private OffsetFetchResponseData fetchOffsets(
      OffsetFetchRequestData.OffsetFetchRequestGroup group) {
    var response =
        new OffsetFetchResponseData.OffsetFetchResponseGroup().setGroupId(group.groupId());
    for (OffsetFetchRequestData.OffsetFetchRequestTopics topic : group.topics()) {
      var result = new OffsetFetchResponseData.OffsetFetchResponseTopics().setName(topic.name());
      for (int number : topic.partitionIndexes()) {
        long offset =
            committedOffsets.getOrDefault(
                new CommitKey(group.groupId(), topic.name(), number), -1L);
        result
            .partitions()
            .add(
                new OffsetFetchResponseData.OffsetFetchResponsePartitions()
                    .setPartitionIndex(number)
                    .setCommittedOffset(offset));
      }
      response.topics().add(result);
    }
    return new OffsetFetchResponseData().setGroups(List.of(response));
  }
}
