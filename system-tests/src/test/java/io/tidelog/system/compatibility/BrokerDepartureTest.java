package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stock clients that have cached a broker which then leaves, or loses its coordinator. */
class BrokerDepartureTest {
  private static final int DEPARTING_ID = 2;

  @AutoClose
  private static final KafkaFixture FIXTURE =
      new KafkaFixture(
          Map.of(
              // The departing broker is then no client's home.
              "autoscale.min.brokers",
              "2",
              "balancer.enabled",
              "false",
              "broker.suspicion.timeout.ms",
              "60000",
              "broker.session.timeout.ms",
              "60000"));

  @BeforeEach
  void assignCoordinators() {
    restoreBrokers();
    var _ = FIXTURE.findCoordinator(CoordinatorType.GROUP, "key");
    var _ = FIXTURE.findCoordinator(CoordinatorType.TRANSACTION, "key");
    FIXTURE.moveTopics(DEPARTING_ID, Topic.CONSUMER_OFFSETS);
    FIXTURE.moveTopics(0, Topic.TRANSACTION_STATE);
  }

  @Test
  void releasesLibrdkafkaFromItsKilledGroupCoordinator() throws IOException {
    try (CommandRun client = startProducer("confluent_kafka_offsets.py", "librdkafka")) {
      runStep(client, 1);
      killBroker();
      runStep(client, 2);
      assertCommitted("librdkafka", List.of("1", "2"));
    }
  }

  /** The kill reaches some producers between AddOffsetsToTxn and TxnOffsetCommit. */
  @Test
  @ExpectedFailure(bug = "J5", deterministic = false)
  void releasesLibrdkafkaFromAKilledBrokerWithBothCoordinators() throws IOException {
    FIXTURE.moveTopics(DEPARTING_ID, Topic.TRANSACTION_STATE);
    try (CommandRun client = startProducer("confluent_kafka_concurrent_offsets.py", "both")) {
      runStep(client, 1);
      killBroker();
      runStep(client, 2);
    }
  }

  @Test
  void commitsOffsetsOfKafkaPythonAfterItsCoordinatorMovesAndReturns() throws IOException {
    FIXTURE.moveTopics(0, Topic.CONSUMER_OFFSETS);
    try (CommandRun client = startProducer("kafka_python_offsets.py", "moved")) {
      runStep(client, 1);
      FIXTURE.moveTopics(1, Topic.CONSUMER_OFFSETS);
      runStep(client, 2);
      FIXTURE.moveTopics(0, Topic.CONSUMER_OFFSETS);
      FIXTURE.moveTopics(1, Topic.TRANSACTION_STATE);
      runStep(client, 3);
      assertCommitted("moved", List.of("1", "2", "3"));
    }
  }

  @Test
  void commitsOffsetsOfKafkaPythonAfterItsCoordinatorIsKilled()
      throws IOException, InterruptedException {
    try (CommandRun client = startProducer("kafka_python_offsets.py", "killed")) {
      runStep(client, 1);
      killBroker();
      startStep(client, 2);
      client.getProcess().getOutputStream().close();
      assertTrue(client.getProcess().waitFor(5, TimeUnit.SECONDS), client::toString);
      assertCommitted("killed", List.of("1", "2"));
    }
  }

  /** In step 2 the client notices the closed connection, and in step 3 the returned broker. */
  @Test
  @ExpectedFailure(bug = "adapters-5", deterministic = false)
  void reconnectsTheKafkaPythonAdminClientToARestartedBroker() throws IOException {
    try (CommandRun client = startProducer("kafka_python_list_groups.py", "listed")) {
      runStep(client, 1);
      killBroker();
      runStep(client, 2);
      restoreBrokers();
      runStep(client, 3);
      assertTrue(client.getOutput().contains("step=3 error=None"), client::toString);
    }
  }

  @Test
  @ExpectedFailure(bug = "clients-6", deterministic = false)
  void releasesJavaAdminClientFromItsCachedLeader() throws IOException {
    Path library = Path.of("target/old-client/kafka-clients-4.3.0.jar");
    FIXTURE.createTopic("cached", 1);
    FIXTURE.moveTopics(DEPARTING_ID, "cached");
    try (var client =
        CommandRun.startCommand(
            new ProcessBuilder(
                KafkaClients.buildJavaCommand(
                    library + File.pathSeparator,
                    ListOffsetsMain.class.getName(),
                    List.of(FIXTURE.getBootstrap(), "cached"))))) {
      runStep(client, 1);
      killBroker();
      runStep(client, 2);
    }
  }

  @Test
  void listsTransactionsAfterABrokerHasJoined() {
    killBroker();
    try (Admin admin = createAdmin()) {
      var _ = getResult(admin.listTransactions().all());
      double responseCount = getResponseCount(admin);
      restoreBrokers();
      TestCluster.waitUntil(
          "the client has refreshed its brokers", () -> getResponseCount(admin) > responseCount);
      assertReachesEveryBroker(admin);
    }
  }

  @Test
  @ExpectedFailure(bug = "listener-2", deterministic = false)
  void listsTransactionsForTheFirstTimeAfterABrokerHasJoined() {
    killBroker();
    try (Admin admin = createAdmin()) {
      var _ = getResult(admin.listTopics().names());
      restoreBrokers();
      assertReachesEveryBroker(admin);
    }
  }

