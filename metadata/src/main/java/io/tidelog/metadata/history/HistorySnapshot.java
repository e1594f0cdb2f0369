package io.tidelog.metadata.history;

import io.tidelog.common.codec.Stored;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** An immutable copy of the history's state. The size of {@code shards} is the shard count. */
@Stored("snapshot-history")
public record HistorySnapshot(
    List<ShardHeader> shards,
    List<PartitionHistory> partitions,
    ObjectTable objects,
    List<JobRecord> jobs) {
  public static final HistorySnapshot EMPTY =
      new HistorySnapshot(
          Collections.nCopies(Shards.MIN_COUNT, ShardHeader.EMPTY),
          List.of(),
          new ObjectTable(List.of(), List.of(), List.of(), Map.of()),
          List.of());

  /**
   * What the controller knows of objects.
   *
   * @param usageChanges not yet merged into the usage tables
   * @param commitBoundaries by writer epoch, the lowest sequence that can still be committed
   */
  public record ObjectTable(
      List<UsageEntry> usageChanges,
      List<SmallExtentObject> smallExtentObjects,
      List<UnlinkedObject> unlinkedObjects,
      Map<Long, Long> commitBoundaries) {}

  /** An object that nothing refers to, and that stays for a while for running reads. */
  public record UnlinkedObject(ObjectId objectId, long unlinkTimeMs) {}
}
