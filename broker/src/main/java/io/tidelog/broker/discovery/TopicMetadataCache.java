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
   *
   * @param homeId replaces every leader, unless it is {@link Broker#NO_BROKER}
   * @param hidesOfflinePartitions whether the home also leads the partitions without an owner
   */
  record Format(
      short version,
      boolean omitsOfflineEpochs,
      boolean spansZones,
      int homeId,
      boolean hidesOfflinePartitions) {
    int getLeaderId(int ownerId) {
      return homeId != Broker.NO_BROKER && (ownerId != Broker.NO_BROKER || hidesOfflinePartitions)
          ? homeId
          : ownerId;
    }
  }

  private record EncodedTopic(TopicView source, byte[] bytes) {}

  /** What the encoding of every topic takes from the brokers and WALs of a view. */
  private record Fleet(
      Map<Long, Integer> leadersByWal,
      Map<Integer, Boolean> runningByBrokerId,
      List<Integer> listedBrokerIds) {
    static Fleet fromView(ClusterView view) {
      return new Fleet(
          getLeadersByWal(view),
          view.brokers().values().stream()
              .collect(Collectors.toMap(Broker::brokerId, Broker::isRunning)),
          ClusterNodes.listBrokers(view).stream().map(Broker::brokerId).toList());
    }
  }

  /**
   * The view of one response. Its topics name only the brokers of that view, even if the cache has
   * a later one by the time that the response is encoded.
   */
  static final class Snapshot {
    private final ClusterView view;
    private final Fleet fleet;
    private final ReportedReplicas replicas;

    private Snapshot(ClusterView view, Fleet fleet, ReportedReplicas replicas) {
      this.view = view;
      this.fleet = fleet;
      this.replicas = replicas;
    }
  }

  private final Format format;
  private final Map<Integer, EncodedTopic> topicsByNumber = new HashMap<>();
  private Snapshot latest =
      new Snapshot(
          ClusterView.EMPTY,
          Fleet.fromView(ClusterView.EMPTY),
          new ReportedReplicas(ClusterView.EMPTY));
  private @Nullable ByteBuf allTopics;

  TopicMetadataCache(Format format) {
    this.format = format;
  }

  /** Also drops what {@code view} makes obsolete, unless the cache has a later view. */
  synchronized Snapshot takeSnapshot(ClusterView view) {
    Fleet fleet = latest.fleet;
    ReportedReplicas replicas = latest.replicas;
    if (view.wals() != latest.view.wals() || view.brokers() != latest.view.brokers()) {
      Fleet newFleet = Fleet.fromView(view);
      fleet = newFleet.equals(fleet) ? fleet : newFleet;
      replicas = new ReportedReplicas(view, format.spansZones());
    }
    var snapshot = new Snapshot(view, fleet, replicas);
    if (view.version() < latest.view.version()) {
      return snapshot;
    }
    if (fleet != latest.fleet) {
      clearCache();
    }
    if (view.topicsByNumber() != latest.view.topicsByNumber()) {
      topicsByNumber
          .entrySet()
          .removeIf(
              entry -> entry.getValue().source() != view.topicsByNumber().get(entry.getKey()));
      releaseAllTopics();
    }
    latest = snapshot;
    return snapshot;
  }

  /** Returns the encoding of a topic, which a later view than the caller's may have deleted. */
  synchronized byte[] getTopic(Snapshot snapshot, Topic topic) {
    boolean usesCache = snapshot.fleet == latest.fleet;
    TopicView source =
        (usesCache ? latest : snapshot).view.topicsByNumber().get(topic.topicNumber());
    if (source == null) {
      return encodeError(topic.name(), Uuid.ZERO_UUID, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }
    return usesCache
        ? topicsByNumber
            .computeIfAbsent(topic.topicNumber(), _ -> encodeTopic(latest, source))
            .bytes()
        : encodeTopic(snapshot, source).bytes();
  }

  synchronized long getSizeBytes() {
    return topicsByNumber.values().stream().mapToLong(topic -> topic.bytes().length).sum();
  }

  synchronized void clearCache() {
    topicsByNumber.clear();
    releaseAllTopics();
  }

  /** Returns the array of all topics, which concurrent responses share. The caller releases it. */
  synchronized ByteBuf getAllTopics(Snapshot snapshot) {
    if (snapshot.fleet != latest.fleet
        || snapshot.view.topicsByName() != latest.view.topicsByName()) {
      // The latest view may have other brokers, or a topic that the caller has not authorized.
      return encodeArray(
          snapshot.view.topicsByName().values().stream()
              .map(topic -> getTopic(snapshot, topic))
              .toList());
    }
    if (allTopics == null) {
      allTopics =
          encodeArray(
              latest.view.topicsByNumber().values().stream()
                  .map(source -> getTopic(latest, source.topic()))
                  .toList());
    }
    return allTopics.retainedDuplicate();
  }

  synchronized int getAllTopicsSizeBytes() {
    ByteBuf encoded = getAllTopics(latest);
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

  private EncodedTopic encodeTopic(Snapshot snapshot, TopicView source) {
    Topic topic = source.topic();
    var message =
        new MetadataResponseTopic()
            .setName(topic.name())
            .setIsInternal(topic.isInternal())
            .setTopicId(TopicLookup.toKafkaId(topic.topicId()));
    for (Partition partition : source.partitions()) {
      int leaderId =
          format.getLeaderId(
              snapshot.fleet.leadersByWal().getOrDefault(partition.walEpoch(), Broker.NO_BROKER));
      int index = PartitionIds.getPartitionIndex(partition.partitionId());
      ReportedReplicas.Replicas replicas = snapshot.replicas.getReplicas(leaderId, topic, index);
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
