package org.apache.kafka.coordinator.group;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetricsShard;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;

/** The offsets of a {@link CorrectedShard}. Omits the deletions that Kafka makes too early. */
final class RetainingOffsetManager extends OffsetMetadataManager {
  private static final long MAX_REQUESTED_RETENTION_MS = TimeUnit.DAYS.toMillis(1000 * 365);

  private final Time time;
  private final GroupMetadataManager groups;
  private final GroupCoordinatorConfig config;
  private final EmptyGroupTimes emptyGroupTimes;
  private final OffsetNames names;
  private final OffsetArchive archive;

  /** Includes the topic id of every pending offset. A topic's deletion removes its id. */
  private final Map<String, Set<Uuid>> transactionalTopicIdsByName = new HashMap<>();

  /**
   * For each topic with an offset that the previous release stored without a topic id, its id at
   * the load, or zero if it had none. A topic's deletion removes its entry.
   */
  private final Map<String, Uuid> presumedTopicIdsByName = new HashMap<>();

  RetainingOffsetManager(
      SnapshotRegistry snapshots,
      LogContext logContext,
      Time time,
      GroupMetadataManager groups,
      GroupCoordinatorConfig config,
      GroupCoordinatorMetricsShard metrics,
      OffsetNames names,
      CoordinatorTimer<CoordinatorRecord> timer) {
    super(snapshots, logContext, time, groups, config, metrics);
    this.time = time;
    this.groups = groups;
    this.config = config;
    emptyGroupTimes = new EmptyGroupTimes(snapshots);
    this.names = names;
    archive =
        new OffsetArchive(
            snapshots,
            this,
            names,
            timer,
            topic -> super.onTopicsDeleted(List.of(topic)),
            key ->
                !hasPendingTransactionalOffsets(key.group(), key.topic(), key.partition())
                    || needsTombstone(key));
  }

  EmptyGroupTimes getEmptyGroupTimes() {
    return emptyGroupTimes;
  }

  OffsetNames getNames() {
    return names;
  }

  void resolveMissingTopicIds(CoordinatorMetadataImage image) {
    presumedTopicIdsByName.replaceAll(
        (name, _) -> image.topicMetadata(name).map(TopicMetadata::id).orElse(Uuid.ZERO_UUID));
  }

  /**
   * A pending offset of a re-created topic would prevent the tombstone of an offset without a topic
   * id, so the client must retry until {@link #onTopicsDeleted} has run.
   */
  @Override
  public CoordinatorResult<TxnOffsetCommitResponseData, CoordinatorRecord>
      commitTransactionalOffset(
          AuthorizableRequestContext context, TxnOffsetCommitRequestData request) {
    for (var topic : request.topics()) {
      Uuid presumedId = presumedTopicIdsByName.getOrDefault(topic.name(), Uuid.ZERO_UUID);
      if (!presumedId.equals(Uuid.ZERO_UUID) && !presumedId.equals(topic.topicId())) {
        throw new CoordinatorLoadInProgressException(
            "The offsets of topic=%s with topicId=%s are not deleted yet"
                .formatted(topic.name(), presumedId));
      }
      archive.requireNoMove(
          request.groupId(),
          topic.name(),
          topic.topicId(),
          topic.partitions().stream().map(partition -> partition.partitionIndex()));
    }
    return super.commitTransactionalOffset(context, request);
  }

  /**
   * A requested retention applies only if it exceeds the cluster's. It is then stored as an expiry
   * time.
   */
  @Override
  public CoordinatorResult<OffsetCommitResponseData, CoordinatorRecord> commitOffset(
      AuthorizableRequestContext context, OffsetCommitRequestData request) {
    for (var topic : request.topics()) {
      archive.requireNoMove(
          request.groupId(),
          topic.name(),
          topic.topicId(),
          topic.partitions().stream().map(partition -> partition.partitionIndex()));
    }
    if (request instanceof StartOffsetCommit commit) {
      return new CoordinatorResult<>(
          commit.createRecords(groups, this, time.milliseconds()), new OffsetCommitResponseData());
    }
    if (request instanceof CopiedOffsetCommit commit) {
      return new CoordinatorResult<>(
          commit.createRecords(this, time.milliseconds()), new OffsetCommitResponseData());
    }
    if (request.retentionTimeMs() == OffsetCommitRequest.DEFAULT_RETENTION_TIME) {
      return super.commitOffset(context, request);
    }
    long retentionMs = Math.clamp(request.retentionTimeMs(), 0, MAX_REQUESTED_RETENTION_MS);
    return super.commitOffset(
        context,
        request
            .duplicate()
            .setRetentionTimeMs(
                retentionMs > RetentionMarginConfig.getConfiguredRetentionMs(config)
                    ? retentionMs
                    : OffsetCommitRequest.DEFAULT_RETENTION_TIME));
  }

