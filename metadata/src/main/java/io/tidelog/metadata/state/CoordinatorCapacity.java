package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.CoordinatorState;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The capacity rules for the state of the internal partitions, which a move takes along. That state
 * must fit in both stored bytes and heap.
 */
public final class CoordinatorCapacity {
  /**
   * A broker's state stops growing at half of its capacity, and is near that from this fraction.
   */
  private static final double NEAR_LIMIT_FRACTION = 0.4;

  /** Some brokers hold only {@code usableBytes} of the state's {@code totalBytes}. */
  public record Shortage(long usableBytes, long totalBytes) {}

  private final FleetTable fleet;
  private final PartitionTable partitions;
  private final Resource stored;
  private final List<Resource> resources;

  /** The result is valid until the next command. */
  public CoordinatorCapacity(FleetTable fleet, PartitionTable partitions) {
    this.fleet = fleet;
    this.partitions = partitions;
    CoordinatorState state = partitions.getCoordinatorState();
    stored = new Resource(state.sizeBytesByPartitionId(), state.capacityBytesByBrokerId());
    CoordinatorState.Heap heap = state.heap();
    resources =
        heap == null
            ? List.of(stored)
            : List.of(
                stored,
                new Resource(heap.sizeBytesByPartitionId(), heap.capacityBytesByBrokerId()));
  }

  /** Returns null if {@code brokers} hold all state, in whichever order it is placed. */
  public @Nullable Shortage findShortage(Collection<Broker> brokers) {
    return resources.stream()
        .map(
            resource ->
                new Shortage(resource.computeUsableBytes(brokers), resource.getSizes().sum()))
        .filter(shortage -> shortage.usableBytes() < shortage.totalBytes())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the broker count at which each is half full, which is where its state stops growing.
   */
  public double computeBrokerDemand() {
    return resources.stream().mapToDouble(Resource::computeBrokerDemand).max().orElseThrow();
  }

  /**
   * Redirects each move whose target lacks the room for its state to the one of {@code
   * targetWalEpochs} that has the most. Omits a move that fits nowhere.
   */
  public List<Move> fitMoves(List<Move> moves, List<Long> targetWalEpochs) {
    List<Move> fitted = new ArrayList<>(moves.size());
    for (Move move : moves) {
      Move chosen =
          allowsMove(move)
              ? move
              : targetWalEpochs.stream()
                  .filter(walEpoch -> walEpoch != move.sourceWalEpoch())
                  .map(walEpoch -> new Move(move.partitionId(), move.sourceWalEpoch(), walEpoch))
                  .filter(this::allowsMove)
                  .max(
                      Comparator.comparingLong(
                          other -> stored.getFreeBytes(other.targetWalEpoch())))
                  .orElse(null);
      if (chosen != null) {
        resources.forEach(resource -> resource.addPartition(chosen.targetWalEpoch(), chosen, 1));
        fitted.add(chosen);
      }
    }
    return fitted;
  }

  /** Returns whether the target of {@code move} has room for the partition's state. */
  boolean allowsMove(Move move) {
    for (Resource resource : resources) {
      Long sizeBytes = resource.sizeBytesByPartitionId.get(move.partitionId());
      if (sizeBytes != null && resource.getFreeBytes(move.targetWalEpoch()) < sizeBytes) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the state of the target can still grow after {@code move}. */
  public boolean leavesHeadroom(Move move) {
    return resources.stream()
        .allMatch(
            resource ->
                resource.getHeadroomBytes(move.targetWalEpoch()) >= resource.getSizeBytes(move));
  }

  /**
   * Returns whether the source is near its limit, and the target stays further from its own. The
   * stored sizes that a broker reports include its own heap's share.
   */
  public boolean relievesSource(Move move) {
    long sizeBytes = stored.getSizeBytes(move);
    long sourceHeadroomBytes = stored.getHeadroomBytes(move.sourceWalEpoch());
    return sizeBytes > 0
        && sourceHeadroomBytes < 0
        && stored.getHeadroomBytes(move.targetWalEpoch()) - sizeBytes > sourceHeadroomBytes
        && allowsMove(move);
  }

  /** Makes the later results of this instance assume {@code move}. */
  public void recordMove(Move move) {
    for (Resource resource : resources) {
      resource.addPartition(move.sourceWalEpoch(), move, -1);
      resource.addPartition(move.targetWalEpoch(), move, 1);
    }
  }

  /** The sizes and capacities in one unit. */
  private final class Resource {
    final Map<Long, Long> sizeBytesByPartitionId;
    private final Map<Integer, Long> capacityBytesByBrokerId;

    /** Includes the moves that have been fitted or recorded. */
    private final Map<Long, Long> freeBytesByWalEpoch = new HashMap<>();

    Resource(Map<Long, Long> sizeBytesByPartitionId, Map<Integer, Long> capacityBytesByBrokerId) {
      this.sizeBytesByPartitionId = sizeBytesByPartitionId;
      this.capacityBytesByBrokerId = capacityBytesByBrokerId;
    }

    /**
     * All but one broker may be left with a remainder that is too small for the largest partition.
     */
    long computeUsableBytes(Collection<Broker> brokers) {
      long largestBytes = getSizes().max().orElse(0);
      return brokers.stream()
          .mapToLong(broker -> getCapacityBytes(broker.brokerId()))
          .filter(capacityBytes -> capacityBytes >= largestBytes)
          .reduce((sum, capacityBytes) -> sum + capacityBytes - largestBytes)
          .orElse(0);
    }

    double computeBrokerDemand() {
      return 2.0
          * (double) getSizes().sum()
          / capacityBytesByBrokerId.values().stream()
              .mapToLong(Long::longValue)
              .average()
              .orElse(Double.POSITIVE_INFINITY);
    }

    /** Adds the partition of {@code move} to a WAL, or removes it if {@code sign} is -1. */
    void addPartition(long walEpoch, Move move, int sign) {
      long sizeBytes = getSizeBytes(move);
      if (sizeBytes != 0) {
        freeBytesByWalEpoch.put(walEpoch, getFreeBytes(walEpoch) - sign * sizeBytes);
      }
    }

    long getSizeBytes(Move move) {
      return sizeBytesByPartitionId.getOrDefault(move.partitionId(), 0L);
    }

    long getHeadroomBytes(long walEpoch) {
      return getFreeBytes(walEpoch)
          - (long) ((1 - NEAR_LIMIT_FRACTION) * (double) getHolderCapacityBytes(walEpoch));
    }

    long getFreeBytes(long walEpoch) {
      return freeBytesByWalEpoch.computeIfAbsent(walEpoch, this::computeFreeBytes);
    }

    LongStream getSizes() {
      return sizeBytesByPartitionId.values().stream().mapToLong(Long::longValue);
    }

    private long getHolderCapacityBytes(long walEpoch) {
      Wal wal = fleet.findWal(walEpoch);
      return wal == null ? 0 : getCapacityBytes(wal.holderBrokerId());
    }

    private long computeFreeBytes(long walEpoch) {
      long freeBytes = getHolderCapacityBytes(walEpoch);
      for (Map.Entry<Long, Long> entry : sizeBytesByPartitionId.entrySet()) {
        if (partitions.getOwnedIds(walEpoch).contains(entry.getKey())
            || partitions.getIncomingIds(walEpoch).contains(entry.getKey())) {
          freeBytes -= entry.getValue();
        }
      }
      return freeBytes;
    }

    private long getCapacityBytes(int brokerId) {
      return capacityBytesByBrokerId.getOrDefault(brokerId, 0L);
    }
  }
}
