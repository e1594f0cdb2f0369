package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistorySnapshot.ObjectTable;
import io.tidelog.metadata.history.HistorySnapshot.UnlinkedObject;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.SmallExtentObject;
import io.tidelog.metadata.history.UsageEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Counts the live bytes of objects. A staged object is counted here. For any other, this holds only
 * the changes that its shard's next index job merges into the usage table in the store.
 */
final class ObjectRegistry {
  private final List<TreeMap<ObjectId, UsageEntry>> usageChangesByShard = new ArrayList<>();
  private final Map<ObjectId, SmallExtentObject> smallExtentObjects = new LinkedHashMap<>();
  private final Map<ObjectId, UnlinkedObject> unlinkedObjects = new LinkedHashMap<>();
  private final Map<Long, Long> commitBoundaries;

  ObjectRegistry(ObjectTable table, int shardCount) {
    addShards(shardCount);
    table.usageChanges().forEach(this::addUsageChange);
    table.smallExtentObjects().forEach(this::stageObject);
    table.unlinkedObjects().forEach(dead -> unlinkedObjects.put(dead.objectId(), dead));
    commitBoundaries = new TreeMap<>(table.commitBoundaries());
  }

  /** Raises the shard count, which requires that no usage change is pending. */
  void addShards(int shardCount) {
    while (usageChangesByShard.size() < shardCount) {
      usageChangesByShard.add(new TreeMap<>());
    }
  }

  ObjectTable createSnapshot() {
    return new ObjectTable(
        usageChangesByShard.stream().flatMap(changes -> changes.values().stream()).toList(),
        List.copyOf(smallExtentObjects.values()),
        List.copyOf(unlinkedObjects.values()),
        new TreeMap<>(commitBoundaries));
  }

  /** Raises the writer's commit boundary past {@code lastObjectId}. Returns false if it was. */
  boolean advanceCommitBoundary(ObjectId lastObjectId, Set<Long> writerEpochs) {
    if (lastObjectId.sequence() < getCommitBoundary(lastObjectId.writerEpoch())) {
      return false;
    }
    commitBoundaries.keySet().retainAll(writerEpochs);
    commitBoundaries.put(lastObjectId.writerEpoch(), lastObjectId.sequence() + 1);
    return true;
  }

  long getCommitBoundary(long writerEpoch) {
    return commitBoundaries.getOrDefault(writerEpoch, 0L);
  }

  void stageObject(SmallExtentObject object) {
    smallExtentObjects.put(object.getObjectId(), object);
  }

  /** Moves an object to its usage table, if it is staged. */
  void unstageObject(ObjectId objectId) {
    SmallExtentObject staged = smallExtentObjects.remove(objectId);
    if (staged != null) {
      addUsageChange(staged.usage());
    }
  }

  /** Returns the distinct staged objects that hold {@code extents}. */
  List<ObjectId> listStagedIds(List<Extent> extents) {
    return extents.stream()
        .map(extent -> extent.location().objectId())
        .filter(this::isStaged)
        .distinct()
        .toList();
  }

  boolean isStaged(ObjectId objectId) {
    return smallExtentObjects.containsKey(objectId);
  }

  /** Returns the staged objects, oldest first. */
  Collection<SmallExtentObject> getSmallExtentObjects() {
    return smallExtentObjects.values();
  }

  void applyChange(UsageEntry change, long timeMs) {
    SmallExtentObject staged = smallExtentObjects.get(change.objectId());
    if (staged == null) {
      addUsageChange(change);
      return;
    }
    UsageEntry usage = staged.usage().addChange(change);
    if (usage.liveBytes() == 0) {
      smallExtentObjects.remove(change.objectId());
      unlinkObject(change.objectId(), timeMs);
    } else {
      stageObject(
          new SmallExtentObject(
              usage,
              staged.brokerId(),
              staged.createdTimeMs(),
              staged.merged(),
              staged.partitionIds()));
    }
  }

  Collection<UsageEntry> getUsageChanges(int shard) {
    return usageChangesByShard.get(shard).values();
  }

  void unlinkObject(ObjectId objectId, long timeMs) {
    unlinkedObjects.putIfAbsent(objectId, new UnlinkedObject(objectId, timeMs));
  }

  void removeDeletedObject(ObjectId objectId) {
    unlinkedObjects.remove(objectId);
  }

  Collection<UnlinkedObject> getUnlinkedObjects() {
    return unlinkedObjects.values();
  }

  private void addUsageChange(UsageEntry change) {
    usageChangesByShard
        .get(change.objectId().getShard(usageChangesByShard.size()))
        .merge(
            change.objectId(),
            change,
            (pending, added) -> {
              UsageEntry sum = pending.addChange(added);
              return sum.isZero() ? null : sum;
            });
  }
}
