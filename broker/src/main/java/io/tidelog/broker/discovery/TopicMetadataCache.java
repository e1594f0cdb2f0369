package io.tidelog.broker.discovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.network.ReservedBuffer;
import io.tidelog.broker.network.SharedResponsePart;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.broker.protocol.Messages;
import io.tidelog.broker.protocol.ReportedReplicas;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.model.Wal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * The encoded topics of Metadata responses in one format. A topic is encoded again only after it or
 * the leader or the replicas of one of its partitions have changed. Holds at most two copies of a
 * full response. Thread-safe.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
final class TopicMetadataCache {
  /**
   * A Java client doubles its refresh interval, up to 1 s, with each response that raises no leader
   * epoch, but not if a response lacks one. {@code omitsOfflineEpochs} therefore makes it find a
   * new leader within 100 ms. See journal/decisions/takeover-time.md.
   *
   * @param omitsEpochs see {@link EpochOmission}
   * @param homeId replaces every leader, unless it is {@link Broker#NO_BROKER}
   * @param hidesOfflinePartitions whether the home also leads the partitions without an owner
   * @param lane that of {@link ReaderAssignment} on a reader, and otherwise {@link #NO_LANE}
   */
  record Format(
      short version,
      boolean omitsOfflineEpochs,
      boolean omitsEpochs,
      int homeId,
      boolean hidesOfflinePartitions,
      int lane) {
    Format(short version, boolean omitsOfflineEpochs, int homeId, boolean hidesOfflinePartitions) {
      this(version, omitsOfflineEpochs, false, homeId, hidesOfflinePartitions, NO_LANE);
    }

    int getLeaderId(int ownerId) {
      return homeId != Broker.NO_BROKER && (ownerId != Broker.NO_BROKER || hidesOfflinePartitions)
          ? homeId
          : ownerId;
    }
  }

  static final int NO_LANE = -1;

  private static final int PARTITION_INDEX_OFFSET = 2;
  private static final int LEADER_EPOCH_OFFSET = 10;
  private static final short FIRST_LEADER_EPOCH_VERSION = 7;
  private static final short FIRST_OPERATIONS_VERSION = 8;

  /** {@code templates} has the distinct templates of the topic's partitions. */
  private record EncodedTopic(TopicView source, byte[] bytes, List<Template> templates) {}

  /** On a reader, {@code walEpoch} is a reader's node id, which no WAL of its view has. */
  private record TemplateKey(long walEpoch, int replicationFactor) {}

  /** The encoding that partitions with the same key share, except for their index and epoch. */
  private static final class Template {
    final byte[] bytes;
    final boolean hasLeaderEpoch;
    boolean obsolete;

    Template(byte[] bytes, boolean hasLeaderEpoch) {
      this.bytes = bytes;
      this.hasLeaderEpoch = hasLeaderEpoch;
    }
  }

