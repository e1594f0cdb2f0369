package io.tidelog.metadata.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the controller keeps of one partition's data in objects.
 *
 * @param root the older extents, or null if there are none
 * @param recentExtents in {@link IndexCodec}'s encoding; all follow those of the root
 * @param dirtyTimeMs the cluster time at which the oldest record that key compaction has not seen
 *     was appended, or 0
 */
public record PartitionHistory(
    long partitionId, @Nullable IndexRoot root, byte[] recentExtents, long dirtyTimeMs) {
  public List<Extent> decodeRecentExtents() {
    return IndexCodec.decodeExtents(recentExtents);
  }

  public long computeDataSizeBytes() {
    return (root == null ? 0 : root.dataSizeBytes())
        + IndexEntries.sumDataSizeBytes(decodeRecentExtents());
  }

  /** Returns the first extent that the index refers to, or null. */
  public IndexRoot.@Nullable FirstExtent findFirstExtent() {
    if (root != null) {
      return root.firstExtent();
    }
    return recentExtents.length == 0
        ? null
        : IndexRoot.FirstExtent.of(decodeRecentExtents().getFirst());
  }

  public PartitionHistory withDirtyTime(long timeMs) {
    return new PartitionHistory(partitionId, root, recentExtents, timeMs);
  }

  public PartitionHistory withRecentExtents(List<Extent> extents) {
    return new PartitionHistory(partitionId, root, IndexCodec.encodeEntries(extents), dirtyTimeMs);
  }
}
