package io.tidelog.broker.control;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.CoordinatorState;
import java.util.HashMap;
import java.util.Map;

/** Measures this broker's {@link CoordinatorState} on the log's thread. Thread-safe. */
public final class CoordinatorStateSampler {
  private static final long INTERVAL_MS = 500;

  private final int brokerId;
  private final Log log;
  private final long heapLimitBytes;
  private volatile CoordinatorState state = CoordinatorState.EMPTY;

  /** {@code heapLimitBytes} is the stored size up to which the heap lets the state grow. */
  public CoordinatorStateSampler(int brokerId, Log log, long heapLimitBytes) {
    this.brokerId = brokerId;
    this.log = log;
    this.heapLimitBytes = heapLimitBytes;
    log.getScheduler().scheduleMs(INTERVAL_MS, this::takeSample);
  }

  public CoordinatorState getState() {
    return state;
  }

  private void takeSample() {
    Map<Long, Long> sizes = new HashMap<>();
    for (CoordinatorTopic topic : CoordinatorTopic.values()) {
      for (int index = 0; index < CoordinatorTopic.PARTITION_COUNT; index++) {
        long partitionId = TopicLookup.findPartitionId(log.getView(), topic.getTopicName(), index);
        LeaderPartition partition = log.findPartition(partitionId);
        if (partition != null && partition.getStatus() == LeaderPartition.Status.ACTIVE) {
          sizes.put(partitionId, partition.getKeyedSizeBytes());
        }
      }
    }
    // A broker at its limit can still take over from another one at its limit.
    long capacityBytes = 2 * Math.min(heapLimitBytes, log.getMaxKeyedSizeBytes());
    state =
        new CoordinatorState(
            sizes, capacityBytes == 0 ? Map.of() : Map.of(brokerId, capacityBytes));
    log.getScheduler().scheduleMs(INTERVAL_MS, this::takeSample);
  }
}