  @Test
  @ExpectedFailure(bug = "record-2", deterministic = false)
  void keepsAJavaProducerWhoseOnlyBootstrapBrokerFreezes() {
    FIXTURE.createTopic("frozen", 1);
    FIXTURE.moveTopics(DEPARTING_ID, "frozen");
    FIXTURE.createTopic("healthy", 1);
    FIXTURE.moveTopics(0, "healthy");
    var producer =
        KafkaClients.createProducer(
            FIXTURE.getCluster().getKafkaAddress(DEPARTING_ID).toString(),
            Map.of("request.timeout.ms", 1000));
    try (var admin = FIXTURE.getCluster().createClusterAdmin()) {
      getResult(producer.send(new ProducerRecord<>("frozen", "before")));
      getResult(producer.send(new ProducerRecord<>("healthy", "before")));
      FIXTURE.getBroker(DEPARTING_ID).pauseProcess();
      admin.submitCommand(
          new SupervisorCommand.FenceBroker(
              DEPARTING_ID, admin.fetchView().brokers().get(DEPARTING_ID).brokerEpoch()));
      FIXTURE.awaitTakeover(DEPARTING_ID, "frozen");
      // A Java client's Metadata waits until the broker has probed the frozen one.
      try (Admin observer = createAdmin()) {
        var _ = getResult(observer.listTopics().names());
      }
      var result = producer.send(new ProducerRecord<>("healthy", "after"));
      assertDoesNotThrow(() -> result.get(8, TimeUnit.SECONDS));
    } finally {
      producer.close(Duration.ZERO);
      killBroker();
    }
  }

  /** Each client starts with the frozen broker with a probability of 1/2. */
  @Test
  @ExpectedFailure(bug = "J4", deterministic = false)
  void releasesJavaAdminClientFromAnUnansweredHandshake() {
    String bootstrap =
        FIXTURE.getCluster().getKafkaAddress(0)
            + ","
            + FIXTURE.getCluster().getKafkaAddress(DEPARTING_ID);
    FIXTURE.getBroker(DEPARTING_ID).pauseProcess();
    List<Admin> admins = new ArrayList<>();
    try {
      while (admins.size() < 20) {
        admins.add(
            Admin.create(
                Map.of(
                    "bootstrap.servers", bootstrap,
                    "request.timeout.ms", 1000,
                    "socket.connection.setup.timeout.ms", 1000,
                    "default.api.timeout.ms", 10_000)));
      }
      var results = admins.stream().map(admin -> admin.listTopics().names()).toList();
      results.forEach(result -> assertDoesNotThrow(() -> result.get()));
    } finally {
      admins.forEach(admin -> admin.close(Duration.ZERO));
      killBroker();
    }
  }

  /** Avoids the bootstrap port, whose idle connections close and cause a refresh. */
  private static Admin createAdmin() {
    return Admin.create(
        Map.of("bootstrap.servers", FIXTURE.getCluster().getKafkaAddress(0).toString()));
  }

  private static void assertReachesEveryBroker(Admin admin) {
    assertDoesNotThrow(() -> admin.listTransactions().all().get());
  }

  /** Omits each connection's ApiVersions response. */
  private static double getResponseCount(Admin admin) {
    return getMetric(admin, "response-total") - getMetric(admin, "connection-creation-total");
  }

  private static double getMetric(Admin admin, String name) {
    return admin.metrics().entrySet().stream()
        .filter(entry -> entry.getKey().group().equals("admin-client-metrics"))
        .filter(entry -> entry.getKey().name().equals(name))
        .mapToDouble(entry -> (Double) entry.getValue().metricValue())
        .sum();
  }

  private static CommandRun startProducer(String script, String name) {
    Path python = Path.of("../.tools/python/bin/python");
    Programs.requirePrecondition(Files.exists(python), "Run .ci/install-clients");
    FIXTURE.createTopic(name, 1);
    FIXTURE.moveTopics(0, name);
    return CommandRun.startCommand(
        new ProcessBuilder(
            python.toString(),
            ClientProgram.SCRIPTS.resolve(script).toString(),
            FIXTURE.getBootstrap(),
            name));
  }

  private static void startStep(CommandRun client, int stepNumber) throws IOException {
    client.getProcess().getOutputStream().write((stepNumber + "\n").getBytes(UTF_8));
    client.getProcess().getOutputStream().flush();
  }

  private static void runStep(CommandRun client, int stepNumber) throws IOException {
    startStep(client, stepNumber);
    client.waitForOutput("completed=" + stepNumber);
  }

  private static void assertCommitted(String name, List<String> expectedValues) {
    assertEquals(expectedValues, FIXTURE.readCommittedValues(name));
    assertEquals(
        expectedValues.size(),
        FIXTURE.fetchCommittedOffsets(name).get(new TopicPartition(name, 0)).offset());
  }

  private static void killBroker() {
    FIXTURE.getBroker(DEPARTING_ID).killProcess();
    FIXTURE.awaitTakeover(DEPARTING_ID, Topic.CONSUMER_OFFSETS);
    waitForBrokerCount(DEPARTING_ID);
  }

  private static void restoreBrokers() {
    FIXTURE.getCluster().getCluster().startCluster();
    waitForBrokerCount(DEPARTING_ID + 1);
  }

  private static void waitForBrokerCount(int brokerCount) {
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      try (WireClient client = FIXTURE.connectTo(brokerId)) {
        TestCluster.waitUntil(
            "Metadata has brokerCount=" + brokerCount,
            () -> {
              MetadataResponseData response = client.callBroker(new MetadataRequestData(), 9);
              return response.brokers().size() == brokerCount;
            });
      }
    }
  }
}
