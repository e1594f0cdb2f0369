package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.failover.RecordingProducer.Library;
import io.tidelog.system.protocol.Batches;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicRecreationTest {
  @RegisterExtension
  private static final FailoverFixture FIXTURE =
      new FailoverFixture(3, Map.of("auto.create.topics.enable", "false"));

  @ParameterizedTest
  @CsvSource({"JAVA, false", "JAVA, true", "LIBRDKAFKA, false", "LIBRDKAFKA, true"})
  void producerContinuesInRecreatedTopic(Library library, boolean transactional)
      throws InterruptedException {
    String topic = "recreated-" + library + "-" + transactional;
    Map<String, Object> config = transactional ? Map.of("transactional.id", topic) : Map.of();
    try (var producer = new RecordingProducer(library, FIXTURE.cluster.getBootstrap(), config)) {
      if (transactional) {
        producer.client.initTransactions();
      }
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        var _ = FIXTURE.createTopic(topic, 1, brokerId);
        // librdkafka fails sends locally from seeing the deletion until its next metadata refresh.
        Thread.sleep(library == Library.LIBRDKAFKA ? 1500 : 0);
        if (transactional) {
          producer.client.beginTransaction();
        }
        List<String> values = List.of("a" + brokerId, "b" + brokerId, "c" + brokerId);
        values.forEach(value -> producer.sendValue(topic, 0, value));
        producer.waitForAcknowledgements();
        if (transactional) {
          producer.client.commitTransaction();
        }

        assertEquals(values, readValues(topic, values.size()));
        assertEquals(Errors.NONE, deleteTopic(topic, 60_000));
      }
    }
  }

  @Test
  void confirmsDeletionOnlyAfterPausedOwnerHasStoppedAppends() {
    var _ = FIXTURE.createTopic("paused", 1, 2);
    try (var owner = new WireClient(FIXTURE.cluster.getKafkaAddress(2))) {
      FIXTURE.getBroker(2).pauseProcess();
      try {
        assertDeletionIsPending("paused");
      } finally {
        FIXTURE.getBroker(2).resumeProcess();
      }
      waitUntil("the topic is deleted", () -> !hasTopic("paused"));

      ProduceResponseData response =
          owner.callBroker(Batches.createProduceRequest("paused", Batches.createBatch("late")), 9);
      Errors error = Errors.forCode(Batches.getOnlyResult(response).errorCode());
      assertTrue(
          error == Errors.NOT_LEADER_OR_FOLLOWER || error == Errors.UNKNOWN_TOPIC_OR_PARTITION,
          error::name);
    }
  }

  @Test
  void confirmsDeletionOnlyAfterWalOfUnreachableOwnerIsFenced() {
    var _ = FIXTURE.createTopic("unfenced", 1, 2);
    Wal wal = FIXTURE.getWal(2).wal();
    FIXTURE.setVolumeStalled(wal, true);
    try {
      FIXTURE.getBroker(2).killProcess();
      var _ = FIXTURE.waitForRecoverer(wal, 2);
      assertDeletionIsPending("unfenced");
    } finally {
      FIXTURE.setVolumeStalled(wal, false);
    }
    waitUntil("the topic is deleted", () -> !hasTopic("unfenced"));
  }

  /** From version 2.1, librdkafka would otherwise keep sending to the deleted topic's leader. */
  @Test
  void startsRecreatedTopicAboveItsFormerLeaderEpochsAndRecoversItsFirstTail() {
    var _ = FIXTURE.createTopic("epochs", 1, 1);
    FIXTURE.moveTopic("epochs", 0);
    int formerEpoch = FIXTURE.getPartitions("epochs").getFirst().leaderEpoch();
    assertEquals(Errors.NONE, deleteTopic("epochs", 60_000));
    try (Admin admin = FIXTURE.cluster.createKafkaAdmin();
        var producer =
            new RecordingProducer(Library.JAVA, FIXTURE.cluster.getBootstrap(), Map.of())) {
      KafkaClients.getResult(
          admin.createTopics(List.of(new NewTopic("epochs", Map.of(0, List.of(2))))).all());
      assertEquals(formerEpoch + 1, FIXTURE.getPartitions("epochs").getFirst().leaderEpoch());
      producer.sendValue("epochs", 0, "first");
      producer.waitForAcknowledgements();
    }

    FIXTURE.getBroker(2).killProcess();

    assertEquals(List.of("first"), readValues("epochs", 1));
  }

  private static void assertDeletionIsPending(String topic) {
    assertEquals(Errors.REQUEST_TIMED_OUT, deleteTopic(topic, 1000));
    assertTrue(hasTopic(topic));
  }

  private static boolean hasTopic(String topic) {
    return FIXTURE.admin.fetchView().topicsByName().containsKey(topic);
  }

  private static Errors deleteTopic(String topic, int timeoutMs) {
    try (var client = new WireClient(FIXTURE.cluster.getKafkaAddress(0))) {
      DeleteTopicsResponseData response =
          client.callBroker(
              new DeleteTopicsRequestData().setTopicNames(List.of(topic)).setTimeoutMs(timeoutMs),
              5);
      return Errors.forCode(response.responses().iterator().next().errorCode());
    }
  }

  private static List<String> readValues(String topic, int recordCount) {
    return KafkaClients.readRecords(FIXTURE.cluster.getBootstrap(), topic, recordCount).stream()
        .map(ConsumerRecord::value)
        .toList();
  }
}
