package io.tidelog.broker.discovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ReservedBuffer;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.broker.protocol.Messages;
import io.tidelog.broker.protocol.ReportedReplicas;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.model.Wal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The encoded topics of Metadata responses in one format. A topic is encoded again only after it or
 * one of its leaders has changed. Holds at most two copies of a full response. Thread-safe.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
final class TopicMetadataCache {
  /**
   * A Java client doubles its refresh interval, up to 1 s, with each response that raises no leader
   * epoch, but not if a response lacks one. {@code omitsOfflineEpochs} therefore makes it find a
   * new leader within 100 ms. See journal/decisions/takeover-time.md.
   *
   * <p>A librdkafka consumer with {@code client.rack} rejoins its group, and loses its uncommitted
   * positions, when the racks of a partition's replicas change. {@code spansZones} prevents that if
   * the replication factor is at least the number of zones. See
   * journal/bugs/drivers-1-librdkafka-group-client-rack-skips-records.md.
   */
  record Format(short version, boolean omitsOfflineEpochs, boolean spansZones) {}

  private record EncodedTopic(TopicView source, byte[] bytes) {}

  private final Format format;
  private final Map<Integer, EncodedTopic> topicsByNumber = new HashMap<>();
  private ClusterView view = ClusterView.EMPTY;
  private Map<Long, Integer> leadersByWal = Map.of();
  private Map<Integer, Boolean> runningByBrokerId = Map.of();
  private List<Integer> listedBrokerIds = List.of();
  private ReportedReplicas reportedReplicas = new ReportedReplicas(view);
  private @Nullable ByteBuf allTopics;

  TopicMetadataCache(Format format) {
    this.format = format;
  }

  /**
   * Drops what {@code newView} makes obsolete. Ignores a view that is older than the current one.
   */
  synchronized void setView(ClusterView newView) {
    if (newView.version() < view.version()) {
      return;
    }
    if (newView.wals() != view.wals() || newView.brokers() != view.brokers()) {
      Map<Long, Integer> newLeaders = getLeadersByWal(newView);
      Map<Integer, Boolean> newRunning =
          newView.brokers().values().stream()
              .collect(Collectors.toMap(Broker::brokerId, Broker::isRunning));
      List<Integer> newListedIds =
          ClusterNodes.listBrokers(newView).stream().map(Broker::brokerId).toList();
      reportedReplicas = new ReportedReplicas(newView, format.spansZones());
      if (!newLeaders.equals(leadersByWal)
          || !newRunning.equals(runningByBrokerId)
          || !newListedIds.equals(listedBrokerIds)) {
        listedBrokerIds = newListedIds;
        runningByBrokerId = newRunning;
        leadersByWal = newLeaders;
        clearCache();
      }
    }
    if (newView.topicsByNumber() != view.topicsByNumber()) {
      topicsByNumber
          .entrySet()
          .removeIf(
              entry -> entry.getValue().source() != newView.topicsByNumber().get(entry.getKey()));
      releaseAllTopics();
    }
    view = newView;
  }

  /** Returns the encoding of a topic, which a later view than the caller's may have deleted. */
  synchronized byte[] getTopic(Topic topic) {
    TopicView source = view.topicsByNumber().get(topic.topicNumber());
    return source == null
        ? encodeError(topic.name(), Uuid.ZERO_UUID, Errors.UNKNOWN_TOPIC_OR_PARTITION)
        : topicsByNumber.computeIfAbsent(topic.topicNumber(), _ -> encodeTopic(source)).bytes();
  }

  synchronized long getSizeBytes() {
    return topicsByNumber.values().stream().mapToLong(topic -> topic.bytes().length).sum();
  }

  synchronized void clearCache() {
    topicsByNumber.clear();
    releaseAllTopics();
  }

  /** Returns the array of all topics, which concurrent responses share. The caller releases it. */
  synchronized ByteBuf getAllTopics(ClusterView authorizedView) {
    if (authorizedView.topicsByName() != view.topicsByName()) {
      // The current view may have a topic that the caller has not authorized.
      return encodeArray(
          authorizedView.topicsByName().values().stream().map(this::getTopic).toList());
    }
    if (allTopics == null) {
      allTopics =
          encodeArray(
              view.topicsByNumber().values().stream()
                  .map(source -> getTopic(source.topic()))
                  .toList());
    }
    return allTopics.retainedDuplicate();
  }

  synchronized int getAllTopicsSizeBytes() {
    ByteBuf encoded = getAllTopics(view);
    int sizeBytes = encoded.readableBytes();
    encoded.release();
    return sizeBytes;
  }

  ByteBuf encodeArray(List<byte[]> topics) {
    var writer = new WireWriter();
    writer.wrapBuffer(
        ReservedBuffer.allocateResponse(
            Long.BYTES + topics.stream().mapToInt(bytes -> bytes.length).sum()),
        format.version() >= MetadataHandler.FIRST_FLEXIBLE_VERSION);
    writer.writeLength(topics.size());
    topics.forEach(writer.getBuffer()::writeBytes);
    return writer.getBuffer();
  }

  byte[] encodeError(@Nullable String name, Uuid topicId, Errors error) {
    return encodeMessage(
        new MetadataResponseTopic().setName(name).setTopicId(topicId).setErrorCode(error.code()));
  }

  private void releaseAllTopics() {
    if (allTopics != null) {
      allTopics.release();
      allTopics = null;
    }
  }

  private EncodedTopic encodeTopic(TopicView source) {
    Topic topic = source.topic();
    var message =
        new MetadataResponseTopic()
            .setName(topic.name())
            .setIsInternal(topic.isInternal())
            .setTopicId(TopicLookup.toKafkaId(topic.topicId()));
    for (Partition partition : source.partitions()) {
      int leaderId = leadersByWal.getOrDefault(partition.walEpoch(), Broker.NO_BROKER);
      int index = PartitionIds.getPartitionIndex(partition.partitionId());
      ReportedReplicas.Replicas replicas = reportedReplicas.getReplicas(leaderId, topic, index);
      message
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setErrorCode(
                      (leaderId == Broker.NO_BROKER ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE)
                          .code())
                  .setPartitionIndex(index)
                  .setLeaderId(leaderId)
                  .setLeaderEpoch(
                      leaderId == Broker.NO_BROKER && format.omitsOfflineEpochs()
                          ? RecordBatch.NO_PARTITION_LEADER_EPOCH
                          : partition.leaderEpoch())
                  .setReplicaNodes(replicas.all())
                  .setIsrNodes(replicas.inSync())
                  .setOfflineReplicas(replicas.offline()));
    }
    return new EncodedTopic(source, encodeMessage(message));
  }

  private byte[] encodeMessage(MetadataResponseTopic message) {
    return ByteBufUtil.getBytes(Messages.encodeMessage(message, format.version()));
  }

  /** Returns the WALs that a listed broker can write or is handing off. */
  private static Map<Long, Integer> getLeadersByWal(ClusterView view) {
    Set<Integer> brokerIds =
        ClusterNodes.listBrokers(view).stream().map(Broker::brokerId).collect(Collectors.toSet());
    return view.wals().values().stream()
        .filter(
            wal ->
                (wal.phase() == Wal.Phase.OPEN || wal.phase() == Wal.Phase.RETIRED)
                    && brokerIds.contains(wal.holderBrokerId()))
        .collect(Collectors.toMap(Wal::walEpoch, Wal::holderBrokerId));
  }
}
