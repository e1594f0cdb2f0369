package io.tidelog.broker.membership;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.tidelog.metadata.model.BrokerHealth;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the round-trip time to client hosts from the kernel's TCP statistics. A client that stops
 * reading closes its receive window and causes no retransmission, so it does not count as slow.
 */
final class ClientPathSampler {
  private static final Logger LOG = LoggerFactory.getLogger(ClientPathSampler.class);
  private static final int MAX_CONNECTION_COUNT = 1_024;
  private static final int MAX_ACTIVE_CONNECTION_COUNT = 96;
  private static final int MAX_HOST_COUNT = 32;
  private static final long MAX_IDLE_TIME_MS = 1_000;

  /** The consecutive retransmission timeouts, 0.6 s or more, of a path that delivers nothing. */
  private static final int UNREACHABLE_RETRANSMISSION_COUNT = 2;

  private ClientPathSampler() {}

  /** Returns the time of each host's fastest connection with traffic, by its address's hash. */
  static Map<Integer, Integer> measureRoundTrips(Collection<Channel> channels) {
    var roundTripMsByHash = new TreeMap<Integer, Integer>();
    var info = new EpollTcpInfo();
    Iterator<Channel> iterator = channels.iterator();
    int activeCount = 0;
    for (int count = 0;
        count < MAX_CONNECTION_COUNT
            && activeCount < MAX_ACTIVE_CONNECTION_COUNT
            && iterator.hasNext();
        count++) {
      var channel = (EpollSocketChannel) iterator.next();
      InetSocketAddress address = channel.remoteAddress();
      try {
        channel.tcpInfo(info);
      } catch (ChannelException e) {
        LOG.debug("The connection from address={} closed while it was sampled", address, e);
        continue;
      }
      boolean unreachable = info.retransmits() >= UNREACHABLE_RETRANSMISSION_COUNT;
      if (address != null && (unreachable || info.lastDataSent() < MAX_IDLE_TIME_MS)) {
        activeCount++;
        long roundTripMs =
            unreachable ? Long.MAX_VALUE : TimeUnit.MICROSECONDS.toMillis(info.rtt());
        roundTripMsByHash.merge(
            address.getAddress().hashCode(),
            Math.clamp(roundTripMs, 0, BrokerHealth.MAX_ROUND_TRIP_MS),
            Math::min);
        if (roundTripMsByHash.size() > MAX_HOST_COUNT) {
          roundTripMsByHash.pollLastEntry();
        }
      }
    }
    return roundTripMsByHash;
  }
}
