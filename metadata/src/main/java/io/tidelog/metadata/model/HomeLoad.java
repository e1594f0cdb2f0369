package io.tidelog.metadata.model;

import java.util.List;

/**
 * The traffic of the clients that use a broker as their home, whoever owns the partitions.
 *
 * @param requestsPerSecond Produce requests and Fetch responses
 * @param clientSlots the {@link Homes#computeSlot slots} of those clients' open connections, except
 *     for connections that only request metadata
 */
public record HomeLoad(
    long bytesInPerSecond,
    long bytesOutPerSecond,
    long requestsPerSecond,
    List<Integer> clientSlots) {
  public static final HomeLoad EMPTY = new HomeLoad(0, 0, 0, List.of());
}
