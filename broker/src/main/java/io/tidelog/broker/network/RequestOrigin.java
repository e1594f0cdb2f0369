package io.tidelog.broker.network;

import io.tidelog.broker.compatibility.ClientFingerprint;

/**
 * The client connection on which forwarded requests arrived. {@code ipAddress} and {@code port}
 * identify it as an ordered stream. Each request has the client id in its own header.
 */
public record RequestOrigin(
    String ipAddress,
    int port,
    String listenerName,
    short securityProtocolId,
    String principalType,
    String principalName,
    ClientFingerprint fingerprint) {
  /**
   * Marks a forwarded Produce request in which each batch is the oldest unanswered one of its
   * partition. A tunnel's responses are in order, so its correlation ids have no other use.
   */
  public static final int RESUMING_CORRELATION_ID = 1;

  /** Marks a forwarded Fetch request of a client that is over its quota, which reads no records. */
  public static final int THROTTLED_CORRELATION_ID = 2;
}