  /** Returns the time from which the cluster's retention and its margin count. */
  private long getRetentionStartMs(OffsetAndMetadata offset) {
    return Math.max(
        offset.commitTimestampMs,
        offset.expireTimestampMs.orElse(0)
            - RetentionMarginConfig.getConfiguredRetentionMs(config));
  }

  /**
   * Keeps an offset for the retention after its commit, and also after its group became empty.
   * Kafka checks only the former for consumer and streams groups, only the latter for classic
   * groups, and neither for an offset with an expiry time.
   */
  @Override
  public boolean cleanupExpiredOffsets(String groupId, List<CoordinatorRecord> records) {
    long nowMs = time.milliseconds();
    long expiredUntilMs = nowMs - config.offsetsRetentionMs();
    List<CoordinatorRecord> tombstones = new ArrayList<>();
    boolean allExpired = super.cleanupExpiredOffsets(groupId, tombstones);
    if (allExpired && tombstones.isEmpty()) {
      return true;
    }
    Group group = groups.group(groupId);
    if (group.isEmpty()) {
      Long emptyTimeMs = emptyGroupTimes.findTimeMs(groupId);
      if (emptyTimeMs == null && group.type() != Group.GroupType.CLASSIC) {
        records.add(EmptyGroupTimes.createRecord(group, nowMs));
        return false;
      }
      if (emptyTimeMs != null && emptyTimeMs > expiredUntilMs) {
        return false;
      }
      if (group instanceof ClassicGroup classic
          && classic.protocolType().isPresent()
          && classic.currentStateTimestampOrDefault() > expiredUntilMs) {
        return false;
      }
    }
    boolean anyRetained =
        tombstones.removeIf(
            tombstone ->
                tombstone.key() instanceof OffsetCommitKey key
                    && (OffsetNames.isArchiveName(key.topic())
                        || getRetentionStartMs(offset(groupId, key.topic(), key.partition()))
                            > expiredUntilMs));
    records.addAll(tombstones);
    return allExpired && !anyRetained;
  }

  @Override
  public void replay(
      long recordOffset, long producerId, OffsetCommitKey key, @Nullable OffsetCommitValue value) {
    super.replay(recordOffset, producerId, key, value);
    if (value == null) {
      return;
    }
    if (value.topicId().equals(Uuid.ZERO_UUID)) {
      presumedTopicIdsByName.putIfAbsent(key.topic(), Uuid.ZERO_UUID);
      return;
    }
    archive.replayOffset(key.topic(), value.topicId());
    if (producerId >= 0) {
      transactionalTopicIdsByName
          .computeIfAbsent(key.topic(), _ -> new HashSet<>())
          .add(value.topicId());
    }
  }

  /**
   * A tombstone has no topic id, and removes both the committed offset and the pending ones, of
   * which some may belong to a re-created topic. Such a key therefore gets none. If an offset of
   * the deleted topic remains, OffsetFetch hides it, and its expiry or the next load deletes it.
   */
  @Override
  public List<CoordinatorRecord> onTopicsDeleted(List<DeletedTopic> deletedTopics) {
    for (DeletedTopic topic : deletedTopics) {
      presumedTopicIdsByName.remove(topic.name(), topic.id());
      transactionalTopicIdsByName.computeIfPresent(
          topic.name(), (_, ids) -> ids.remove(topic.id()) && ids.isEmpty() ? null : ids);
    }
    return archive.reconcileOffsets(deletedTopics);
  }

  @Override
  public CoordinatorResult<OffsetDeleteResponseData, CoordinatorRecord> deleteOffsets(
      OffsetDeleteRequestData request) {
    for (var topic : request.topics()) {
      archive.requireNoMove(
          request.groupId(),
          topic.name(),
          groups.image().topicMetadata(topic.name()).map(TopicMetadata::id).orElse(Uuid.ZERO_UUID),
          topic.partitions().stream().map(partition -> partition.partitionIndex()));
    }
    return super.deleteOffsets(request);
  }

  @Override
  public OffsetFetchResponseGroup fetchOffsets(
      OffsetFetchRequestGroup request, long lastCommittedOffset) {
    return archive.fetchOffsets(request, group -> super.fetchOffsets(group, lastCommittedOffset));
  }

  /** OffsetFetch cannot hide an offset without a topic id, which the previous release stored. */
  private boolean needsTombstone(OffsetCommitKey key) {
    OffsetAndMetadata committed = offset(key.group(), key.topic(), key.partition());
    return committed != null
        && committed.topicId.equals(Uuid.ZERO_UUID)
        && !transactionalTopicIdsByName.containsKey(key.topic());
  }
}
