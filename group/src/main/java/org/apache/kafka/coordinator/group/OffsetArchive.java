package org.apache.kafka.coordinator.group;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.apache.kafka.timeline.TimelineHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves offsets to their {@link OffsetNames} when topics are deleted and restored. Each pass
 * derives its records from the current offsets, so it can be repeated, and it copies an offset
 * before it deletes it. Confined to the events of one offsets partition.
 *
 * <p>A key holds one offset, and its last record wins, also over a pending offset. So a client may
 * not change a key that an offset has yet to leave or enter, and a move waits for the pending
 * offsets of both its keys.
 */
final class OffsetArchive {
  static final String TIMER_KEY = "move-archived-offsets";
  private static final long PASS_INTERVAL_MS = 500;

  private final OffsetMetadataManager offsets;
  private final OffsetNames names;
  private final CoordinatorTimer<CoordinatorRecord> timer;
  private final Function<DeletedTopic, List<CoordinatorRecord>> listTombstones;
  private final Predicate<OffsetCommitKey> mayDelete;

  /** Includes the name and the id of every offset. A failed write reverts a removal. */
  private final TimelineHashMap<String, Set<Uuid>> topicIdsByName;

  /** The archive names that have had an offset since the load. */
  private final Set<String> archiveNames = new HashSet<>();

  /**
   * @param listTombstones returns a tombstone for each of a topic's offsets, also the pending ones
   * @param mayDelete false keeps a key, which a later pass then finds again
   */
  OffsetArchive(
      SnapshotRegistry snapshots,
      OffsetMetadataManager offsets,
      OffsetNames names,
      CoordinatorTimer<CoordinatorRecord> timer,
      Function<DeletedTopic, List<CoordinatorRecord>> listTombstones,
      Predicate<OffsetCommitKey> mayDelete) {
    this.offsets = offsets;
    this.names = names;
    this.timer = timer;
    this.listTombstones = listTombstones;
    this.mayDelete = mayDelete;
    topicIdsByName = new TimelineHashMap<>(snapshots, 0);
  }

  void replayOffset(String name, Uuid topicId) {
    if (!getTopicIds(name).contains(topicId)) {
      Set<Uuid> topicIds = new TreeSet<>(getTopicIds(name));
      topicIds.add(topicId);
      topicIdsByName.put(name, topicIds);
      if (OffsetNames.isArchiveName(name)) {
        archiveNames.add(name);
      }
    }
  }

  private void removeTopic(DeletedTopic topic) {
    Set<Uuid> topicIds = new TreeSet<>(getTopicIds(topic.name()));
    topicIds.remove(topic.id());
    if (topicIds.isEmpty()) {
      topicIdsByName.remove(topic.name());
    } else {
      topicIdsByName.put(topic.name(), topicIds);
    }
  }

  private Set<Uuid> getTopicIds(String name) {
    return requireNonNullElse(topicIdsByName.get(name), Set.of());
  }

  /**
   * Schedules a pass and throws a retriable error if a change of the group's offsets in {@code
   * partitions} would conflict with a move.
   */
  void requireNoMove(String groupId, String name, Uuid topicId, Stream<Integer> partitions) {
    Set<ApiMessage> leavingKeys = new HashSet<>();
    for (Uuid storedId : getTopicIds(name)) {
      if (!storedId.equals(topicId) && needsMove(name, storedId)) {
        listTombstones
            .apply(new DeletedTopic(storedId, name))
            .forEach(tombstone -> leavingKeys.add(tombstone.key()));
      }
    }
    String archiveName = findUsedArchiveName(topicId);
    Predicate<Integer> hasMove =
        partition -> {
          var key = new OffsetCommitKey().setGroup(groupId).setTopic(name).setPartition(partition);
          return leavingKeys.contains(key)
              || (archiveName != null
                  && offsets.hasCommittedOffset(groupId, archiveName, partition));
        };
    if (needsMove(name, topicId)
        || ((archiveName != null || !leavingKeys.isEmpty()) && partitions.anyMatch(hasMove))) {
      schedulePass(0);
      throw new CoordinatorLoadInProgressException(
          "The offsets of groupId=%s for topic=%s are being moved after a deletion or a restoration"
              .formatted(groupId, name));
    }
  }

  private boolean needsMove(String name, Uuid topicId) {
    String newName = names.findName(name, topicId);
    return newName != null && !newName.equals(name);
  }

  /** Returns the archive name of a restored topic if it may still have offsets, or else null. */
  private @Nullable String findUsedArchiveName(Uuid topicId) {
    String archiveName = archiveNames.isEmpty() ? null : names.findArchiveName(topicId);
    return archiveName != null && topicIdsByName.containsKey(archiveName) ? archiveName : null;
  }

