package org.apache.kafka.coordinator.group;

import org.jspecify.annotations.Nullable;

/** The limit that all shards of a broker share. Thread-safe. */
public interface GroupBudget {
  /** The recent sizes of one shard. Thread-safe. */
  interface Usage {
    long getHeapBytes();

    /** Returns the total of the groups for which {@link #isSmallGroup} holds. */
    StateSize getSmallGroupsSize();

    boolean isSmallGroup(String groupId);
  }

  /** {@code usage} is that of a loaded shard, or null once it is unloaded. */
  void setUsage(int partitionIndex, @Nullable Usage usage);

  /** Returns the heap that a broker without any groups would grant. */
  long getMaxHeapBytes();

  /** Returns whether a write that no client awaits leaves all reserves to the clients. */
  boolean hasSpareCapacity(int partitionIndex);

  /** Throws COORDINATOR_NOT_AVAILABLE if the group's membership may not grow by {@code size}. */
  void requireCapacity(String groupId, StateSize size);
}
