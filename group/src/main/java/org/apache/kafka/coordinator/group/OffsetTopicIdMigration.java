package org.apache.kafka.coordinator.group;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.apache.kafka.timeline.TimelineHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Adds the topic id to the offsets that release 0.2.0 stored without one, which match any topic of
 * their name. Each batch is built from the current offsets in the event that writes it, so it
 * cannot undo a commit or a deletion. Confined to the events of one offsets partition.
 */
final class OffsetTopicIdMigration {
  static final String TIMER_KEY = "store-topic-ids";

  /** Lets a move end, and the deletion of the offsets that the load has found stale run first. */
  private static final int START_DELAY_MS = 5000;

  private static final int INTERVAL_MS = 500;
  private static final int MAX_BATCH_BYTES = 16 << 10;
  private static final int MAX_SCANNED_KEY_COUNT = 4096;

  private final OffsetMetadataManager offsets;
  private final CoordinatorTimer<CoordinatorRecord> timer;
  private final BooleanSupplier hasSpareCapacity;

  /** Returns a topic's id in the broker's view, or zero. */
  private final Function<String, Uuid> topicIdLookup;

  /** The id of each affected topic at the load, or zero if it did not exist. */
  private final Map<String, Uuid> topicIdsByName = new HashMap<>();

  /** The groups that may have an offset without a topic id. A failed write reverts a removal. */
  private final TimelineHashSet<String> groupIds;

  /** The rest of the current pass over {@link #groupIds}. */
  private final ArrayDeque<String> queuedGroupIds = new ArrayDeque<>();

  OffsetTopicIdMigration(
      SnapshotRegistry snapshots,
      OffsetMetadataManager offsets,
      CoordinatorTimer<CoordinatorRecord> timer,
      BooleanSupplier hasSpareCapacity,
      Function<String, Uuid> topicIdLookup) {
    this.offsets = offsets;
    this.timer = timer;
    this.hasSpareCapacity = hasSpareCapacity;
    this.topicIdLookup = topicIdLookup;
    groupIds = new TimelineHashSet<>(snapshots, 0);
  }

  void replayOffset(OffsetCommitKey key, @Nullable OffsetCommitValue value) {
    if (value != null && value.topicId().equals(Uuid.ZERO_UUID)) {
      groupIds.add(key.group());
      topicIdsByName.putIfAbsent(key.topic(), Uuid.ZERO_UUID);
    }
  }

  /** {@code image} can lag the view, which has every topic that existed before the load. */
  void startMigration(CoordinatorMetadataImage image) {
    topicIdsByName.replaceAll(
        (name, _) ->
            image
                .topicMetadata(name)
                .map(TopicMetadata::id)
                .orElseGet(() -> topicIdLookup.apply(name)));
    scheduleBatch(START_DELAY_MS);
  }

  private void scheduleBatch(int delayMs) {
    if (!groupIds.isEmpty()) {
      timer.schedule(TIMER_KEY, delayMs, TimeUnit.MILLISECONDS, true, this::createBatch);
    }
  }

  private CoordinatorResult<Void, CoordinatorRecord> createBatch() {
    scheduleBatch(INTERVAL_MS);
    return new CoordinatorResult<>(
        hasSpareCapacity.getAsBoolean() ? createRecords() : List.of(), /* isAtomic= */ false);
  }

  private List<CoordinatorRecord> createRecords() {
    if (queuedGroupIds.isEmpty()) {
      queuedGroupIds.addAll(groupIds);
    }
    List<CoordinatorRecord> records = new ArrayList<>();
    long sizeBytes = 0;
    int scannedKeyCount = 0;
    while (!queuedGroupIds.isEmpty() && scannedKeyCount < MAX_SCANNED_KEY_COUNT) {
      String groupId = queuedGroupIds.getFirst();
      // This call changes no state. Its tombstones list the group's keys.
      List<CoordinatorRecord> tombstones = new ArrayList<>();
      scannedKeyCount += 1 + offsets.deleteAllOffsets(groupId, tombstones);
      boolean migrated = true;
      for (CoordinatorRecord tombstone : tombstones) {
        var key = (OffsetCommitKey) tombstone.key();
        OffsetAndMetadata offset = offsets.offset(groupId, key.topic(), key.partition());
        if (offset == null || !offset.topicId.equals(Uuid.ZERO_UUID)) {
          continue;
        }
        migrated = false;
        // A later record would supersede the pending offset, so the key waits for another pass.
        if (offsets.hasPendingTransactionalOffsets(groupId, key.topic(), key.partition())) {
          continue;
        }
        Uuid topicId = requireNonNull(topicIdsByName.get(key.topic()));
        records.add(
            topicId.equals(Uuid.ZERO_UUID) ? tombstone : createRecord(key, offset, topicId));
        sizeBytes +=
            SizeEstimates.estimateOffsets(
                    1, (long) groupId.length() + key.topic().length(), offset.metadata.length())
                .storedBytes();
        if (sizeBytes >= MAX_BATCH_BYTES) {
          return records;
        }
      }
      queuedGroupIds.removeFirst();
      if (migrated) {
        groupIds.remove(groupId);
      }
    }
    return records;
  }

  private static CoordinatorRecord createRecord(
      OffsetCommitKey key, OffsetAndMetadata offset, Uuid topicId) {
    return GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
        key.group(),
        key.topic(),
        key.partition(),
        new OffsetAndMetadata(
            offset.committedOffset,
            offset.leaderEpoch,
            offset.metadata,
            offset.commitTimestampMs,
            offset.expireTimestampMs,
            topicId));
  }
}
