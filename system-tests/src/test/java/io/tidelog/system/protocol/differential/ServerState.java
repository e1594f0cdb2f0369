package io.tidelog.system.protocol.differential;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The identifiers that one server has assigned, which later requests to it must repeat. */
public final class ServerState {
  record Producer(long id, short epoch) {}

  record Member(String id, int epoch) {}

  private record SequenceKey(Producer producer, String topic, int partition) {}

  private final Map<String, Uuid> topicIds = new HashMap<>();
  private final Map<String, Producer> producersByTransactionalId = new HashMap<>();
  private final Map<String, Member> membersByGroup = new HashMap<>();
  private final Map<SequenceKey, Integer> nextSequences = new HashMap<>();
  private final Set<String> trimmedTopics = new HashSet<>();
  private int brokerId;

  int getBrokerId() {
    return brokerId;
  }

  /** Returns the topic's latest id, or one that no topic has. */
  Uuid getTopicId(String name) {
    return topicIds.computeIfAbsent(name, _ -> new Uuid(7, name.hashCode()));
  }

  String findTopicName(Uuid topicId) {
    return topicIds.keySet().stream()
        .filter(name -> topicIds.get(name).equals(topicId))
        .findAny()
        .orElse("");
  }

  /** A null {@code transactionalId} denotes the idempotent producer. */
  Producer getProducer(String transactionalId) {
    return producersByTransactionalId.getOrDefault(
        transactionalId, new Producer((1L << 54) + Objects.hashCode(transactionalId), (short) 0));
  }

  boolean isTrimmed(String topic) {
    return trimmedTopics.contains(topic);
  }

  Member getMember(String groupId) {
    return membersByGroup.getOrDefault(groupId, new Member("", 0));
  }

  int getNextSequence(Producer producer, String topic, int partition) {
    return nextSequences.getOrDefault(new SequenceKey(producer, topic, partition), 0);
  }

  public void recordResponse(ApiMessage request, ApiMessage response) {
    switch (response) {
      case MetadataResponseData metadata -> {
        metadata.brokers().forEach(broker -> brokerId = broker.nodeId());
        metadata.topics().stream()
            .filter(topic -> topic.name() != null && !topic.topicId().equals(Uuid.ZERO_UUID))
            .forEach(topic -> topicIds.put(topic.name(), topic.topicId()));
      }
      case InitProducerIdResponseData init when init.errorCode() == 0 ->
          producersByTransactionalId.put(
              ((InitProducerIdRequestData) request).transactionalId(),
              new Producer(init.producerId(), init.producerEpoch()));
      case EndTxnResponseData end when end.errorCode() == 0 && end.producerId() >= 0 ->
          producersByTransactionalId.put(
              ((EndTxnRequestData) request).transactionalId(),
              new Producer(end.producerId(), end.producerEpoch()));
      case JoinGroupResponseData join
          when join.errorCode() == 0 || join.errorCode() == Errors.MEMBER_ID_REQUIRED.code() ->
          membersByGroup.put(
              ((JoinGroupRequestData) request).groupId(),
              new Member(join.memberId(), join.generationId()));
      case ConsumerGroupHeartbeatResponseData heartbeat when heartbeat.errorCode() == 0 ->
          recordHeartbeat(
              ((ConsumerGroupHeartbeatRequestData) request).groupId(),
              heartbeat.memberId(),
              heartbeat.memberEpoch());
      case StreamsGroupHeartbeatResponseData heartbeat when heartbeat.errorCode() == 0 ->
          recordHeartbeat(
              ((StreamsGroupHeartbeatRequestData) request).groupId(),
              heartbeat.memberId(),
              heartbeat.memberEpoch());
      case LeaveGroupResponseData leave when hasLeft(leave, (LeaveGroupRequestData) request) ->
          membersByGroup.remove(((LeaveGroupRequestData) request).groupId());
      case DeleteRecordsResponseData deletion ->
          deletion.topics().stream()
              .filter(topic -> !topic.partitions().isEmpty())
              .forEach(topic -> trimmedTopics.add(topic.name()));
      case ProduceResponseData produce -> recordSequences((ProduceRequestData) request, produce);
      default -> {}
    }
  }

  private void recordHeartbeat(String groupId, String memberId, int epoch) {
    membersByGroup.put(groupId, epoch < 0 ? new Member("", 0) : new Member(memberId, epoch));
  }

  private static boolean hasLeft(LeaveGroupResponseData response, LeaveGroupRequestData request) {
    return response.errorCode() == 0
        && (!request.memberId().isEmpty()
            || response.members().stream().anyMatch(member -> member.errorCode() == 0));
  }

  private void recordSequences(ProduceRequestData request, ProduceResponseData response) {
    for (var topic : request.topicData()) {
      var results = response.responses().find(topic.name(), topic.topicId());
      String name = topic.name().isEmpty() ? findTopicName(topic.topicId()) : topic.name();
      for (var partition : topic.partitionData()) {
        if (results != null
            && results.partitionResponses().stream()
                .anyMatch(
                    result -> result.index() == partition.index() && result.errorCode() == 0)) {
          RecordBatch batch = ((MemoryRecords) partition.records()).firstBatch();
          nextSequences.merge(
              new SequenceKey(
                  new Producer(batch.producerId(), batch.producerEpoch()), name, partition.index()),
              batch.lastSequence() + 1,
              Math::max);
        }
      }
    }
  }
}
