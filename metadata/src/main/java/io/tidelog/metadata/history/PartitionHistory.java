package io.tidelog.metadata.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the controller keeps of one partition's data in objects.
 *
 * @param root the older extents, or null if there are none
 * @param recentExtents in {@link IndexCodec}'s encoding; all follow those of the root
 */
public record PartitionHistory(long partitionId, @Nullable IndexRoot root, byte[] recentExtents) {
  public List<Extent> decodeRecentExtents() {
    return IndexCodec.decodeExtents(recentExtents);
  }

  public long computeDataSizeBytes() {
    return (root == null ? 0 : root.dataSizeBytes())
        + IndexEntries.sumDataSizeBytes(decodeRecentExtents());
  }

  PartitionHistory withRecentExtents(List<Extent> extents) {
    return new PartitionHistory(partitionId, root, IndexCodec.encodeEntries(extents));
  }
}
