package io.tidelog.broker.partition;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A topic as Produce and Fetch name it. An unknown topic has no partitions. Thread-safe. */
public final class WireTopic {
  /** The first version of Produce and of Fetch that names topics by id. */
  static final short FIRST_TOPIC_ID_VERSION = 13;

  private static final TrafficCounters UNREPORTED_COUNTERS = new TrafficCounters();

  final byte[] utf8Name;
  final long idHigh;
  final long idLow;
  final @Nullable Topic topic;
  private final int topicNumber;
  private final int partitionCount;
  private final boolean internal;
  private final long minProducerId;
  private final long minContinuousProducerId;
  private final @Nullable BatchConfig config;

  private final TrafficCounters counters;

  WireTopic(Topic topic, BatchConfig config, TrafficCounters counters) {
    this(
        topic.name().getBytes(StandardCharsets.UTF_8),
        topic.topicId().getMostSignificantBits(),
        topic.topicId().getLeastSignificantBits(),
        topic,
        config,
        counters);
  }

  /** Creates an unknown topic. */
  WireTopic(byte[] utf8Name, long idHigh, long idLow) {
    this(utf8Name, idHigh, idLow, null, null, UNREPORTED_COUNTERS);
  }

  private WireTopic(
      byte[] utf8Name,
      long idHigh,
      long idLow,
      @Nullable Topic topic,
      @Nullable BatchConfig config,
      TrafficCounters counters) {
    this.counters = counters;
    this.utf8Name = utf8Name;
    this.idHigh = idHigh;
    this.idLow = idLow;
    this.topic = topic;
    topicNumber = topic == null ? 0 : topic.topicNumber();
    partitionCount = topic == null ? 0 : topic.partitionCount();
    internal = topic != null && topic.isInternal();
    minProducerId = topic == null || topic.link() == null ? 0 : topic.link().minProducerId();
    minContinuousProducerId = topic == null ? 0 : topic.minContinuousProducerId();
    this.config = config;
  }

  public String getName() {
    return new String(utf8Name, StandardCharsets.UTF_8);
  }

  public TrafficCounters getCounters() {
    return counters;
  }

  public boolean isKnown() {
    return topic != null;
  }

  /** Returns whether {@code leaderEpoch} is the first of a topic that replaced none of its name. */
  public boolean isInitialLeaderEpoch(int leaderEpoch) {
    return topic != null && leaderEpoch == topic.firstLeaderEpoch() && leaderEpoch <= 1;
  }

  public int getTopicNumber() {
    return topicNumber;
  }

  public boolean isInternal() {
    return internal;
  }

  /** Returns the least id that cannot also be one of the source of the topic's link. */
  public long getMinProducerId() {
    return minProducerId;
  }

  /** See {@link Topic#minContinuousProducerId}. */
  public long getMinContinuousProducerId() {
    return minContinuousProducerId;
  }

  /** Returns the settings of a known topic. */
  public BatchConfig getConfig() {
    return requireNonNull(config);
  }

  /** Returns the partition's id, or -1 if it does not exist. */
  public long getPartitionId(int partitionIndex) {
    return partitionIndex >= 0 && partitionIndex < partitionCount
        ? PartitionIds.of(topicNumber, partitionIndex)
        : -1;
  }

  /** Returns the error for a partition of this topic that {@code view} does not have. */
  public Errors getUnknownPartitionError(ClusterView view, short version) {
    return version >= FIRST_TOPIC_ID_VERSION
            && view.findVisiblePartition(PartitionIds.of(topicNumber, 0)) == null
        ? Errors.UNKNOWN_TOPIC_ID
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  /** Skips what {@link #writeTo} writes. */
  public static void skipTopic(WireReader reader, short version) {
    reader.skipBytes(
        version >= FIRST_TOPIC_ID_VERSION ? 2 * Long.BYTES : reader.readStringLength());
  }

  /** Writes the id or the name, whichever {@code version} of Produce or Fetch has. */
  public void writeTo(WireWriter writer, short version) {
    if (version >= FIRST_TOPIC_ID_VERSION) {
      writer.getBuffer().writeLong(idHigh).writeLong(idLow);
    } else {
      writer.writeUtf8String(utf8Name);
    }
  }
}
