package io.tidelog.broker.network;

import org.jspecify.annotations.Nullable;

/**
 * The memory of a connection that has closed, and whose Produce requests with acks=0 remain. No
 * connection limit counts it, so it has a budget of its own. Confined to the connection's loop.
 */
final class ClosedConnectionCharge {
  private final ListenerResources resources;
  private final Object tenant;

  /** The charge to {@code closedConnectionMemory}, beside that of the input. */
  private long chargedBytes;

  /** The reservation in {@code throttledShares}. */
  private long throttledBytes;

  private ClosedConnectionCharge(ListenerResources resources, Object tenant, long chargedBytes) {
    this.resources = resources;
    this.tenant = tenant;
    this.chargedBytes = chargedBytes;
  }

  /** Charges {@code requests} and {@code input}, or returns null if they must be dropped. */
  static @Nullable ClosedConnectionCharge tryCharge(
      Connection connection, PendingResponses requests, RequestInput input) {
    MemoryBudget memory = connection.getResources().closedConnectionMemory();
    Object tenant = connection.getClient().getTenant();
    if (input.getOtherUsedBytes(memory) >= memory.getLimitBytes()) {
      if (!requests.isEmpty() || input.getPendingInput().isReadable()) {
        Connection.CLIENT_LOGGER.logEvent(
            tenant,
            () ->
                "Dropping the requests of a closed connection of %s: closed connections already hold %d bytes"
                    .formatted(tenant, memory.getUsedBytes()));
      }
      return null;
    }
    long sizeBytes = RequestInput.SMALL_BUFFER_BYTES + requests.sumChargedBytes();
    memory.addUsage(sizeBytes);
    input.setMemory(memory);
    return new ClosedConnectionCharge(connection.getResources(), tenant, sizeBytes);
  }

  /** Charges a request that has started after the close, and so has left the input. */
  void addRequest(PendingResponse request) {
    chargedBytes += request.getChargedBytes();
    resources.closedConnectionMemory().addUsage(request.getChargedBytes());
  }

  /**
   * A throttled connection holds its memory for its whole throttle time. Returns false if its share
   * is exhausted, so that it must drop its requests before other clients lose theirs.
   */
  boolean reserveThrottledShare(int inputBytes) {
    if (throttledBytes > 0) {
      return true;
    }
    long sizeBytes = chargedBytes + inputBytes;
    if (resources.throttledShares().tryReserveBytes(tenant, sizeBytes)) {
      throttledBytes = sizeBytes;
      return true;
    }
    Connection.CLIENT_LOGGER.logEvent(
        tenant,
        () ->
            "Dropping the throttled requests of a closed connection of %s: a further %d bytes exceed the throttled connections' share of %s"
                .formatted(tenant, sizeBytes, ListenerSettings.REQUEST_MEMORY_BYTES.key()));
    return false;
  }

  void releaseMemory() {
    resources.closedConnectionMemory().addUsage(-chargedBytes);
    if (throttledBytes > 0) {
      resources.throttledShares().releaseBytes(tenant, throttledBytes);
    }
  }
}
