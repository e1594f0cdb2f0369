package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Homes;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.StreamClient.Anomalies;
import io.tidelog.system.compatibility.StreamClient.Variant;
import io.tidelog.tools.harness.ClusterHarness;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock clients with a home, while their partitions and coordinators change owners. */
class HomeBrokerTest {
  private static final int BROKER_COUNT = 3;
  private static final int PARTITION_COUNT = 6;

  private final List<StreamClient> clients = new ArrayList<>();
  private static KafkaFixture fixture;
  private static ClusterHarness harness;

  @BeforeAll
  static void startCluster() {
    Programs.requirePrecondition(
        ClientProgram.KAFKAJS.isInstalled() && Files.exists(ClientProgram.PLATFORMATIC),
        "The clients are not installed; see .ci/install-clients");
    fixture = new KafkaFixture(Map.of("balancer.enabled", "false"));
    harness = new ClusterHarness(fixture.getCluster().getCluster());
  }

  @AfterAll
  static void stopCluster() {
    if (fixture != null) {
      harness.close();
      fixture.close();
    }
  }

  @AfterEach
  void stopClients() {
    clients.forEach(StreamClient::close);
  }

  @Test
  void hidesMovesAndAResize() throws IOException {
    startClients("moves");
    for (int round = 1; round < BROKER_COUNT; round++) {
      spreadPartitions(round, BROKER_COUNT);
    }
    harness.getCluster().scaleBrokers(BROKER_COUNT + 1);
    spreadPartitions(0, BROKER_COUNT + 1);
    harness.getCluster().scaleBrokers(BROKER_COUNT);

    stopProducers()
        .forEach((variant, actual) -> assertEquals(Anomalies.NONE, actual, variant.name()));
  }

  @Test
  void hidesAKillAndAFreezeOfOtherBrokers() throws IOException {
    startClients("kills");
    int homeId = findHomeId();
    String topic = clients.getFirst().topic;
    fixture.killAndReplaceBroker((homeId + 1) % BROKER_COUNT, topic);
    spreadPartitions(1, BROKER_COUNT);
    int frozenId = (homeId + 2) % BROKER_COUNT;
    fixture.getBroker(frozenId).pauseProcess();
    fixture.awaitTakeover(frozenId, topic);
    // Some of the other clients refresh their metadata every few seconds, also at the frozen
    // broker.
    StreamClient kafkaJs = clients.getFirst();
    int acknowledgedCount = kafkaJs.countAcknowledgements();
    TestCluster.waitUntil(
        "KafkaJS continues", () -> kafkaJs.countAcknowledgements() >= acknowledgedCount + 20);
    fixture.killAndReplaceBroker(frozenId, topic);

    stopProducers()
        .forEach((variant, actual) -> assertEquals(Anomalies.NONE, actual, variant.name()));
  }

  /** It always fails, but takes over a minute. */
  @Test
  @ExpectedFailure(bug = "newcomer-3", deterministic = false)
  void kafkaJsLeavesASilentHomeAfterItsRequestTimeout() {
    String topic = "silent-home";
    fixture.createTopic(topic, PARTITION_COUNT);
    clients.add(new StreamClient(Variant.KAFKAJS, fixture.getBootstrap(), topic));
    waitForAcknowledgements();
    int homeId = findHomeId();
    fixture.getBroker(homeId).pauseProcess();
    try {
      int acknowledgedCount = clients.getFirst().countAcknowledgements();
      Polling.sleepFor(Duration.ofSeconds(70));
      assertTrue(clients.getFirst().countAcknowledgements() >= acknowledgedCount + 20);
    } finally {
      fixture.killAndReplaceBroker(homeId, topic);
    }
  }

