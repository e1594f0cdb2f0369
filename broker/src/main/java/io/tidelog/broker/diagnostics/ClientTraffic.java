package io.tidelog.broker.diagnostics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.NetUtil;
import io.tidelog.broker.diagnostics.ClientCounters.Totals;
import io.tidelog.broker.diagnostics.Diagnostics.Client;
import io.tidelog.broker.diagnostics.Diagnostics.ClientRate;
import io.tidelog.broker.network.ClientState;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Sums the counters of the connections by client, principal and zone. Its memory is bounded by the
 * open connections, and by those that have closed since the last sample. Thread-safe.
 */
public final class ClientTraffic {
  /** Receives the increase of a principal's counters. */
  public interface PrincipalListener {
    void addTraffic(
        String principal,
        long producedBytes,
        long producedRecordCount,
        long fetchedBytes,
        long errorCount);
  }

  /** Further clients of one interval are summed by their principal and address. */
  static final int MAX_CLIENT_COUNT = 8192;

  static final String OTHER_CLIENTS = "(other)";
  private static final int REPORTED_CLIENT_COUNT = 100;

  /** {@code address} is null for a client that another broker forwards. */
  private record Source(Client client, @Nullable InetAddress address, ClientCounters counters) {}

  private static final class Usage {
    Totals totals = Totals.ZERO;
    int connectionCount;
  }

  private final Map<ClientState, ClientCounters> countersByConnection = new ConcurrentHashMap<>();
  private final Queue<Source> closedSources = new ConcurrentLinkedQueue<>();
  private final PrincipalListener principalListener;
  private volatile @Nullable ZoneTraffic zones;

  @GuardedBy("this")
  private final Map<Client, Usage> usageByClient = new HashMap<>();

  @GuardedBy("this")
  private List<ClientRate> previousRates = List.of();

  private volatile List<ClientRate> recentRates = List.of();

  public ClientTraffic(PrincipalListener principalListener) {
    this.principalListener = principalListener;
  }

  /** Returns the same counters for each call with one connection. */
  public ClientCounters getCounters(ClientState connection) {
    var created = new ClientCounters();
    ClientCounters existing = countersByConnection.putIfAbsent(connection, created);
    if (existing != null) {
      return existing;
    }
    connection.addCloseListener(
        () -> {
          // In this order, a sample misses no connection. Taking an increase twice is harmless.
          closedSources.add(createSource(connection, created));
          countersByConnection.remove(connection);
        });
    return created;
  }

  void setZones(ZoneTraffic newZones) {
    zones = newZones;
  }

  /** Passes on what the connections have counted since the previous call. */
  public synchronized void collectCounters() {
    usageByClient.values().forEach(usage -> usage.connectionCount = 0);
    countersByConnection.forEach(
        (connection, counters) -> addIncrease(createSource(connection, counters), 1));
    for (Source source = closedSources.poll(); source != null; source = closedSources.poll()) {
      addIncrease(source, 0);
    }
  }

  /** Ends an interval of {@code durationNs}. The rates are the mean of the last two. */
  synchronized void finishInterval(long durationNs) {
    collectCounters();
    double scale = 0.5e9 / (double) durationNs;
    List<ClientRate> rates =
        ClientRate.selectBusiest(
            usageByClient.entrySet().stream()
                .filter(entry -> entry.getValue().totals.requestCount() > 0)
                .map(entry -> computeRate(entry.getKey(), entry.getValue(), scale))
                .toList(),
            REPORTED_CLIENT_COUNT);
    usageByClient.clear();
    Map<Client, ClientRate> sums = new HashMap<>();
    rates.forEach(rate -> sums.put(rate.client(), rate));
    for (ClientRate rate : previousRates) {
      sums.merge(
          rate.client(),
          new ClientRate(
              rate.client(),
              rate.bytesInPerSecond(),
              rate.bytesOutPerSecond(),
              rate.requestsPerSecond(),
              rate.errorsPerSecond(),
              0),
          ClientRate::addRate);
    }
    previousRates = rates;
    recentRates = ClientRate.selectBusiest(sums.values(), REPORTED_CLIENT_COUNT);
  }

  /** Returns the busiest clients, in the order of their bytes. */
  List<ClientRate> getRecentRates() {
    return recentRates;
  }

  @GuardedBy("this")
  private void addIncrease(Source source, int connectionCount) {
    Totals increase = source.counters().takeIncrease();
    Client client = source.client();
    if (!increase.equals(Totals.ZERO)) {
      principalListener.addTraffic(
          client.principal(),
          increase.producedBytes(),
          increase.producedRecordCount(),
          increase.fetchedBytes(),
          increase.errorCount());
      ZoneTraffic currentZones = zones;
      if (currentZones != null) {
        currentZones.addClientBytes(
            source.address(),
            source.counters().getRack(),
            increase.producedBytes(),
            increase.fetchedBytes());
      }
    }
    if (usageByClient.size() >= MAX_CLIENT_COUNT && !usageByClient.containsKey(client)) {
      client =
          usageByClient.size() < 2 * MAX_CLIENT_COUNT
              ? new Client(OTHER_CLIENTS, client.principal(), client.address())
              : new Client(OTHER_CLIENTS, OTHER_CLIENTS, OTHER_CLIENTS);
    }
    Usage usage = usageByClient.computeIfAbsent(client, _ -> new Usage());
    usage.totals = usage.totals.addTotals(increase, 1);
    usage.connectionCount += connectionCount;
  }

  private static ClientRate computeRate(Client client, Usage usage, double scale) {
    Totals totals = usage.totals;
    return new ClientRate(
        client,
        scale * (double) totals.producedBytes(),
        scale * (double) totals.fetchedBytes(),
        scale * (double) totals.requestCount(),
        scale * (double) totals.errorCount(),
        usage.connectionCount);
  }

  private static Source createSource(ClientState connection, ClientCounters counters) {
    RequestHeader header = connection.findLastHeader();
    Object principal =
        connection.getTenant() instanceof KafkaPrincipal named ? named : KafkaPrincipal.ANONYMOUS;
    return new Source(
        new Client(
            ClientCounters.truncateText(header == null ? null : header.clientId()),
            principal.toString(),
            NetUtil.toAddressString(connection.getAddress())),
        connection.isForwarded() ? null : connection.getAddress(),
        counters);
  }
}