  /** What the encoding of every topic takes from the brokers and WALs of a view. */
  private record Fleet(
      Map<Long, Integer> leadersByWal,
      Map<Integer, Boolean> runningByBrokerId,
      List<Integer> listedBrokerIds,
      Set<Long> hotPartitionIds) {
    static Fleet fromView(ClusterView view, Set<Long> hotPartitionIds) {
      return new Fleet(
          getLeadersByWal(view),
          view.brokers().values().stream()
              .collect(Collectors.toMap(Broker::brokerId, Broker::isRunning)),
          ClusterNodes.listBrokers(view).stream().map(Broker::brokerId).toList(),
          hotPartitionIds);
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

  /** Those of {@code latest}. */
  private final Map<TemplateKey, Template> templatesByKey = new HashMap<>();

  private Snapshot latest =
      new Snapshot(
          ClusterView.EMPTY,
          Fleet.fromView(ClusterView.EMPTY, Set.of()),
          new ReportedReplicas(ClusterView.EMPTY));
  private @Nullable SharedResponsePart allTopics;

  TopicMetadataCache(Format format) {
    this.format = format;
  }

  Snapshot takeSnapshot(ClusterView view) {
    return takeSnapshot(view, Set.of());
  }

  /** Also drops what {@code view} makes obsolete, unless the cache has a later view. */
  synchronized Snapshot takeSnapshot(ClusterView view, Set<Long> hotPartitionIds) {
    Fleet fleet = latest.fleet;
    ReportedReplicas replicas = latest.replicas;
    if (view.wals() != latest.view.wals()
        || view.brokers() != latest.view.brokers()
        || !hotPartitionIds.equals(fleet.hotPartitionIds())) {
      Fleet newFleet = Fleet.fromView(view, hotPartitionIds);
      fleet = newFleet.equals(fleet) ? fleet : newFleet;
      replicas = new ReportedReplicas(view);
    }
    var snapshot = new Snapshot(view, fleet, replicas);
    if (view.version() < latest.view.version()) {
      return snapshot;
    }
    if (fleet != latest.fleet) {
      removeObsoleteTemplates(snapshot);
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
            .computeIfAbsent(topic.topicNumber(), _ -> encodeTopic(latest, source, templatesByKey))
            .bytes()
        : encodeTopic(snapshot, source, new HashMap<>()).bytes();
  }

  synchronized long getSizeBytes() {
    return topicsByNumber.values().stream().mapToLong(topic -> topic.bytes().length).sum();
  }

  synchronized void clearCache() {
    topicsByNumber.clear();
    templatesByKey.clear();
    releaseAllTopics();
  }

  /** Returns the array of all topics, which concurrent responses share. The caller releases it. */
  synchronized ByteBuf getAllTopics(Snapshot snapshot, MemoryBudget responseMemory) {
    if (snapshot.fleet != latest.fleet
        || snapshot.view.topicsByName() != latest.view.topicsByName()) {
      // The latest view may have other brokers, or a topic that the caller has not authorized.
      var earlierTopics =
          new SharedResponsePart(
              encodeArray(
                  snapshot.view.topicsByName().values().stream()
                      .map(topic -> getTopic(snapshot, topic))
                      .toList()));
      ByteBuf reference = earlierTopics.createReference(responseMemory);
      earlierTopics.releaseBytes();
      return reference;
    }
    return getLatestTopics().createReference(responseMemory);
  }

  private SharedResponsePart getLatestTopics() {
    if (allTopics == null) {
      allTopics =
          new SharedResponsePart(
              encodeArray(
                  latest
                      .view
                      .streamVisibleTopics()
                      .map(source -> getTopic(latest, source.topic()))
                      .toList()));
    }
    return allTopics;
  }

  synchronized int getAllTopicsSizeBytes() {
    return getLatestTopics().getSizeBytes();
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
      allTopics.releaseBytes();
      allTopics = null;
    }
  }

  private void removeObsoleteTemplates(Snapshot snapshot) {
    templatesByKey.forEach(
        (key, template) ->
            template.obsolete =
                !snapshot.view.wals().containsKey(key.walEpoch())
                    || !Arrays.equals(template.bytes, createTemplate(snapshot, key).bytes));
    if (templatesByKey.values().removeIf(template -> template.obsolete)) {
      topicsByNumber
          .values()
          .removeIf(topic -> topic.templates().stream().anyMatch(template -> template.obsolete));
      releaseAllTopics();
    }
  }

  /** Inserts the partitions into Kafka's encoding of the topic without any. */
  private EncodedTopic encodeTopic(
      Snapshot snapshot, TopicView source, Map<TemplateKey, Template> templates) {
    Topic topic = source.topic();
    List<Partition> partitions = source.partitions();
    var partitionTemplates = new Template[partitions.size()];
    int[] readerIds =
        format.lane() == NO_LANE
            ? null
            : ReaderAssignment.assignPartitions(
                source,
                snapshot.fleet.listedBrokerIds(),
                snapshot.fleet.hotPartitionIds(),
                format.lane());
    int partitionBytes = 0;
    for (int index = 0; index < partitions.size(); index++) {
      var key =
          new TemplateKey(
              readerIds == null ? partitions.get(index).walEpoch() : readerIds[index],
              topic.replicationFactors().getFactor(index));
      partitionTemplates[index] =
          templates.computeIfAbsent(key, _ -> createTemplate(snapshot, key));
      partitionBytes += partitionTemplates[index].bytes.length;
    }
    byte[] empty =
        encodeMessage(
            new MetadataResponseTopic()
                .setName(topic.name())
                .setIsInternal(topic.isInternal())
                .setTopicId(TopicLookup.toKafkaId(topic.topicId())));
    boolean flexible = format.version() >= MetadataHandler.FIRST_FLEXIBLE_VERSION;
    int suffixBytes =
        (format.version() >= FIRST_OPERATIONS_VERSION ? Integer.BYTES : 0) + (flexible ? 1 : 0);
    int prefixBytes = empty.length - suffixBytes - (flexible ? 1 : Integer.BYTES);
    int countBytes =
        flexible ? ByteUtils.sizeOfUnsignedVarint(partitions.size() + 1) : Integer.BYTES;
    ByteBuffer output =
        ByteBuffer.allocate(prefixBytes + countBytes + partitionBytes + suffixBytes)
            .put(empty, 0, prefixBytes);
    if (flexible) {
      ByteUtils.writeUnsignedVarint(partitions.size() + 1, output);
    } else {
      output.putInt(partitions.size());
    }
    for (int index = 0; index < partitions.size(); index++) {
      int position = output.position();
      output.put(partitionTemplates[index].bytes).putInt(position + PARTITION_INDEX_OFFSET, index);
      if (partitionTemplates[index].hasLeaderEpoch
          && (!format.omitsEpochs()
              || EpochOmission.needsValidation(topic, partitions.get(index)))) {
        output.putInt(position + LEADER_EPOCH_OFFSET, partitions.get(index).leaderEpoch());
      }
    }
    output.put(empty, empty.length - suffixBytes, suffixBytes);
    return new EncodedTopic(
        source, output.array(), Arrays.stream(partitionTemplates).distinct().toList());
  }

  private Template createTemplate(Snapshot snapshot, TemplateKey key) {
    int leaderId =
        format.getLeaderId(
            format.lane() == NO_LANE
                ? snapshot.fleet.leadersByWal().getOrDefault(key.walEpoch(), Broker.NO_BROKER)
                : (int) key.walEpoch());
    boolean offline = leaderId == Broker.NO_BROKER;
    ReportedReplicas.Replicas replicas =
        snapshot.replicas.getReplicas(leaderId, key.replicationFactor());
    var message =
        new MetadataResponsePartition()
            .setErrorCode((offline ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code())
            .setLeaderId(leaderId)
            .setLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH)
            .setReplicaNodes(replicas.all())
            .setIsrNodes(replicas.inSync())
            .setOfflineReplicas(replicas.offline());
    return new Template(
        encodeMessage(message),
        format.version() >= FIRST_LEADER_EPOCH_VERSION
            && !(offline && format.omitsOfflineEpochs()));
  }

  private byte[] encodeMessage(Message message) {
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
