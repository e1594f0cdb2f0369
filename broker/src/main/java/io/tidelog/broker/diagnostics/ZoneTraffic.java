package io.tidelog.broker.diagnostics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts a broker's record bytes by the zone of their other end. Thread-safe. */
public final class ZoneTraffic {
  /** A subnet, and the zone of its hosts. */
  public record Network(String zone, IpSubnetFilterRule subnet) {}

  public static final Setting<List<Network>> NETWORKS =
      Setting.of(
          "zone.networks",
          "",
          "The zones of the clients' subnets, such as a=10.0.0.0/20,b=10.0.16.0/20, for the report of traffic between zones. Without it, only consumers with client.rack have a known zone.",
          ZoneTraffic::parseNetworks);

  /** Clients choose their racks, so further ones count as unknown. */
  private static final int MAX_SERIES_COUNT = 64;

  private record Key(String traffic, String peerZone) {}

  private final String brokerZone;
  private final List<Network> networks;

  @GuardedBy("this")
  private final Map<Key, Long> bytesByKey = new HashMap<>();

  @GuardedBy("this")
  private Map<Key, Long> previousBytesByKey = Map.of();

  private volatile List<Diagnostics.ZoneRate> recentRates = List.of();

  ZoneTraffic(Settings settings, PrometheusRegistry registry) {
    brokerZone = settings.getValue(NodeSettings.ZONE);
    networks = settings.getValue(NETWORKS);
    CounterWithCallback.builder()
        .name("tidelog_zone_bytes_total")
        .help(
            "Bytes of produced and fetched batches and of WAL writes, by the zone of their other end")
        .labelNames("traffic", "peer_zone", "crosses_zones")
        .callback(
            callback ->
                copyCounts()
                    .forEach(
                        (key, sizeBytes) ->
                            callback.call(
                                (double) sizeBytes,
                                key.traffic(),
                                key.peerZone().isEmpty() ? "unknown" : key.peerZone(),
                                key.peerZone().isEmpty() || brokerZone.isEmpty()
                                    ? "unknown"
                                    : String.valueOf(!key.peerZone().equals(brokerZone)))))
        .register(registry);
  }

  /** {@code address} is null if another broker is between the client and this one. */
  void addClientBytes(
      @Nullable InetAddress address, String rack, long producedBytes, long fetchedBytes) {
    String zone =
        address == null
            ? ""
            : networks.stream()
                .filter(network -> network.subnet().matches(new InetSocketAddress(address, 0)))
                .map(Network::zone)
                .findFirst()
                .orElse(rack);
    addBytes("produce", zone, producedBytes);
    addBytes("fetch", zone, fetchedBytes);
  }

  synchronized void addBytes(String traffic, String peerZone, long sizeBytes) {
    if (sizeBytes > 0) {
      var key = new Key(traffic, peerZone);
      boolean listed = bytesByKey.size() < MAX_SERIES_COUNT || bytesByKey.containsKey(key);
      bytesByKey.merge(listed ? key : new Key(traffic, ""), sizeBytes, Long::sum);
    }
  }

  synchronized void finishInterval(long durationNs) {
    List<Diagnostics.ZoneRate> rates = new ArrayList<>();
    for (var entry : bytesByKey.entrySet()) {
      long increase = entry.getValue() - previousBytesByKey.getOrDefault(entry.getKey(), 0L);
      if (increase > 0) {
        rates.add(
            new Diagnostics.ZoneRate(
                entry.getKey().traffic(),
                brokerZone,
                entry.getKey().peerZone(),
                1e9 * (double) increase / (double) durationNs));
      }
    }
    previousBytesByKey = copyCounts();
    recentRates = rates;
  }

  List<Diagnostics.ZoneRate> getRecentRates() {
    return recentRates;
  }

  private synchronized Map<Key, Long> copyCounts() {
    return Map.copyOf(bytesByKey);
  }

  private static List<Network> parseNetworks(String text) {
    List<Network> parsed = new ArrayList<>();
    for (String element : text.isBlank() ? new String[0] : text.split(",", -1)) {
      String[] parts = element.strip().split("[=/]", -1);
      if (parts.length != 3 || parts[0].isEmpty() || !parts[2].matches("\\d{1,3}")) {
        throw new IllegalArgumentException("expected ZONE=ADDRESS/BITS, separated by commas");
      }
      parsed.add(
          new Network(
              parts[0],
              new IpSubnetFilterRule(
                  InetAddress.ofLiteral(parts[1]),
                  Integer.parseInt(parts[2]),
                  IpFilterRuleType.ACCEPT)));
    }
    return List.copyOf(parsed);
  }
}
