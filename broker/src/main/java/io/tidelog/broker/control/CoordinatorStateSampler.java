package io.tidelog.broker.control;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.CoordinatorState;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import org.apache.kafka.coordinator.group.StateSize;

/** Measures this broker's {@link CoordinatorState} on the log's thread. Thread-safe. */
public final class CoordinatorStateSampler {
  private static final long INTERVAL_MS = 500;

  private final int brokerId;
  private final Log log;
  private final long heapCapacityBytes;
  private final IntFunction<OptionalLong> findGroupHeapBytes;
  private volatile CoordinatorState state = CoordinatorState.EMPTY;
  private volatile long usedHeapBytes;

  /** {@code findGroupHeapBytes} has no result for an offsets partition that is still loading. */
  public CoordinatorStateSampler(
      int brokerId, Log log, long heapCapacityBytes, IntFunction<OptionalLong> findGroupHeapBytes) {
    this.brokerId = brokerId;
    this.log = log;
    this.heapCapacityBytes = heapCapacityBytes;
    this.findGroupHeapBytes = findGroupHeapBytes;
    log.getScheduler().scheduleTick(INTERVAL_MS, this::takeSample);
  }

  public CoordinatorState getState() {
    return state;
  }

  /** Returns the estimated heap of this broker's groups and transactional ids. */
  public long getUsedHeapBytes() {
    return usedHeapBytes;
  }

  /**
   * Gives each partition the larger of its two shares of {@code capacity}, in stored bytes. If the
   * heap estimates would exceed the capacity, the results fill it exactly: this broker holds that
   * state, so an equal one can take it over, but neither can take more.
   */
  static Map<Long, Long> convertSizes(Map<Long, StateSize> sizes, StateSize capacity) {
    double scale = (double) capacity.storedBytes() / (double) capacity.heapBytes();
    ToDoubleFunction<StateSize> getExcessBytes =
        size -> Math.max(0, scale * (double) size.heapBytes() - (double) size.storedBytes());
    long freeBytes =
        capacity.storedBytes() - sizes.values().stream().mapToLong(StateSize::storedBytes).sum();
    double factor =
        Math.clamp(
            (double) freeBytes
                / Math.max(1, sizes.values().stream().mapToDouble(getExcessBytes).sum()),
            0,
            1);
    Map<Long, Long> converted = new HashMap<>();
    long remainderBytes = 0;
    for (Map.Entry<Long, StateSize> entry : sizes.entrySet()) {
      long sizeBytes =
          remainderBytes
              + entry.getValue().storedBytes()
              + (long) Math.ceil(factor * getExcessBytes.applyAsDouble(entry.getValue()));
      remainderBytes =
          factor > 0 && factor < 1 ? sizeBytes - CoordinatorState.roundSize(sizeBytes) : 0;
      converted.put(entry.getKey(), sizeBytes - remainderBytes);
    }
    return converted;
  }

  /** Scales the heap estimates down if they exceed the capacity, for the same reason. */
  static Map<Long, Long> limitHeapSizes(Map<Long, StateSize> sizes, long capacityBytes) {
    long totalBytes = sizes.values().stream().mapToLong(StateSize::heapBytes).sum();
    double factor = Math.min(1, (double) capacityBytes / (double) Math.max(1, totalBytes));
    Map<Long, Long> limited = new HashMap<>();
    sizes.forEach(
        (partitionId, size) ->
            limited.put(partitionId, (long) (factor * (double) size.heapBytes())));
    return limited;
  }

  private void takeSample() {
    // A broker at its limit can still take over from another one at its limit.
    long capacityBytes = Math.min(heapCapacityBytes / 2, 2 * log.getMaxKeyedSizeBytes());
    Map<Long, StateSize> sizes = new TreeMap<>();
    for (CoordinatorTopic topic : CoordinatorTopic.values()) {
      for (int index = 0; index < CoordinatorTopic.PARTITION_COUNT; index++) {
        long partitionId = TopicLookup.findPartitionId(log.getView(), topic.getTopicName(), index);
        LeaderPartition partition = log.findPartition(partitionId);
        if (partition != null && partition.getStatus() == LeaderPartition.Status.ACTIVE) {

          OptionalLong heapBytes =
              topic == CoordinatorTopic.GROUPS
                  ? findGroupHeapBytes.apply(index)
                  : OptionalLong.of(0);
          if (heapBytes.isPresent()) {
            sizes.put(
                partitionId, new StateSize(partition.getKeyedSizeBytes(), heapBytes.getAsLong()));
          }
        }
      }
    }

    // A transactional id has no estimate, and takes about twice its stored size.
    usedHeapBytes =
        sizes.values().stream()
            .mapToLong(size -> size.heapBytes() > 0 ? size.heapBytes() : 2 * size.storedBytes())
            .sum();
    state =
        new CoordinatorState(
            convertSizes(sizes, new StateSize(capacityBytes, heapCapacityBytes)),
            capacityBytes == 0 ? Map.of() : Map.of(brokerId, capacityBytes),
            new CoordinatorState.Heap(
                limitHeapSizes(sizes, heapCapacityBytes), Map.of(brokerId, heapCapacityBytes)));
    log.getScheduler().scheduleTick(INTERVAL_MS, this::takeSample);
  }
}
