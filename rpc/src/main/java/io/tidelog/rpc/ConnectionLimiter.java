package io.tidelog.rpc;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds a listener's connections without letting one peer lock out the others: above the limit, it
 * closes the oldest connection of the address that has the most. Thread-safe.
 */
public final class ConnectionLimiter {
  private final int maxConnectionCount;

  @GuardedBy("this")
  private final Map<InetAddress, SequencedSet<Channel>> channelsByAddress = new LinkedHashMap<>();

  @GuardedBy("this")
  private final Map<Channel, InetAddress> addressesByChannel = new HashMap<>();

  public ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  /** Counts {@code channel} until it closes or is removed. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when the socket closes.
  public synchronized void addChannel(Channel channel) {
    InetAddress address = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    addressesByChannel.put(channel, address);
    channelsByAddress.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(channel);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    if (addressesByChannel.size() > maxConnectionCount) {
      Channel evicted =
          Collections.max(channelsByAddress.values(), Comparator.comparingInt(SequencedSet::size))
              .getFirst();
      removeChannel(evicted);
      evicted.close();
    }
  }

  public synchronized void removeChannel(Channel channel) {
    InetAddress address = addressesByChannel.remove(channel);
    if (address != null) {
      channelsByAddress.computeIfPresent(
          address,
          (_, channels) -> {
            channels.remove(channel);
            return channels.isEmpty() ? null : channels;
          });
    }
  }
}
