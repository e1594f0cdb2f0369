package io.tidelog.broker.network;

import io.netty.channel.Channel;

/** Secures an accepted channel before it may carry requests. */
@FunctionalInterface
public interface ConnectionGate {
  /**
   * Runs on the channel's event loop. Sets the principal of {@code client} and then runs {@code
   * onAuthenticated} on that loop, or closes the channel.
   */
  void admitChannel(Channel channel, ClientState client, Runnable onAuthenticated);
}
