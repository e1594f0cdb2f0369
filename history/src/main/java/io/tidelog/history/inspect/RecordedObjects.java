package io.tidelog.history.inspect;

import io.tidelog.common.Completions;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The objects that one snapshot of the controller's state and its usage tables record.
 *
 * @param usageById every object but the root objects
 * @param usageTableFailures the usage tables that were missing or corrupt, by their root object
 */
record RecordedObjects(
    HistorySnapshot snapshot,
    Map<ObjectId, UsageEntry> usageById,
    Set<ObjectId> rootObjectIds,
    Map<ObjectId, Throwable> usageTableFailures) {

  static CompletableFuture<RecordedObjects> loadObjects(
      ControllerClient controller, BlockReader reader) {
    return controller
        .runQuery(new HistoryQuery.DescribeHistory())
        .thenCompose(snapshot -> readUsageTables(snapshot, reader));
  }

  /**
   * Returns whether the object is part of the log, or may be because its usage table is unreadable.
   */
  boolean mayBeLive(ObjectId objectId) {
    UsageEntry usage = usageById.get(objectId);
    return rootObjectIds.contains(objectId)
        || (usage != null && usage.liveBytes() != 0)
        || !hasUsageTable(objectId);
  }

  /** Returns whether the usage table that would list {@code objectId} was readable. */
  boolean hasUsageTable(ObjectId objectId) {
    BlockLocation usageTable =
        snapshot.shards().get(objectId.getShard(snapshot.shards().size())).usageTable();
    return usageTable == null || !usageTableFailures.containsKey(usageTable.objectId());
  }

  private static CompletableFuture<RecordedObjects> readUsageTables(
      HistorySnapshot snapshot, BlockReader reader) {
    List<BlockLocation> usageTables =
        snapshot.shards().stream().map(ShardHeader::usageTable).filter(Objects::nonNull).toList();
    var objects =
        new RecordedObjects(
            snapshot,
            new ConcurrentHashMap<>(),
            usageTables.stream().map(BlockLocation::objectId).collect(Collectors.toSet()),
            new ConcurrentHashMap<>());
    snapshot.objects().usageChanges().forEach(objects::addUsage);
    snapshot.objects().smallExtentObjects().forEach(staged -> objects.addUsage(staged.usage()));
    return Completions.awaitAll(
            usageTables.stream()
                .map(
                    location ->
                        ReadFailures.handleDamage(
                            reader
                                .readUsageTable(location)
                                .thenAccept(
                                    usageTable ->
                                        usageTable.forEach(row -> objects.addUsage(row.usage()))),
                            failure ->
                                objects.usageTableFailures.put(location.objectId(), failure)))
                .toList())
        .thenApply(_ -> objects);
  }

  private void addUsage(UsageEntry entry) {
    usageById.merge(entry.objectId(), entry, UsageEntry::addChange);
  }

  long getLiveBytes(ObjectId objectId) {
    UsageEntry usage = usageById.get(objectId);
    return usage == null ? 0 : usage.liveBytes();
  }
}
