package io.tidelog.metadata.model;

import java.util.Map;

/**
 * What a broker measured about itself and its network paths in its last sampling interval.
 *
 * @param requestsPerSecond Produce requests and Fetch responses
 * @param cpuPercent the CPU time of the process, as a percentage of its cores
 * @param minProduceLatencyMs a lower bound of the fastest Produce request; 0 without a request
 * @param taskDelayMs the mean time for which a task waits for the threads of the data path
 * @param warmingUp whether the broker serves synthetic traffic, and should get no WAL yet
 * @param failedUploadCount since the start of the process
 * @param roundTripMsByPeerId for the brokers that this broker probes
 * @param roundTripMsByClientHash for a sample of the client hosts with traffic, by a hash of their
 *     address. All brokers prefer the lowest hashes, so their samples overlap
 */
public record BrokerHealth(
    int requestsPerSecond,
    int produceRequestsPerSecond,
    int cpuPercent,
    int minProduceLatencyMs,
    int meanProduceLatencyMs,
    int taskDelayMs,
    boolean warmingUp,
    long failedUploadCount,
    Map<Integer, Integer> roundTripMsByPeerId,
    Map<Integer, Integer> roundTripMsByClientHash) {
  public static final BrokerHealth UNMEASURED =
      new BrokerHealth(0, 0, 0, 0, 0, 0, false, 0, Map.of(), Map.of());
  public static final BrokerHealth WARMING_UP =
      new BrokerHealth(0, 0, 0, 0, 0, 0, true, 0, Map.of(), Map.of());

  /** The highest reported round-trip time, which is also that of a path that delivers nothing. */
  public static final int MAX_ROUND_TRIP_MS = 1_000;
}
