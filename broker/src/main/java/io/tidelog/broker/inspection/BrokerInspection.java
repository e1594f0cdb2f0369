package io.tidelog.broker.inspection;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.Deserializer;
import org.apache.kafka.coordinator.group.ShareState;
import org.apache.kafka.coordinator.group.ShareStateKey;
import org.apache.kafka.coordinator.group.TopicIdRecordSerde;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMemberMetadataKey;
import org.jspecify.annotations.Nullable;

/**
 * Answers the console's RPCs. The answers are for display: they do not prove ownership, so they may
 * be stale.
 */
public final class BrokerInspection {
  /** Returns the broker's own metrics in Prometheus's text format. */
  public static final RpcMethod<Void, String> GET_METRICS =
      new RpcMethod<>("inspection.getMetrics", Void.class, String.class);

  public static final RpcMethod<Void, Offsets> GET_OFFSETS =
      new RpcMethod<>("inspection.getOffsets", Void.class, Offsets.class);

  /**
   * The partitions that a broker owns, and the committed offsets of the groups that it coordinates,
   * by group and partition id. A group with consumers is listed even without an offset.
   */
  public record Offsets(
      Map<Long, OffsetRange> rangeByPartitionId, Map<String, Map<Long, Long>> committedOffsets) {}

  /** The offsets that consumers can read; {@code endOffset} is exclusive. */
  public record OffsetRange(long startOffset, long endOffset, List<LostRange> lostRanges) {
    /** Returns the number of offsets from {@code firstOffset} on, without the lost ones. */
    public long countOffsets(long firstOffset) {
      long fromOffset = Math.max(startOffset, firstOffset);
      long count = Math.max(0, endOffset - fromOffset);
      for (LostRange lost : lostRanges) {
        count -=
            Math.max(
                0,
                Math.min(endOffset, lost.endOffset()) - Math.max(fromOffset, lost.startOffset()));
      }
      return count;
    }

    /** Adds the offsets that a forced promotion of the topic has skipped to the lost ones. */
    public OffsetRange addPromotionGap(@Nullable TopicLink link, int partitionIndex) {
      TopicLink.Promotion promotion = link == null ? null : link.promotion();
      if (promotion == null || !promotion.wasForced()) {
        return this;
      }
      var gap =
          new LostRange(
              -1,
              promotion.getEndOffset(partitionIndex),
              promotion.getFirstWritableOffset(partitionIndex));
      return new OffsetRange(
          startOffset, endOffset, Stream.concat(lostRanges.stream(), Stream.of(gap)).toList());
    }

    /** Returns the offset from which {@code count} offsets remain, without the lost ones. */
    public long findOffsetBeforeEnd(long count) {
      long offset = endOffset - count;
      for (LostRange lost :
          lostRanges.stream()
              .sorted(Comparator.comparingLong(LostRange::endOffset).reversed())
              .toList()) {
        if (lost.endOffset() > offset) {
          offset -= Math.max(0, Math.min(endOffset, lost.endOffset()) - lost.startOffset());
        }
      }
      return Math.max(startOffset, offset);
    }
  }

  private BrokerInspection() {}

  public static void addHandlers(
      RpcServer server, int brokerId, Log log, AccessControl access, PrometheusRegistry registry) {
    server.addHandler(
        BatchInspection.READ_BATCHES,
        position -> BatchInspection.readBatches(log, access, position));
    addMetricsHandler(server, registry);
    server.addHandler(
        GET_OFFSETS, _ -> CompletableFuture.supplyAsync(() -> collectOffsets(brokerId, log)));
  }

  public static void addMetricsHandler(RpcServer server, PrometheusRegistry registry) {
    server.addHandler(
        GET_METRICS, _ -> CompletableFuture.supplyAsync(() -> formatMetrics(registry)));
  }

