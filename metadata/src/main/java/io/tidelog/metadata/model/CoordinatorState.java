package io.tidelog.metadata.model;

import java.util.Map;

/**
 * The stored size of the groups, offsets and transactional ids, and the brokers' room for them.
 *
 * @param sizeBytesByPartitionId omits the internal partitions whose state is small
 * @param capacityBytesByBrokerId omits the brokers whose capacity is not yet known
 */
public record CoordinatorState(
    Map<Long, Long> sizeBytesByPartitionId, Map<Integer, Long> capacityBytesByBrokerId) {
  public static final CoordinatorState EMPTY = new CoordinatorState(Map.of(), Map.of());

  private static final long RESOLUTION_BYTES = 256 << 10;

  /** Rounds down as the controller does, so that few reports cause a command. */
  public static long roundSize(long sizeBytes) {
    return sizeBytes / RESOLUTION_BYTES * RESOLUTION_BYTES;
  }
}
