package io.tidelog.broker.group;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * Limits the growth of stored groups and offsets, which are on the heap and in the WAL's state
 * ring. Requests are admitted before they reach the coordinator, because its batches mix groups.
 * What a move or a takeover brings never counts against the reserves for small commits and for
 * membership, so neither can stop a group. Thread-safe.
 */
final class GroupStateLimit {
  /** With the reserves, this moves within 5 s. See journal/group-state-limits.md. */
  private static final long MAX_PARTITION_BYTES = 48 << 20;

  private static final int SMALL_GROWTH_BYTES = 16 << 10;

  /**
   * What a request adds, and by which fraction a large and a small request may exceed the limits.
   */
  enum Growth {
    OFFSETS(0, 1 / 16.0),
    MEMBERSHIP(3 / 16.0, 4 / 16.0);

    private final double largeReserve;
    private final double smallReserve;

    Growth(double largeReserve, double smallReserve) {
      this.largeReserve = largeReserve;
      this.smallReserve = smallReserve;
    }
  }

  private record OwnedShards(List<GroupShard> shards, long initialSizeBytes) {}

  private final LongSupplier maxBrokerBytes;
  private volatile OwnedShards owned = new OwnedShards(List.of(), 0);

  GroupStateLimit(LongSupplier maxBrokerBytes) {
    this.maxBrokerBytes = maxBrokerBytes;
  }

  /** Requires the log's thread. */
  void setShards(List<GroupShard> shards) {
    if (!shards.equals(owned.shards())) {
      owned = new OwnedShards(shards, sumSizes(shards));
    }
  }

  boolean hasCapacity(GroupShard shard, Growth growth, long sizeBytes) {
    double reserve = sizeBytes <= SMALL_GROWTH_BYTES ? growth.smallReserve : growth.largeReserve;
    long brokerLimitBytes = maxBrokerBytes.getAsLong();
    long partitionLimitBytes = Math.min(MAX_PARTITION_BYTES, brokerLimitBytes * 3 / 4);
    OwnedShards current = owned;
    long baseBytes =
        reserve == 0 ? brokerLimitBytes : Math.max(brokerLimitBytes, current.initialSizeBytes());
    return shard.getSizeBytes() + sizeBytes <= (long) (partitionLimitBytes * (1 + reserve))
        && sumSizes(current.shards()) + sizeBytes
            <= baseBytes + (long) (brokerLimitBytes * reserve);
  }

  private static long sumSizes(List<GroupShard> shards) {
    return shards.stream().mapToLong(GroupShard::getSizeBytes).sum();
  }
}