  private static String formatMetrics(PrometheusRegistry registry) {
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create()
          .write(output, registry.scrape(name -> name.startsWith("tidelog_")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(StandardCharsets.UTF_8);
  }

  private static Offsets collectOffsets(int brokerId, Log log) {
    ClusterView view = log.getView();
    var offsets = new Offsets(new HashMap<>(), new HashMap<>());
    for (TopicView topicView : view.streamVisibleTopics().toList()) {
      boolean holdsGroups = topicView.topic().name().equals(Topic.CONSUMER_OFFSETS);
      for (Partition partition : topicView.partitions()) {
        if (view.getLeaderId(partition) != brokerId) {
          continue;
        }
        ReadablePartition leader = log.findReadablePartition(partition.partitionId());
        List<KeyedRecord> records =
            holdsGroups ? readKeyedRecords(log, partition.partitionId()) : List.of();
        // A reported range of __consumer_offsets implies that all of its groups are reported.
        if (leader == null || records == null) {
          continue;
        }
        offsets
            .rangeByPartitionId()
            .put(
                partition.partitionId(),
                new OffsetRange(
                        leader.getLogStartOffset(),
                        leader.getHighWatermark(),
                        leader.getLostRanges())
                    .addPromotionGap(
                        topicView.topic().link(),
                        PartitionIds.getPartitionIndex(partition.partitionId())));
        records.forEach(record -> addCommittedOffset(record, view, offsets));
      }
    }
    return offsets;
  }

  /** Returns null if the broker does not own the partition. */
  private static @Nullable List<KeyedRecord> readKeyedRecords(Log log, long partitionId) {
    return CompletableFuture.supplyAsync(
            () ->
                Optional.ofNullable(log.findPartition(partitionId))
                    .map(LeaderPartition::copyKeyedRecords),
            log.getScheduler())
        .join()
        .map(Supplier::get)
        .orElse(null);
  }

  static void addCommittedOffset(KeyedRecord record, ClusterView view, Offsets offsets) {
    if (record.producerId() >= 0 || record.value() == null) {
      return;
    }
    CoordinatorRecord decoded;
    try {
      decoded =
          new TopicIdRecordSerde()
              .deserialize(ByteBuffer.wrap(record.key()), ByteBuffer.wrap(record.value()));
    } catch (Deserializer.UnknownRecordTypeException
        | Deserializer.UnknownRecordVersionException _) {
      // The record of LoadedTimers, or one of a later release.
      return;
    }
    String memberGroupId = findGroupOfMember(decoded);
    if (memberGroupId != null) {
      offsets.committedOffsets().putIfAbsent(memberGroupId, new HashMap<>());
    } else if (decoded.key() instanceof OffsetCommitKey key
        && decoded.value().message() instanceof OffsetCommitValue value
        && matchesCurrentTopic(view, key.topic(), value.topicId())) {
      addPosition(
          offsets,
          key.group(),
          TopicLookup.findPartitionId(view, key.topic(), key.partition()),
          value.offset());
    } else if (decoded.key() instanceof ShareStateKey key
        && decoded.value().message() instanceof ShareState state) {
      // The distance from this offset to the end is the number of unfinished records.
      addPosition(
          offsets,
          key.groupId(),
          TopicLookup.findPartitionId(view, key.topicId(), key.partitionIndex()),
          state.startOffset() + state.completedCount());
    }
  }

  private static void addPosition(Offsets offsets, String groupId, long partitionId, long offset) {
    if (partitionId != TopicLookup.NO_PARTITION && offset >= 0) {
      offsets
          .committedOffsets()
          .computeIfAbsent(groupId, _ -> new HashMap<>())
          .put(partitionId, offset);
    }
  }

  /** Returns the group's id if the record shows that it has a consumer. */
  private static @Nullable String findGroupOfMember(CoordinatorRecord record) {
    return switch (record.key()) {
      case ConsumerGroupMemberMetadataKey key -> key.groupId();
      case StreamsGroupMemberMetadataKey key -> key.groupId();
      case GroupMetadataKey key
          when record.value().message() instanceof GroupMetadataValue value
              && value.protocolType().equals("consumer")
              && !value.members().isEmpty() ->
          key.group();
      default -> null;
    };
  }

  /** As in OffsetFetch, an offset without a topic id applies to any topic of that name. */
  private static boolean matchesCurrentTopic(ClusterView view, String topicName, Uuid topicId) {
    Topic topic = view.topicsByName().get(topicName);
    return topic != null
        && (topicId.equals(Uuid.ZERO_UUID)
            || topicId.equals(TopicLookup.toKafkaId(topic.topicId())));
  }
}
