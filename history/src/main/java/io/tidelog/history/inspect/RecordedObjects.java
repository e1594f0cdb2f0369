package io.tidelog.history.inspect;

import io.tidelog.common.Completions;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.ShardHeader;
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
 * The objects that one snapshot of the controller's state and its ledgers record.
 *
 * @param usageById every object but the root objects
 * @param ledgerFailures the ledgers that were missing or corrupt, by their root object
 */
record RecordedObjects(
    HistorySnapshot snapshot,
    Map<ObjectId, LedgerEntry> usageById,
    Set<ObjectId> rootObjectIds,
    Map<ObjectId, Throwable> ledgerFailures) {

  static CompletableFuture<RecordedObjects> loadObjects(
      ControllerClient controller, BlockReader reader) {
    return controller
        .runQuery(new HistoryQuery.DescribeHistory())
        .thenCompose(snapshot -> readLedgers(snapshot, reader));
  }

  /** Returns whether the object is part of the log, or may be because its ledger is unreadable. */
  boolean mayBeLive(ObjectId objectId) {
    LedgerEntry usage = usageById.get(objectId);
    return rootObjectIds.contains(objectId)
        || (usage != null && usage.liveBytes() != 0)
        || !hasLedger(objectId);
  }

  /** Returns whether the ledger that would list {@code objectId} was readable. */
  boolean hasLedger(ObjectId objectId) {
    BlockLocation ledger = snapshot.shards().get(objectId.getShard()).ledger();
    return ledger == null || !ledgerFailures.containsKey(ledger.objectId());
  }

  private static CompletableFuture<RecordedObjects> readLedgers(
      HistorySnapshot snapshot, BlockReader reader) {
    List<BlockLocation> ledgers =
        snapshot.shards().stream().map(ShardHeader::ledger).filter(Objects::nonNull).toList();
    var objects =
        new RecordedObjects(
            snapshot,
            new ConcurrentHashMap<>(),
            ledgers.stream().map(BlockLocation::objectId).collect(Collectors.toSet()),
            new ConcurrentHashMap<>());
    snapshot.objects().ledgerChanges().forEach(objects::addUsage);
    snapshot.objects().stagedObjects().forEach(staged -> objects.addUsage(staged.usage()));
    return Completions.awaitAll(
            ledgers.stream()
                .map(
                    location ->
                        ReadFailures.handleDamage(
                            reader
                                .readLedger(location)
                                .thenAccept(ledger -> ledger.forEach(objects::addUsage)),
                            failure -> objects.ledgerFailures.put(location.objectId(), failure)))
                .toList())
        .thenApply(_ -> objects);
  }

  private void addUsage(LedgerEntry entry) {
    usageById.merge(entry.objectId(), entry, LedgerEntry::addChange);
  }
}
