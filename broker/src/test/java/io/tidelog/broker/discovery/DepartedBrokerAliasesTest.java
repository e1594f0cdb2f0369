package io.tidelog.broker.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ClientStates;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DepartedBrokerAliasesTest {
  private final DepartedBrokerAliases aliases = new DepartedBrokerAliases(0);

  @BeforeEach
  void registerBrokers() {
    aliases.onViewChanged(
        new ClusterView(
            1,
            "cluster",
            Map.of(0, createBroker(0), 1, createBroker(1)),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of()));
  }

  @Test
  void answersOnlySustainedPollingOfAnAffectedVersion() {
    assertEquals(0, countAliases(createClient("4.4.0"), 0, 100));
    assertEquals(0, countAliases(createClient("4.3.0"), 0, 1));
    assertEquals(0, countAliases(createClient("4.3.0"), 0, 5000));
    assertEquals(1, countAliases(createClient("4.3.0"), 0, 100));
  }

  @Test
  void ignoresTheRequestsOfRepeatedListings() {
    ClientState client = createClient("4.0.0");
    for (int index = 0; index < 10; index++) {
      assertEquals(0, countAliases(client, SECONDS.toNanos(index), 1));
      listGroups(client, "admin");
    }
  }

  @Test
  void restrictsAndClosesConnectionsThatMayBelongToAnAlias() {
    ClientState polling = createClient("4.3.0");
    ClientState later = createClient("4.3.0");
    ClientState other = createClient("4.3.0");
    long nowNs = System.nanoTime();
    assertEquals(1, countAliases(polling, nowNs - SECONDS.toNanos(5), 100));

    assertThrows(MalformedRequestException.class, () -> listGroups(later, "admin"));
    listGroups(other, "other");
    assertTrue(ClientStates.shouldClose(polling, nowNs));
    assertFalse(ClientStates.shouldClose(later, nowNs));
    assertTrue(ClientStates.shouldClose(later, nowNs + SECONDS.toNanos(10)));
    assertFalse(ClientStates.shouldClose(other, nowNs + SECONDS.toNanos(10)));
    assertEquals(0, countAliases(createClient("4.3.0"), nowNs + SECONDS.toNanos(10), 100));
  }

  /** Sends 20 Metadata requests without topics. */
  private int countAliases(ClientState client, long startNs, long intervalMs) {
    int aliasCount = 0;
    for (int index = 0; index < 20; index++) {
      KafkaRequest request =
          ClientStates.createRequest(
              client, "admin", new MetadataRequest.Builder(List.of(), true).build());
      aliasCount +=
          aliases
                  .addAliases(
                      request,
                      List.of(createBroker(0)),
                      startNs + MILLISECONDS.toNanos(index * intervalMs))
                  .size()
              - 1;
    }
    return aliasCount;
  }

  private void listGroups(ClientState client, String clientId) {
    aliases.checkRequest(
        ClientStates.createRequest(
            client, clientId, new ListGroupsRequest.Builder(new ListGroupsRequestData()).build()));
  }

  private static ClientState createClient(String version) {
    return ClientStates.createClient("apache-kafka-java", version);
  }

  private static Broker createBroker(int brokerId) {
    var address = new Address("127.0.0.1", 1 + brokerId);
    return new Broker(brokerId, 1, "host", address, address, Broker.Phase.ACTIVE);
  }
}
