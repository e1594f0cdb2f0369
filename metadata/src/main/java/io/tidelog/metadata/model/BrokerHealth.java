package io.tidelog.metadata.model;

import java.util.Map;
import java.util.Set;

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
 * @param roundTripMsByClientHash for a sample of the client hosts that have traffic or do not
 *     answer, by a hash of their address. All brokers prefer the same hosts, so their samples
 *     overlap
 * @param contactAgeMsByClientHash the time since the last packet from each sampled host that
 *     answers, with or without traffic
 * @param unreachablePeerIds the running brokers whose latest probes have failed
 * @param requestCount Produce requests and Fetch responses since the start of the process
 * @param uploadsFailing whether the latest PUT had failed at both ends of the interval
 * @param stealPercent the part of the machine's CPU time that its hypervisor gave to other guests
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
    Map<Integer, Integer> roundTripMsByClientHash,
    Map<Integer, Integer> contactAgeMsByClientHash,
    Set<Integer> unreachablePeerIds,
    long requestCount,
    boolean uploadsFailing,
    int stealPercent) {
  public static final BrokerHealth UNMEASURED =
      new BrokerHealth(
          0, 0, 0, 0, 0, 0, false, 0, Map.of(), Map.of(), Map.of(), Set.of(), 0L, false, 0);
  public static final BrokerHealth WARMING_UP =
      new BrokerHealth(
          0, 0, 0, 0, 0, 0, true, 0, Map.of(), Map.of(), Map.of(), Set.of(), 0L, false, 0);

  /** The highest reported round-trip time, which is also that of a path that delivers nothing. */
  public static final int MAX_ROUND_TRIP_MS = 1_000;

  /** The size of a full sample of client hosts. */
  public static final int MAX_CLIENT_HOST_COUNT = 32;
}
