package io.tidelog.broker.diagnostics;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.diagnostics.Diagnostics.Client;
import io.tidelog.broker.diagnostics.Diagnostics.ClientRate;
import io.tidelog.broker.diagnostics.Diagnostics.ZoneRate;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ClientStates;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientTrafficTest {
  private static final long INTERVAL_NS = 1_000_000_000;

  private final Map<String, Long> producedBytesByPrincipal = new HashMap<>();
  private final ClientTraffic traffic =
      new ClientTraffic(
          (principal, producedBytes, _, _, _) ->
              producedBytesByPrincipal.merge(principal, producedBytes, Long::sum));

  @Test
  void findsTheBusiestClientAmongVeryManyShortConnections() {
    ClientState noisy = ClientStates.createClientAt("10.0.0.1", "noisy");
    for (int interval = 0; interval < 2; interval++) {
      traffic.getCounters(noisy).recordProduce(1_000_000, 1);
      for (int index = 0; index < 5 * ClientTraffic.MAX_CLIENT_COUNT; index++) {
        ClientState client = ClientStates.createClientAt("10.0.0.2", "random-" + index);
        traffic.getCounters(client).recordProduce(10, 1);
        ClientStates.closeClient(client);
      }
      traffic.finishInterval(INTERVAL_NS);
    }

    List<ClientRate> rates = traffic.getRecentRates();
    assertEquals(
        new ClientRate(new Client("noisy", "User:ANONYMOUS", "10.0.0.1"), 1_000_000, 0, 1, 0, 1),
        rates.getFirst());
    assertEquals(
        new Client(ClientTraffic.OTHER_CLIENTS, "User:ANONYMOUS", "10.0.0.2"),
        rates.get(1).client());
    assertTrue(rates.size() <= 200);
    assertEquals(
        Map.of("User:ANONYMOUS", 2_000_000L + 100L * ClientTraffic.MAX_CLIENT_COUNT),
        producedBytesByPrincipal);
  }

  @Test
  void takesAClientsZoneFromItsSubnetOrElseFromItsRack() {
    var zones =
        new ZoneTraffic(
            new Settings(Map.of("node.zone", "a", "zone.networks", "b=10.0.16.0/20")),
            new PrometheusRegistry());
    traffic.setZones(zones);
    traffic.getCounters(ClientStates.createClientAt("10.0.17.1", "producer")).recordProduce(1, 1);
    traffic.getCounters(ClientStates.createClientAt("::1", "producer")).recordProduce(2, 1);
    ClientCounters consumer =
        traffic.getCounters(ClientStates.createClientAt("10.0.0.1", "consumer"));
    consumer.setRack("c");
    consumer.recordFetch(3);
    traffic.collectCounters();
    zones.finishInterval(INTERVAL_NS);

    assertEquals(
        Set.of(
            new ZoneRate("produce", "a", "b", 1),
            new ZoneRate("produce", "a", "", 2),
            new ZoneRate("fetch", "a", "c", 3)),
        Set.copyOf(zones.getRecentRates()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a=10.0.0.0", "a=host/8", "a=10.0.0.0/33", "=10.0.0.0/8"})
  void refusesAMalformedSubnet(String text) {
    assertThrows(
        ConfigurationException.class,
        () -> new Settings(Map.of("zone.networks", text)).getValue(ZoneTraffic.NETWORKS));
  }
}
