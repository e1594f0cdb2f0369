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

/** The capacity rules for the state of the internal partitions, which a move takes along. */
public final class CoordinatorCapacity {
  /**
   * A broker's state stops growing at half of its capacity, and is near that from this fraction.
   */
  private static final double NEAR_LIMIT_FRACTION = 0.4;

  private final FleetTable fleet;
  private final PartitionTable partitions;
  private final CoordinatorState state;

  /** Includes the moves that this instance has fitted or recorded. */
  private final Map<Long, Long> freeBytesByWalEpoch = new HashMap<>();

  /** The result is valid until the next command. */
  public CoordinatorCapacity(FleetTable fleet, PartitionTable partitions) {
    this.fleet = fleet;
    this.partitions = partitions;
    state = partitions.getCoordinatorState();
  }

  public long getTotalBytes() {
    return getSizes().sum();
  }

  /**
   * Returns how much state {@code brokers} hold, in whichever order its partitions are placed. All
   * but one of them may be left with a remainder that is too small for the largest partition.
   */
  public long computeUsableBytes(Collection<Broker> brokers) {
    long largestBytes = getSizes().max().orElse(0);
    return brokers.stream()
        .mapToLong(broker -> getCapacityBytes(broker.brokerId()))
        .filter(capacityBytes -> capacityBytes >= largestBytes)
        .reduce((sum, capacityBytes) -> sum + capacityBytes - largestBytes)
        .orElse(0);
  }

  /**
   * Returns the broker count at which each is half full, which is where its state stops growing.
   */
  public double computeBrokerDemand() {
    return 2.0
        * (double) getTotalBytes()
        / state.capacityBytesByBrokerId().values().stream()
            .mapToLong(Long::longValue)
            .average()
            .orElse(Double.POSITIVE_INFINITY);
  }

  /**
   * Redirects each move whose target lacks the room for its state to the one of {@code
   * targetWalEpochs} that has the most. Omits a move that fits nowhere.
   */
  public List<Move> fitMoves(List<Move> moves, List<Long> targetWalEpochs) {

    List<Move> fitted = new ArrayList<>(moves.size());
    for (Move move : moves) {
      Long sizeBytes = state.sizeBytesByPartitionId().get(move.partitionId());
      if (sizeBytes == null) {
        fitted.add(move);
        continue;
      }
      long target = move.targetWalEpoch();
      if (getFreeBytes(target) < sizeBytes) {
        target =
            targetWalEpochs.stream()
                .filter(walEpoch -> walEpoch != move.sourceWalEpoch())
                .max(Comparator.comparingLong(this::getFreeBytes))
                .orElse(target);
      }
      if (getFreeBytes(target) >= sizeBytes) {
        freeBytesByWalEpoch.merge(target, -sizeBytes, Long::sum);
        fitted.add(new Move(move.partitionId(), move.sourceWalEpoch(), target));
      }
    }
    return fitted;
  }

  /** Returns whether the target of {@code move} has room for the partition's state. */
  boolean allowsMove(Move move) {
    Long sizeBytes = state.sizeBytesByPartitionId().get(move.partitionId());
    return sizeBytes == null || computeFreeBytes(move.targetWalEpoch()) >= sizeBytes;
  }

  /** Returns whether the state of the target can still grow after {@code move}. */
  public boolean leavesHeadroom(Move move) {
    return getHeadroomBytes(move.targetWalEpoch()) >= getSizeBytes(move);
  }

  /** Returns whether the source is near its limit, and the target stays further from its own. */
  public boolean relievesSource(Move move) {
    long sizeBytes = getSizeBytes(move);
    long sourceHeadroomBytes = getHeadroomBytes(move.sourceWalEpoch());
    return sizeBytes > 0
        && sourceHeadroomBytes < 0
        && getHeadroomBytes(move.targetWalEpoch()) - sizeBytes > sourceHeadroomBytes
        && getFreeBytes(move.targetWalEpoch()) >= sizeBytes;
  }

  /** Makes the later results of this instance assume {@code move}. */
  public void recordMove(Move move) {
    freeBytesByWalEpoch.put(
        move.sourceWalEpoch(), getFreeBytes(move.sourceWalEpoch()) + getSizeBytes(move));
    freeBytesByWalEpoch.put(
        move.targetWalEpoch(), getFreeBytes(move.targetWalEpoch()) - getSizeBytes(move));
  }

  private long getSizeBytes(Move move) {
    return state.sizeBytesByPartitionId().getOrDefault(move.partitionId(), 0L);
  }

  private long getHeadroomBytes(long walEpoch) {
    return getFreeBytes(walEpoch)
        - (long) ((1 - NEAR_LIMIT_FRACTION) * (double) getHolderCapacityBytes(walEpoch));
  }

  private long getFreeBytes(long walEpoch) {
    return freeBytesByWalEpoch.computeIfAbsent(walEpoch, this::computeFreeBytes);
  }

  private long getHolderCapacityBytes(long walEpoch) {
    Wal wal = fleet.findWal(walEpoch);
    return wal == null ? 0 : getCapacityBytes(wal.holderBrokerId());
  }

  private long computeFreeBytes(long walEpoch) {
    long freeBytes = getHolderCapacityBytes(walEpoch);
    for (Map.Entry<Long, Long> entry : state.sizeBytesByPartitionId().entrySet()) {
      if (partitions.getOwnedIds(walEpoch).contains(entry.getKey())
          || partitions.getIncomingIds(walEpoch).contains(entry.getKey())) {
        freeBytes -= entry.getValue();
      }
    }
    return freeBytes;
  }

  private long getCapacityBytes(int brokerId) {
    return state.capacityBytesByBrokerId().getOrDefault(brokerId, 0L);
  }

  private LongStream getSizes() {
    return state.sizeBytesByPartitionId().values().stream().mapToLong(Long::longValue);
  }
}