  /**
   * Prints the table of docs/reference/homes.md. The clients wait for up to a minute to rejoin
   * their groups.
   */
  @ParameterizedTest(name = "killed={0}")
  @ValueSource(booleans = {false, true})
  @EnabledIfSystemProperty(named = "tidelog.test.homeExits", matches = "true")
  void losesNoAcknowledgedRecordWhenTheHomeExits(boolean killed) throws IOException {
    startClients(killed ? "home-kill" : "home-restart");
    if (killed) {
      fixture.killAndReplaceBroker(findHomeId(), clients.getFirst().topic);
    } else {
      harness.getCluster().restartNode(Role.BROKER, findHomeId(), TestCluster.TIMEOUT);
    }

    Map<Variant, Anomalies> anomalies = stopProducers();
    anomalies.remove(Variant.KAFKAJS_WITHOUT_ACKS);
    anomalies.forEach((variant, actual) -> assertEquals(0, actual.lostCount(), variant.name()));
  }

  /** Prints the table of docs/guides/readers.md. A client's home is then one of the readers. */
  @Test
  @EnabledIfSystemProperty(named = "tidelog.test.homeExits", matches = "true")
  void losesNoAcknowledgedRecordThroughReaders() throws IOException {
    harness.getCluster().scaleReaders(2);
    startClients("readers", harness.getCluster().getReaderBootstrap());
    spreadPartitions(1, BROKER_COUNT);
    fixture.killAndReplaceBroker(0, clients.getFirst().topic);
    stopProducers()
        .forEach((variant, actual) -> assertEquals(Anomalies.NONE, actual, variant.name()));
    stopClients();
    clients.clear();

    startClients("reader-kills", harness.getCluster().getReaderBootstrap());
    for (int readerId = 0; readerId < 2; readerId++) {
      harness.getCluster().getNode(Role.READER, readerId).killProcess();
      waitForAcknowledgements();
      harness.getCluster().scaleReaders(2);
    }
    Map<Variant, Anomalies> anomalies = stopProducers();
    anomalies.remove(Variant.KAFKAJS_WITHOUT_ACKS);
    anomalies.forEach((variant, actual) -> assertEquals(0, actual.lostCount(), variant.name()));
  }

  private void startClients(String topicPrefix) {
    startClients(topicPrefix, fixture.getBootstrap());
  }

  private void startClients(String topicPrefix, String bootstrap) {
    for (Variant variant : Variant.listAvailableVariants()) {
      String topic = topicPrefix + "-" + variant;
      fixture.createTopic(topic, PARTITION_COUNT);
      clients.add(new StreamClient(variant, bootstrap, topic));
    }
    waitForAcknowledgements();
    spreadPartitions(0, BROKER_COUNT);
  }

  /** Each {@code round} gives every partition, those of the coordinators too, another owner. */
  private void spreadPartitions(int round, int brokerCount) {
    harness.assignPartitions(
        harness.listPartitionIds(_ -> true).stream()
            .collect(
                Collectors.toMap(
                    id -> id, id -> (PartitionIds.getPartitionIndex(id) + round) % brokerCount)));
    waitForAcknowledgements();
  }

  private void waitForAcknowledgements() {
    Map<StreamClient, Integer> initialCounts =
        clients.stream()
            .collect(Collectors.toMap(client -> client, StreamClient::countAcknowledgements));
    initialCounts.forEach(
        (client, count) ->
            TestCluster.waitUntil(
                client.variant + " has further acknowledgements",
                () -> client.countAcknowledgements() >= count + 20));
  }

  private Map<Variant, Anomalies> stopProducers() throws IOException {
    waitForAcknowledgements();
    for (StreamClient client : clients) {
      client.stopProducer();
    }
    Map<Variant, Anomalies> anomalies = new EnumMap<>(Variant.class);
    for (StreamClient client : clients) {
      anomalies.put(client.variant, client.countAnomalies(fixture));
      System.out.printf(
          "%s: %d acknowledged, %s%n",
          client.topic, client.countAcknowledgements(), anomalies.get(client.variant));
    }
    return anomalies;
  }

  private static int findHomeId() {
    int slot =
        Homes.computeSlot(InetAddress.getLoopbackAddress().getAddress(), StreamClient.CLIENT_ID);
    return harness.getAdmin().fetchView().selectHome(slot, _ -> true).brokerId();
  }
}
