package io.tidelog.broker.membership;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.tidelog.metadata.model.BrokerHealth;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the round-trip time to client hosts from the kernel's TCP statistics. A client that stops
 * reading closes its receive window and causes no retransmission, so it does not count as slow.
 * Confined to the monitor's thread.
 */
final class ClientPathSampler {
  private static final Logger LOG = LoggerFactory.getLogger(ClientPathSampler.class);
  private static final int MAX_CONNECTION_COUNT = 2_048;
  private static final int MAX_CONNECTIONS_PER_HOST = 1_024;
  private static final int MAX_ACTIVE_CONNECTIONS_PER_HOST = 16;
  private static final int MAX_PROBES_PER_HOST = 4;
  private static final long MAX_IDLE_TIME_MS = 1_000;

  /** Orders the hosts alike on all brokers, and independently of their subnets. */
  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  /** The consecutive retransmission timeouts, 0.6 s or more, of a path that delivers nothing. */
  private static final int UNREACHABLE_RETRANSMISSION_COUNT = 2;

  /** From this rate, a connection's own queue explains a round trip above MIN_QUEUE_DELAY_MS. */
  private static final long MIN_BULK_BYTES_PER_MS = 1_000;

  private static final long MIN_QUEUE_DELAY_MS = 50;

  /** The time in which the kernel's smoothed round-trip time recovers from a bulk transfer. */
  private static final long BULK_RECOVERY_NS = TimeUnit.SECONDS.toNanos(10);

  /** The components of {@link BrokerHealth} that describe client hosts. */
  record ClientPaths(
      Map<Integer, Integer> roundTripMsByHash, Map<Integer, Integer> contactAgeMsByHash) {}

  /** The best values among one host's connections. */
  private static final class HostSample {
    long roundTripMs = Long.MAX_VALUE;
    long contactAgeMs = Long.MAX_VALUE;
    int connectionCount;
    int activeCount;
    int probeCount;
    boolean retransmitting;
    boolean probeFailed;
    boolean bulkTransfer;
  }

  private final Function<EpollSocketChannel, TcpStatistics> statisticsReader;
  private final Map<Integer, Long> bulkTimeNsByHash = new HashMap<>();
  private Map<Channel, KeepaliveProbe> probesByChannel = new HashMap<>();

  ClientPathSampler(Function<EpollSocketChannel, TcpStatistics> statisticsReader) {
    this.statisticsReader = statisticsReader;
  }

  /**
   * Samples the hosts that have traffic or had it in an earlier call. Must be called periodically.
   */
  ClientPaths measureRoundTrips(Collection<Channel> channels) {
    long nowNs = System.nanoTime();
    bulkTimeNsByHash.values().removeIf(timeNs -> nowNs - timeNs > BULK_RECOVERY_NS);
    Map<Channel, KeepaliveProbe> previousProbes = probesByChannel;
    probesByChannel = new HashMap<>();
    var paths = new ClientPaths(new HashMap<>(), new HashMap<>());
    int hostCount = 0;
    int connectionCount = 0;
    for (Map.Entry<Integer, List<EpollSocketChannel>> entry : groupByHost(channels).entrySet()) {
      int hash = entry.getKey();
      HostSample host = sampleHost(entry.getValue(), previousProbes);
      if (host.bulkTransfer) {
        bulkTimeNsByHash.put(hash, nowNs);
      }
      boolean answering = host.contactAgeMs != Long.MAX_VALUE;
      if (host.activeCount == 0 && (host.retransmitting || (host.probeFailed && !answering))) {
        paths.roundTripMsByHash().put(hash, BrokerHealth.MAX_ROUND_TRIP_MS);
        hostCount++;
      } else if (answering) {
        paths.contactAgeMsByHash().put(hash, Math.clamp(host.contactAgeMs, 0, Integer.MAX_VALUE));
        if (host.activeCount > 0 && !bulkTimeNsByHash.containsKey(hash)) {
          paths
              .roundTripMsByHash()
              .put(hash, Math.clamp(host.roundTripMs, 0, BrokerHealth.MAX_ROUND_TRIP_MS));
        }
        hostCount++;
      }
      connectionCount += host.connectionCount;
      if (hostCount == BrokerHealth.MAX_CLIENT_HOST_COUNT
          || connectionCount >= MAX_CONNECTION_COUNT) {
        break;
      }
    }
    previousProbes.values().forEach(KeepaliveProbe::stopProbing);
    return paths;
  }

  private static Map<Integer, List<EpollSocketChannel>> groupByHost(Collection<Channel> channels) {
    var channelsByHash =
        new TreeMap<Integer, List<EpollSocketChannel>>(
            Comparator.comparingInt(hash -> hash * HASH_MULTIPLIER));
    for (Channel channel : channels) {
      if (channel.remoteAddress() instanceof InetSocketAddress address) {
        channelsByHash
            .computeIfAbsent(address.getAddress().hashCode(), _ -> new ArrayList<>())
            .add((EpollSocketChannel) channel);
        if (channelsByHash.size() > MAX_CONNECTION_COUNT) {
          channelsByHash.pollLastEntry();
        }
      }
    }
    return channelsByHash;
  }

  /** Moves the probes that continue from {@code previousProbes} to probesByChannel. */
  private HostSample sampleHost(
      List<EpollSocketChannel> channels, Map<Channel, KeepaliveProbe> previousProbes) {
    var host = new HostSample();
    host.probeCount = (int) channels.stream().filter(previousProbes::containsKey).count();
    for (EpollSocketChannel channel : channels) {
      try {
        sampleConnection(channel, host, previousProbes);
      } catch (ChannelException e) {
        LOG.debug("channel={} closed while it was sampled", channel, e);
      }
      if (++host.connectionCount == MAX_CONNECTIONS_PER_HOST
          || host.activeCount == MAX_ACTIVE_CONNECTIONS_PER_HOST) {
        break;
      }
    }
    return host;
  }

  private void sampleConnection(
      EpollSocketChannel channel, HostSample host, Map<Channel, KeepaliveProbe> previousProbes) {
    TcpStatistics statistics = statisticsReader.apply(channel);
    boolean retransmitting = statistics.retransmissionCount() >= UNREACHABLE_RETRANSMISSION_COUNT;
    boolean active = !retransmitting && statistics.sendAgeMs() < MAX_IDLE_TIME_MS;
    KeepaliveProbe probe = previousProbes.remove(channel);
    if (probe == null && active && host.probeCount < MAX_PROBES_PER_HOST) {
      probe = new KeepaliveProbe(channel);
      host.probeCount++;
    }
    if (probe != null) {
      probesByChannel.put(channel, probe);
      probe.recordSample(statistics);
      host.probeFailed |= probe.hasFailed();
    }
    host.retransmitting |= retransmitting;
    if (active || (probe != null && !probe.isOverdue() && !retransmitting)) {
      host.contactAgeMs = Math.min(host.contactAgeMs, statistics.contactAgeMs());
    }
    if (active) {
      long roundTripMs = statistics.roundTripMs();
      host.activeCount++;
      host.roundTripMs = Math.min(host.roundTripMs, roundTripMs);
      host.bulkTransfer |=
          roundTripMs >= MIN_QUEUE_DELAY_MS
              && statistics.unacknowledgedBytes() >= MIN_BULK_BYTES_PER_MS * roundTripMs;
    }
  }
}
