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
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The capacity rules for the state of the internal partitions, which a move takes along. */
public final class CoordinatorCapacity {
  private final FleetTable fleet;
  private final PartitionTable partitions;
  private final CoordinatorState state;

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
    Map<Long, Long> freeBytesByWalEpoch = new HashMap<>();
    ToLongFunction<Long> getFreeBytes =
        walEpoch -> freeBytesByWalEpoch.computeIfAbsent(walEpoch, this::computeFreeBytes);
    List<Move> fitted = new ArrayList<>(moves.size());
    for (Move move : moves) {
      Long sizeBytes = state.sizeBytesByPartitionId().get(move.partitionId());
      if (sizeBytes == null) {
        fitted.add(move);
        continue;
      }
      long target = move.targetWalEpoch();
      if (getFreeBytes.applyAsLong(target) < sizeBytes) {
        target =
            targetWalEpochs.stream()
                .filter(walEpoch -> walEpoch != move.sourceWalEpoch())
                .max(Comparator.comparingLong(getFreeBytes))
                .orElse(target);
      }
      if (getFreeBytes.applyAsLong(target) >= sizeBytes) {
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

  private long computeFreeBytes(long walEpoch) {
    Wal wal = fleet.findWal(walEpoch);
    long freeBytes = wal == null ? 0 : getCapacityBytes(wal.holderBrokerId());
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
