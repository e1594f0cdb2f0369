package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The capacity rules, and the one function that chooses a partition's WAL in topic creation,
 * takeovers, drains and balancing. The 100 partitions of the internal topics may exceed a broker's
 * capacity, because groups and transactions on all other partitions depend on them.
 */
public final class Placement {
  /** The part of the fleet's capacity that topic creation leaves for the internal topics. */
  private static final int INTERNAL_PARTITION_COUNT = 100;

  /** A WAL to which one plan may assign partitions. */
  public static class Target {
    public final long walEpoch;

    /** Its share of the load, relative to the other targets. Positive. */
    public final double weight;

    /** The partitions that it can still take. The plan updates this with each assignment. */
    public long freeCount;

    public Target(long walEpoch, double weight, long freeCount) {
      this.walEpoch = walEpoch;
      this.weight = weight;
      this.freeCount = freeCount;
    }

    public boolean canTakePartition(boolean internal) {
      return internal || freeCount > 0;
    }
  }

  private final FleetTable fleet;
  private final PartitionTable partitions;

  Placement(Tables tables) {
    fleet = tables.fleet;
    partitions = tables.partitions;
  }

  /**
   * Returns the first target with the lowest cost per weight among those that can take a partition,
   * or null if all are full.
   */
  public static <T extends Target> @Nullable T chooseTarget(
      List<T> targets, boolean internal, ToDoubleFunction<T> computeCost) {
    T best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (T target : targets) {
      double cost = computeCost.applyAsDouble(target) / target.weight;
      if (cost < bestCost && target.canTakePartition(internal)) {
        best = target;
        bestCost = cost;
      }
    }
    return best;
  }

  /**
   * Returns how many partitions an OPEN WAL can take beyond those that it or its predecessor owns,
   * and those that it is receiving.
   */
  public int getFreeCount(Wal wal) {
    int ownedCount = 0;
    for (Wal writable : fleet.getWritableWals(wal.holderBrokerId())) {
      ownedCount += partitions.getOwnedIds(writable.walEpoch()).size();
    }
    return Math.max(
        0,
        fleet.getHolder(wal).getMaxPartitionCount()
            - ownedCount
            - partitions.getIncomingIds(wal.walEpoch()).size());
  }

  /** Returns whether {@code brokers} is not empty and has the capacity for every partition. */
  public boolean canHoldAllPartitions(Collection<Broker> brokers) {
    return !brokers.isEmpty() && sumCapacity(brokers) >= partitions.getPartitionCount();
  }

  /**
   * Returns the capacity that the ACTIVE brokers keep if the largest of them fails or, in a fleet
   * with several zones, the largest zone. A single broker has no successor, and counts in full.
   */
  public long computeCapacityAfterFailure() {
    return computeCapacityAfterFailure(Broker::getMaxPartitionCount);
  }

  /** Equals {@link #computeCapacityAfterFailure()} for another resource than partitions. */
  public long computeCapacityAfterFailure(ToLongFunction<Broker> getCapacity) {
    ToLongFunction<List<Broker>> sumCapacity =
        domain -> domain.stream().mapToLong(getCapacity).sum();
    List<Broker> brokers = fleet.getActiveBrokers();
    if (brokers.size() <= 1) {
      return sumCapacity.applyAsLong(brokers);
    }
    Collection<List<Broker>> zones =
        brokers.stream()
            .filter(broker -> !broker.zone().isEmpty())
            .collect(Collectors.groupingBy(Broker::zone))
            .values();
    Stream<List<Broker>> failureDomains =
        Stream.concat(
            brokers.stream().map(List::of), zones.size() > 1 ? zones.stream() : Stream.empty());
    return sumCapacity.applyAsLong(brokers)
        - failureDomains.mapToLong(sumCapacity).max().orElseThrow();
  }

  /** Returns how many partitions of user topics may be created. */
  long computeCreatableCount(int internalPartitionCount) {
    return Math.max(
        0,
        computeCapacityAfterFailure()
            - partitions.getPartitionCount()
            - Math.max(0, INTERNAL_PARTITION_COUNT - internalPartitionCount));
  }

  public static long sumCapacity(Collection<Broker> brokers) {
    return brokers.stream().mapToLong(Broker::getMaxPartitionCount).sum();
  }
}
