package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.failover.FailoverFixture.SEND_INTERVAL;
import static io.tidelog.system.failover.FailoverFixture.waitForProgress;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.VerifiedTopic;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned moves and drains under load. */
class MoveTest {

  @RegisterExtension
  private static final FailoverFixture FIXTURE = new FailoverFixture(3, Map.of());

  @Test
  void movesPartitionAwayAndBackWhileObjectStoreIsDown() throws Exception {
    VerifiedTopic topic = FIXTURE.createTopic("away-and-back", 1, 0);
    FIXTURE.setObjectStoreAvailable(false);
    try (var _ = topic.startLoad(SEND_INTERVAL);
        Admin admin = FIXTURE.cluster.createKafkaAdmin()) {
      for (int brokerId : List.of(1, 0, 2, 1, 0)) {
        waitForProgress(topic);
        admin
            .alterPartitionReassignments(
                Map.of(
                    new TopicPartition("away-and-back", 0),
                    Optional.of(new NewPartitionReassignment(List.of(brokerId)))))
            .all()
            .get();
        waitUntil(
            "the move completes",
            () -> FIXTURE.getLeaderIds("away-and-back").equals(List.of(brokerId)));
      }
      waitForProgress(topic);
    }
    topic.verifyRecords();
  }

  @Test
  void keepsFirstBatchesOfProducersThatStartWhileEveryPartitionMoves() {
    VerifiedTopic topic = FIXTURE.createTopic("moving", 24, 0);
    var producers =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 15).forEach(_ -> topic.produceRecords(300)),
            Thread::startVirtualThread);
    int moveCount = 0;
    while (!producers.isDone() || moveCount < 3) {
      FIXTURE.moveTopic("moving", ++moveCount % 3);
    }
    producers.join();
    topic.verifyRecords();
  }

  /** The commits of {@code close} and of a rebalance have the same partitions. */
  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aJavaConsumerCommitsAMovingPartitionAfterEveryPoll(String protocol) {
    verifyCommitsDuringMoves("commits-" + protocol, protocol);
  }

  @Test
  @ExpectedFailure(bug = "link-1", deterministic = false)
  void aJavaConsumerCommitsAMovingPartitionOfARecreatedTopicAfterEveryPoll() {
    FIXTURE.createTopic("recreated", 1, 0).produceRecords(10);
    try (Admin admin = FIXTURE.cluster.createKafkaAdmin()) {
      KafkaClients.getResult(admin.deleteTopics(List.of("recreated")).all());
    }
    verifyCommitsDuringMoves("recreated", "classic");
  }

  private static void verifyCommitsDuringMoves(String name, String protocol) {
    FIXTURE.createTopic(name, 1, 0).produceRecords(10);
    var partition = new TopicPartition(name, 0);
    Set<Set<TopicPartition>> committedSets = new HashSet<>();
    try (var consumer =
        KafkaClients.createConsumer(
            FIXTURE.cluster.getBootstrap(),
            Map.of(
                "group.id",
                name,
                "group.protocol",
                protocol,
                "client.id",
                "billing",
                "auto.offset.reset",
                "earliest"))) {
      consumer.assign(List.of(partition));
      KafkaClients.pollRecords(consumer, 10);
      var moves =
          CompletableFuture.runAsync(
              () -> List.of(1, 2, 0, 1).forEach(brokerId -> FIXTURE.moveTopic(name, brokerId)),
              Thread::startVirtualThread);
      while (!moves.isDone()) {
        var _ = consumer.poll(Duration.ZERO);
        consumer.commitAsync((offsets, _) -> committedSets.add(Set.copyOf(offsets.keySet())));
        consumer.commitSync();
      }
      moves.join();
    }
    assertEquals(Set.of(Set.of(partition)), committedSets);
  }

  @Test
  void drainsOnSigtermWithoutTakeover() {
    VerifiedTopic topic = FIXTURE.createTopic("terminated", 8, 2);
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      FIXTURE.getBroker(2).terminateProcess();
      waitForProgress(topic);
    }
    topic.verifyRecords();
    ClusterStatus status = FIXTURE.admin.describeCluster();
    assertEquals(Broker.Phase.DRAINED, status.brokers().get(2).broker().phase());
    assertTrue(
        status.events().stream()
            .noneMatch(event -> event.type() == ClusterStatus.EventType.TAKEOVER));
  }
}
