package io.tidelog.broker.network;

import io.tidelog.broker.compatibility.ClientFingerprint;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The client connection on which forwarded requests arrived. {@code ipAddress} and {@code port}
 * identify it as an ordered stream. Each request has the client id in its own header.
 *
 * @param forwarder null if the forwarder runs release 0.4.0
 */
public record RequestOrigin(
    String ipAddress,
    int port,
    String listenerName,
    short securityProtocolId,
    String principalType,
    String principalName,
    ClientFingerprint fingerprint,
    @Nullable Forwarder forwarder) {
  /**
   * The tunnel's first end, with its registration in the view of {@code viewVersion}. A reader has
   * no registration, and so NO_BROKER as its {@code brokerId}.
   */
  public record Forwarder(UUID tunnelId, int brokerId, long brokerEpoch, long viewVersion) {}

  /**
   * Marks a forwarded Produce request in which each batch is the oldest unanswered one of its
   * partition. A tunnel's responses are in order, so its correlation ids have no other use.
   */
  public static final int RESUMING_CORRELATION_ID = 1;

  /** Marks a forwarded Fetch request of a client that is over its quota, which reads no records. */
  public static final int THROTTLED_CORRELATION_ID = 2;
}
