package io.tidelog.broker.produce;

import io.tidelog.broker.network.RequestOrigin;
import org.agrona.collections.LongHashSet;

/**
 * The partitions for which one tunnel has had NOT_LEADER_OR_FOLLOWER. The home repeats such a
 * batch, so those that it has pipelined behind it must be refused too, even if the partition has
 * become writable. Confined to the log's thread.
 */
public final class RefusedPartitions {
  private final LongHashSet partitionIds = new LongHashSet();

  public void recordRefusal(long partitionId) {
    partitionIds.add(partitionId);
  }

  boolean hasRefusal(long partitionId) {
    return partitionIds.contains(partitionId);
  }

  /** Returns false if the batch would overtake a refused one. */
  public boolean tryAdmitBatch(long partitionId, int correlationId) {
    if (correlationId == RequestOrigin.RESUMING_CORRELATION_ID) {
      partitionIds.remove(partitionId);
    }
    return !hasRefusal(partitionId);
  }
}
