package io.tidelog.metadata.history.state;

import io.tidelog.metadata.collections.CopyOnWrite;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistorySnapshot.ObjectTable;
import io.tidelog.metadata.history.HistorySnapshot.UnlinkedObject;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.SmallExtentObject;
import io.tidelog.metadata.history.UsageEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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
  private final List<CopyOnWrite<TreeMap<ObjectId, UsageEntry>>> usageChangesByShard =
      new ArrayList<>();
  private final CopyOnWrite<Map<ObjectId, SmallExtentObject>> smallExtentObjects;
  private final CopyOnWrite<Map<ObjectId, UnlinkedObject>> unlinkedObjects;
  private final Map<Long, Long> commitBoundaries;

  ObjectRegistry(ObjectTable table, int shardCount) {
    smallExtentObjects = new CopyOnWrite<>(new LinkedHashMap<>(), LinkedHashMap::new);
    unlinkedObjects = new CopyOnWrite<>(new LinkedHashMap<>(), LinkedHashMap::new);
    addShards(shardCount);
    table.usageChanges().forEach(this::addUsageChange);
    table.smallExtentObjects().forEach(this::stageObject);
    table
        .unlinkedObjects()
        .forEach(dead -> unlinkedObjects.getForWrite().put(dead.objectId(), dead));
    commitBoundaries = new TreeMap<>(table.commitBoundaries());
  }

  /** Creates a copy that the later changes of {@code source} do not affect. */
  ObjectRegistry(ObjectRegistry source) {
    source.usageChangesByShard.forEach(
        changes -> usageChangesByShard.add(changes.createSnapshot()));
    smallExtentObjects = source.smallExtentObjects.createSnapshot();
    unlinkedObjects = source.unlinkedObjects.createSnapshot();
    commitBoundaries = new TreeMap<>(source.commitBoundaries);
  }

  /** Raises the shard count, which requires that no usage change is pending. */
  void addShards(int shardCount) {
    while (usageChangesByShard.size() < shardCount) {
      usageChangesByShard.add(new CopyOnWrite<>(new TreeMap<>(), TreeMap::new));
    }
  }

  ObjectTable createSnapshot() {
    return new ObjectTable(
        usageChangesByShard.stream()
            .flatMap(changes -> changes.getForRead().values().stream())
            .toList(),
        List.copyOf(smallExtentObjects.getForRead().values()),
        List.copyOf(unlinkedObjects.getForRead().values()),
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
    smallExtentObjects.getForWrite().put(object.getObjectId(), object);
  }

  /** Moves an object to its usage table, if it is staged. */
  void unstageObject(ObjectId objectId) {
    SmallExtentObject staged = smallExtentObjects.getForWrite().remove(objectId);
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
    return smallExtentObjects.getForRead().containsKey(objectId);
  }

  /** Returns the staged objects, oldest first. */
  Collection<SmallExtentObject> getSmallExtentObjects() {
    return smallExtentObjects.getForRead().values();
  }

  void applyChange(UsageEntry change, long timeMs) {
    SmallExtentObject staged = smallExtentObjects.getForRead().get(change.objectId());
    if (staged == null) {
      addUsageChange(change);
      return;
    }
    UsageEntry usage = staged.usage().addChange(change);
    if (usage.liveBytes() == 0) {
      smallExtentObjects.getForWrite().remove(change.objectId());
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
    return usageChangesByShard.get(shard).getForRead().values();
  }

  void unlinkObject(ObjectId objectId, long timeMs) {
    unlinkedObjects.getForWrite().putIfAbsent(objectId, new UnlinkedObject(objectId, timeMs));
  }

  void removeDeletedObject(ObjectId objectId) {
    unlinkedObjects.getForWrite().remove(objectId);
  }

  Collection<UnlinkedObject> getUnlinkedObjects() {
    return unlinkedObjects.getForRead().values();
  }

  /** Returns an immutable set. */
  Set<ObjectId> getUnlinkedObjectIds() {
    return Collections.unmodifiableSet(unlinkedObjects.createSnapshot().getForRead().keySet());
  }

  private void addUsageChange(UsageEntry change) {
    usageChangesByShard
        .get(change.objectId().getShard(usageChangesByShard.size()))
        .getForWrite()
        .merge(
            change.objectId(),
            change,
            (pending, added) -> {
              UsageEntry sum = pending.addChange(added);
              return sum.isZero() ? null : sum;
            });
  }
}
