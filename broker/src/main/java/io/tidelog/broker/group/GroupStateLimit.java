package io.tidelog.broker.group;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.limits.RateLimitedLogger;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.GroupBudget;
import org.apache.kafka.coordinator.group.StateSize;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Limits the growth of groups and offsets, which are on the heap and in the WAL's state ring.
 * Growth is admitted before its records exist, because the coordinator's batches mix groups. What a
 * move or a takeover brings never counts against the reserves for small commits and for membership,
 * and what large groups add never counts against those of small groups. Thread-safe.
 */
final class GroupStateLimit implements GroupBudget {
  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(GroupStateLimit.class));

  /** With the reserves, this moves within 5 s. See journal/decisions/group-state-limits.md. */
  private static final long MAX_PARTITION_BYTES = 48 << 20;

  private static final int SMALL_GROWTH_BYTES = 16 << 10;
  private static final double MAX_RESERVE = 4 / 16.0;
  private static final double MAX_BACKGROUND_USAGE = 15 / 16.0;

  /**
   * What a request adds, and by which fraction a large and a small request may exceed the limits.
   */
  enum Growth {
    OFFSETS(0, 1 / 16.0),
    OFFSET_METADATA(2 / 16.0, 2 / 16.0),
    MEMBERSHIP(3 / 16.0, MAX_RESERVE);

    private final double largeReserve;
    private final double smallReserve;

    Growth(double largeReserve, double smallReserve) {
      this.largeReserve = largeReserve;
      this.smallReserve = smallReserve;
    }
  }

  /** {@code initialUsage} is a fraction of the broker's limit. */
  private record OwnedShards(
      List<GroupShard> shards,
      double initialUsage,
      long initialStoredBytes,
      SmallGroupReserve smallGroups) {}

  private final LongSupplier maxBrokerBytes;

  /** What the WAL's other state leaves. It can shrink, so it does not apply to membership. */
  private final LongSupplier offsetLimitBytes;

  private final BooleanSupplier walHasCapacity;
  private final BooleanSupplier heapHasCapacity;
  private final Runnable recordRefusal;
  private final long heapCapacityBytes;
  private final long maxHeapBytes;
  private final Map<Integer, LoadedShard> loadedByIndex = new ConcurrentHashMap<>();
  private volatile OwnedShards owned =
      new OwnedShards(List.of(), 0, 0, new SmallGroupReserve(MAX_RESERVE));

  private record LoadedShard(Usage usage, SmallGroupReserve smallGroups) {}

  /** {@code heapCapacityBytes} holds the groups of two brokers that have used their reserves. */
  GroupStateLimit(
      LongSupplier maxBrokerBytes,
      LongSupplier offsetLimitBytes,
      long heapCapacityBytes,
      BooleanSupplier heapHasCapacity,
      BooleanSupplier walHasCapacity,
      Runnable recordRefusal) {
    this.recordRefusal = recordRefusal;
    this.heapHasCapacity = heapHasCapacity;
    this.walHasCapacity = walHasCapacity;
    this.offsetLimitBytes = offsetLimitBytes;
    this.maxBrokerBytes = maxBrokerBytes;
    this.heapCapacityBytes = heapCapacityBytes;
    maxHeapBytes = (long) ((double) heapCapacityBytes / (2 * (1 + MAX_RESERVE)));
  }

  synchronized void setShards(List<GroupShard> shards) {
    if (!shards.equals(owned.shards())) {
      resetReserves(shards);
    }
  }

  @Override
  public synchronized void setUsage(int partitionIndex, @Nullable Usage usage) {
    if (usage == null) {
      loadedByIndex.remove(partitionIndex);
    } else {
      loadedByIndex.put(partitionIndex, new LoadedShard(usage, new SmallGroupReserve(MAX_RESERVE)));
    }
    resetReserves(owned.shards());
  }

  @Override
  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  /** Returns 0 unless the partition is loaded. */
  long getHeapBytes(int partitionIndex) {
    LoadedShard loaded = loadedByIndex.get(partitionIndex);
    return loaded == null ? 0 : loaded.usage().getHeapBytes();
  }

  @Override
  public void requireCapacity(String groupId, StateSize size) {
    if (!hasCapacity(groupId, Growth.MEMBERSHIP, size)) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception(
          describeRefusal(groupId, Growth.MEMBERSHIP, size));
    }
  }

  @Override
  public boolean hasSpareCapacity(int partitionIndex) {
    long storedBytes = 0;
    for (GroupShard shard : owned.shards()) {
      storedBytes += shard.getStoredBytes();
      if (shard.getPartitionIndex() == partitionIndex
          && (!shard.isActive() || computePartitionUsage(getSize(shard)) > MAX_BACKGROUND_USAGE)) {
        return false;
      }
    }
    long limitBytes = Math.min(maxBrokerBytes.getAsLong(), offsetLimitBytes.getAsLong());
    return (double) storedBytes <= MAX_BACKGROUND_USAGE * (double) limitBytes
        && walHasCapacity.getAsBoolean();
  }

  /** Logs and records a refusal. */
  boolean hasCapacity(String groupId, Growth growth, StateSize size) {
    int index = CoordinatorTopic.getPartitionIndex(groupId);
    LoadedShard target = loadedByIndex.get(index);
    // Without a loaded shard, the operation fails in the coordinator.
    if (target == null || (size.storedBytes() <= 0 && size.heapBytes() <= 0)) {
      return true;
    }
    boolean smallGrowth = size.storedBytes() <= SMALL_GROWTH_BYTES;
    double reserve = smallGrowth ? growth.smallReserve : growth.largeReserve;
    double smallGroupReserve = smallGrowth && target.usage().isSmallGroup(groupId) ? reserve : 0;
    OwnedShards current = owned;
    boolean fits = true;
    double usage = 0;
    double smallUsage = 0;
    long heapBytes = size.heapBytes();
    long storedBytes = size.storedBytes();
    for (GroupShard shard : current.shards()) {
      LoadedShard loaded = loadedByIndex.get(shard.getPartitionIndex());
      StateSize smallSize = loaded == null ? StateSize.ZERO : loaded.usage().getSmallGroupsSize();
      StateSize reserved = shard.reservedSize.get();
      StateSize total = getSize(shard).addSize(reserved);
      heapBytes += total.heapBytes();
      storedBytes += total.storedBytes();
      usage += computeBrokerUsage(total);
      smallUsage += computeBrokerUsage(smallSize);
      if (shard.getPartitionIndex() == index) {
        fits =
            target
                    .smallGroups()
                    .admitsGrowth(
                        computePartitionUsage(total),
                        computePartitionUsage(smallSize),
                        computePartitionUsage(size),
                        smallGroupReserve)
                || computePartitionUsage(total.addSize(size)) <= 1 + reserve;
      }
    }
    double added = computeBrokerUsage(size);
    double base = reserve == 0 ? 1 : Math.max(1, current.initialUsage());
    fits &=
        current.smallGroups().admitsGrowth(usage, smallUsage, added, smallGroupReserve)
            || usage + added <= base + reserve;
    // Every restart renews the reserves, which must not add up to the whole heap.
    fits &= (double) heapBytes <= (double) heapCapacityBytes * (1 + reserve);
    // Partitions and connections may have taken the heap. The reserves keep running groups alive.
    fits &= reserve > 0 || heapHasCapacity.getAsBoolean();
    if (growth != Growth.MEMBERSHIP) {
      long baseBytes =
          Math.max(offsetLimitBytes.getAsLong(), reserve == 0 ? 0 : current.initialStoredBytes());
      fits &= (double) (storedBytes - baseBytes) <= reserve * (double) maxBrokerBytes.getAsLong();
    }
    if (!fits) {
      recordRefusal.run();
      LOG.logEvent(growth, () -> describeRefusal(groupId, growth, size));
    }
    return fits;
  }

  private String describeRefusal(String groupId, Growth growth, StateSize size) {
    return ("Group %s may not add %s of %s, with maxStoredBytes=%d, offsetLimitBytes=%d and"
            + " maxHeapBytes=%d for the broker. Delete unused groups, or give the brokers more"
            + " memory; see offsets.state.max.bytes and wal.capacity.bytes")
        .formatted(
            groupId,
            size,
            growth,
            maxBrokerBytes.getAsLong(),
            offsetLimitBytes.getAsLong(),
            maxHeapBytes);
  }

  private void resetReserves(List<GroupShard> shards) {
    owned =
        new OwnedShards(
            shards,
            shards.stream().map(this::getSize).mapToDouble(this::computeBrokerUsage).sum(),
            shards.stream().mapToLong(GroupShard::getStoredBytes).sum(),
            new SmallGroupReserve(MAX_RESERVE));
  }

  private StateSize getSize(GroupShard shard) {
    return new StateSize(shard.getStoredBytes(), getHeapBytes(shard.getPartitionIndex()));
  }

  private double computeBrokerUsage(StateSize size) {
    return Math.max(
        (double) size.storedBytes() / (double) Math.max(1, maxBrokerBytes.getAsLong()),
        (double) size.heapBytes() / (double) maxHeapBytes);
  }

  private double computePartitionUsage(StateSize size) {
    return (double) size.storedBytes()
        / (double) Math.clamp(maxBrokerBytes.getAsLong() * 3 / 4, 1, MAX_PARTITION_BYTES);
  }
}