  private void schedulePass(long delayMs) {
    timer.schedule(
        TIMER_KEY,
        delayMs,
        TimeUnit.MILLISECONDS,
        true,
        () -> new CoordinatorResult<>(reconcileOffsets(List.of()), /* isAtomic= */ false));
  }

  /**
   * Returns the records that move or delete the offsets of {@code deletedTopics} and all others
   * that have a wrong name. Schedules another pass if a move has to wait.
   */
  List<CoordinatorRecord> reconcileOffsets(List<DeletedTopic> deletedTopics) {
    List<CoordinatorRecord> records = new ArrayList<>();
    for (DeletedTopic topic : listCandidates(deletedTopics)) {
      String newName = names.findName(topic.name(), topic.id());
      if (topic.name().equals(newName)) {
        continue;
      }
      boolean complete = true;
      for (CoordinatorRecord tombstone : listTombstones.apply(topic)) {
        var key = (OffsetCommitKey) tombstone.key();
        if (mayDelete.test(key)
            && (newName == null || copyOffset(key, topic.id(), newName, records))) {
          records.add(tombstone);
        } else {
          complete = false;
        }
      }
      if (complete) {
        removeTopic(topic);
      } else if (newName != null) {
        schedulePass(PASS_INTERVAL_MS);
      }
    }
    return records;
  }

  /** The archived ones come last, since another topic may first have to leave their name. */
  private List<DeletedTopic> listCandidates(List<DeletedTopic> deletedTopics) {
    Set<Uuid> deletedIds = deletedTopics.stream().map(DeletedTopic::id).collect(Collectors.toSet());
    return Stream.concat(
            deletedTopics.stream(),
            topicIdsByName.keySet().stream()
                .flatMap(name -> getTopicIds(name).stream().map(id -> new DeletedTopic(id, name)))
                .filter(
                    topic ->
                        deletedIds.contains(topic.id())
                            || OffsetNames.isArchiveName(topic.name())
                            || names.findName(topic.name(), topic.id()) != null))
        .distinct()
        .sorted(
            Comparator.comparing((DeletedTopic topic) -> OffsetNames.isArchiveName(topic.name()))
                .thenComparing(DeletedTopic::name))
        .toList();
  }

  /** Returns false if the copy has to wait, because it would supersede a pending offset. */
  private boolean copyOffset(
      OffsetCommitKey key, Uuid topicId, String newName, List<CoordinatorRecord> records) {
    OffsetAndMetadata source = offsets.offset(key.group(), key.topic(), key.partition());
    OffsetAndMetadata target = offsets.offset(key.group(), newName, key.partition());
    boolean alreadyMovedBack =
        target != null && target.topicId.equals(topicId) && !OffsetNames.isArchiveName(newName);
    if (source == null || !source.topicId.equals(topicId) || alreadyMovedBack) {
      return true;
    }
    if (offsets.hasPendingTransactionalOffsets(key.group(), newName, key.partition())) {
      return false;
    }
    records.add(
        GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
            key.group(), newName, key.partition(), source));
    return true;
  }

  /**
   * Calls {@code fetch}, and adds the offsets of restored topics that no pass has moved back yet.
   */
  OffsetFetchResponseGroup fetchOffsets(
      OffsetFetchRequestGroup request,
      Function<OffsetFetchRequestGroup, OffsetFetchResponseGroup> fetch) {
    OffsetFetchResponseGroup response = fetch.apply(request);
    for (int position = 0;
        !archiveNames.isEmpty() && position < response.topics().size();
        position++) {
      var topic = request.topics().get(position);
      String archiveName = names.findArchiveName(topic.topicId());
      if (archiveName != null && archiveNames.contains(archiveName)) {
        var archiveRequest =
            new OffsetFetchRequestGroup()
                .setGroupId(request.groupId())
                .setMemberId(request.memberId())
                .setMemberEpoch(request.memberEpoch())
                .setTopics(
                    List.of(topic.duplicate().setName(archiveName).setTopicId(Uuid.ZERO_UUID)));
        List<OffsetFetchResponsePartitions> archived =
            fetch.apply(archiveRequest).topics().getFirst().partitions();
        List<OffsetFetchResponsePartitions> current = response.topics().get(position).partitions();
        for (int index = 0; index < current.size(); index++) {
          if (current.get(index).committedOffset() == OffsetFetchResponse.INVALID_OFFSET
              && current.get(index).errorCode() == 0) {
            current.set(index, archived.get(index));
          }
        }
      }
    }
    return response;
  }
}
