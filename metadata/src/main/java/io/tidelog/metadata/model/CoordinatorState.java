package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored size of the groups, offsets and transactional ids, and the brokers' room for them.
 *
 * @param sizeBytesByPartitionId omits the internal partitions whose state is small
 * @param capacityBytesByBrokerId omits the brokers whose capacity is not yet known
 * @param heap null if it is unknown or small
 */
public record CoordinatorState(
    Map<Long, Long> sizeBytesByPartitionId,
    Map<Integer, Long> capacityBytesByBrokerId,
    @Nullable Heap heap) {
  /** The same in bytes of heap, whose ratio to the stored capacity differs between brokers. */
  @Since(FeatureLevel.COORDINATOR_HEAP)
  public record Heap(
      Map<Long, Long> sizeBytesByPartitionId, Map<Integer, Long> capacityBytesByBrokerId) {}

  public static final CoordinatorState EMPTY = new CoordinatorState(Map.of(), Map.of());

  private static final long RESOLUTION_BYTES = 256 << 10;

  public CoordinatorState(
      Map<Long, Long> sizeBytesByPartitionId, Map<Integer, Long> capacityBytesByBrokerId) {
    this(sizeBytesByPartitionId, capacityBytesByBrokerId, null);
  }

  /** Rounds down as the controller does, so that few reports cause a command. */
  public static long roundSize(long sizeBytes) {
    return sizeBytes / RESOLUTION_BYTES * RESOLUTION_BYTES;
  }
}
