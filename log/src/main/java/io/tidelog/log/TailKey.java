package io.tidelog.log;

import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** Names one leader epoch of one partition. */
public record TailKey(long partitionId, int leaderEpoch) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TailKey key
        && partitionId == key.partitionId
        && leaderEpoch == key.leaderEpoch;
  }

  /** Long.hashCode would give all partitions with equal topicNumber ^ partitionIndex one code. */
  @Override
  public int hashCode() {
    return Hashing.hash(partitionId) + leaderEpoch;
  }
}
