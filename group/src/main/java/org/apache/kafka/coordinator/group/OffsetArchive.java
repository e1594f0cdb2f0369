package org.apache.kafka.coordinator.group;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.apache.kafka.timeline.TimelineHashSet;

/**
 * Moves offsets to their {@link OffsetNames} when topics are deleted and restored. Each pass
 * derives its records from the current offsets, so it can be repeated, and it copies an offset
 * before it deletes it. Confined to the events of one offsets partition.
 */
final class OffsetArchive {
  private final OffsetMetadataManager offsets;
  private final OffsetNames names;

  /** Includes the name and the id of every offset. A failed write reverts a removal. */
  private final TimelineHashSet<DeletedTopic> storedTopics;

  /** The archive names that have had an offset since the load. */
  private final Set<String> archiveNames = new HashSet<>();

  OffsetArchive(SnapshotRegistry snapshots, OffsetMetadataManager offsets, OffsetNames names) {
    this.offsets = offsets;
    this.names = names;
    storedTopics = new TimelineHashSet<>(snapshots, 0);
  }

  void replayOffset(String name, Uuid topicId) {
    if (storedTopics.add(new DeletedTopic(topicId, name)) && OffsetNames.isArchiveName(name)) {
      archiveNames.add(name);
    }
  }

  /**
   * Returns the records that move or delete the offsets of {@code deletedTopics} and all others
   * that have a wrong name.
   *
   * @param listTombstones returns a tombstone for each of a topic's offsets
   * @param mayDelete false keeps a key, which a later pass then finds again
   */
  List<CoordinatorRecord> reconcileOffsets(
      List<DeletedTopic> deletedTopics,
      Function<DeletedTopic, List<CoordinatorRecord>> listTombstones,
      Predicate<OffsetCommitKey> mayDelete) {
    List<CoordinatorRecord> records = new ArrayList<>();
    for (DeletedTopic topic : listCandidates(deletedTopics)) {
      String newName = names.findName(topic.name(), topic.id());
      if (topic.name().equals(newName)) {
        continue;
      }
      boolean complete = true;
      for (CoordinatorRecord tombstone : listTombstones.apply(topic)) {
        var key = (OffsetCommitKey) tombstone.key();
        if (newName != null) {
          copyOffset(key, topic.id(), newName, records);
        }
        if (mayDelete.test(key)) {
          records.add(tombstone);
        } else {
          complete = false;
        }
      }
      if (complete) {
        storedTopics.remove(topic);
      }
    }
    return records;
  }

  /** The archived ones come last, since another topic may first have to leave their name. */
  private List<DeletedTopic> listCandidates(List<DeletedTopic> deletedTopics) {
    Set<Uuid> deletedIds = deletedTopics.stream().map(DeletedTopic::id).collect(Collectors.toSet());
    return Stream.concat(
            deletedTopics.stream(),
            storedTopics.stream()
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

  private void copyOffset(
      OffsetCommitKey key, Uuid topicId, String newName, List<CoordinatorRecord> records) {
    OffsetAndMetadata source = offsets.offset(key.group(), key.topic(), key.partition());
    OffsetAndMetadata target = offsets.offset(key.group(), newName, key.partition());
    boolean committedAfterRestoration =
        target != null && target.topicId.equals(topicId) && !OffsetNames.isArchiveName(newName);
    if (source != null && source.topicId.equals(topicId) && !committedAfterRestoration) {
      records.add(
          GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
              key.group(), newName, key.partition(), source));
    }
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
