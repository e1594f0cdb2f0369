package io.tidelog.metadata.model;

import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A partition id as the key of a JDK hash table. As Longs, the ids of 300 topics with 1,000
 * partitions each would share about 5,000 buckets.
 */
public record PartitionKey(long partitionId) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionKey key && partitionId == key.partitionId;
  }

  @Override
  public int hashCode() {
    // The partitions of a topic get adjacent buckets, so that a pass in id order has few cache
    // misses.
    return Hashing.hash(PartitionIds.getTopicNumber(partitionId))
        + PartitionIds.getPartitionIndex(partitionId);
  }
}
