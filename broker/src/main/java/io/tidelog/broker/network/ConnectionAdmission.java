package io.tidelog.broker.network;

import io.netty.channel.Channel;

/** Decides whether, when and as whom an accepted channel may carry requests. */
public interface ConnectionAdmission {
  /**
   * Returns whether the listener uses TLS or SASL, whose handlers keep the buffers that they read.
   */
  boolean requiresHandshake(String listenerName);

  /**
   * Runs on the channel's event loop. Sets the principal of {@code client} and then runs {@code
   * onAdmitted} on that loop, or closes the channel.
   */
  void admitChannel(Channel channel, ClientState client, Runnable onAdmitted);

  /** Counts either end of a tunnel of {@code client} against a limit, at which it closes one. */
  void admitTunnel(Channel channel, ClientState client);
}
