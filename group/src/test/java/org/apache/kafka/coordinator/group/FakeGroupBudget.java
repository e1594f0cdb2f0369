package org.apache.kafka.coordinator.group;

import org.apache.kafka.common.protocol.Errors;

/** Limits the heap of one shard, without reserves. */
public final class FakeGroupBudget implements GroupBudget {
  long maxHeapBytes = 1L << 40;
  Usage usage;
  boolean spareCapacity = true;

  @Override
  public boolean hasSpareCapacity(int partitionIndex) {
    return spareCapacity;
  }

  @Override
  public void setUsage(int partitionIndex, Usage usage) {
    this.usage = usage;
  }

  @Override
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  @Override
  public void requireCapacity(String groupId, StateSize size) {
    if (size.heapBytes() > 0
        && usage != null
        && usage.getHeapBytes() + size.heapBytes() > maxHeapBytes) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
    }
  }
}
