package io.tidelog.metadata.history;

import io.tidelog.metadata.history.HistorySnapshot.DeadObject;
import io.tidelog.metadata.history.HistorySnapshot.ObjectTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Counts the live bytes of objects. A staged object is counted here. For any other, this holds only
 * the changes that its shard's next index job merges into the ledger in the store.
 */
final class ObjectRegistry {
  private final List<TreeMap<ObjectId, LedgerEntry>> ledgerChangesByShard = new ArrayList<>();
  private final Map<ObjectId, StagedObject> stagedObjects = new LinkedHashMap<>();
  private final Map<ObjectId, DeadObject> deadObjects = new LinkedHashMap<>();
  private final Map<Long, Long> commitBoundaries;

  ObjectRegistry(ObjectTable table) {
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      ledgerChangesByShard.add(new TreeMap<>());
    }
    table.ledgerChanges().forEach(this::addLedgerChange);
    table.stagedObjects().forEach(this::stageObject);
    table.deadObjects().forEach(dead -> deadObjects.put(dead.objectId(), dead));
    commitBoundaries = new TreeMap<>(table.commitBoundaries());
  }

  ObjectTable createSnapshot() {
    return new ObjectTable(
        ledgerChangesByShard.stream().flatMap(changes -> changes.values().stream()).toList(),
        List.copyOf(stagedObjects.values()),
        List.copyOf(deadObjects.values()),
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

  void stageObject(StagedObject object) {
    stagedObjects.put(object.getObjectId(), object);
  }

  /** Moves an object to its ledger, if it is staged. */
  void unstageObject(ObjectId objectId) {
    StagedObject staged = stagedObjects.remove(objectId);
    if (staged != null) {
      addLedgerChange(staged.usage());
    }
  }

  boolean isStaged(ObjectId objectId) {
    return stagedObjects.containsKey(objectId);
  }

  /** Returns the staged objects, oldest first. */
  Collection<StagedObject> getStagedObjects() {
    return stagedObjects.values();
  }

  void applyChange(LedgerEntry change, long timeMs) {
    StagedObject staged = stagedObjects.get(change.objectId());
    if (staged == null) {
      addLedgerChange(change);
      return;
    }
    LedgerEntry usage = staged.usage().addChange(change);
    if (usage.liveBytes() == 0) {
      stagedObjects.remove(change.objectId());
      unlinkObject(change.objectId(), timeMs);
    } else {
      stageObject(
          new StagedObject(
              usage,
              staged.brokerId(),
              staged.createdTimeMs(),
              staged.compacted(),
              staged.partitionIds()));
    }
  }

  Collection<LedgerEntry> getLedgerChanges(int shard) {
    return ledgerChangesByShard.get(shard).values();
  }

  void unlinkObject(ObjectId objectId, long timeMs) {
    deadObjects.putIfAbsent(objectId, new DeadObject(objectId, timeMs));
  }

  void forgetObject(ObjectId objectId) {
    deadObjects.remove(objectId);
  }

  Collection<DeadObject> getDeadObjects() {
    return deadObjects.values();
  }

  private void addLedgerChange(LedgerEntry change) {
    ledgerChangesByShard
        .get(change.objectId().getShard())
        .merge(
            change.objectId(),
            change,
            (pending, added) -> {
              LedgerEntry sum = pending.addChange(added);
              return sum.sizeBytes() == 0 && sum.liveBytes() == 0 ? null : sum;
            });
  }
}
