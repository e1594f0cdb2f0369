package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.transaction.EmbeddedTransactions;
import io.tidelog.broker.transaction.EmbeddedTransactions.Answer;
import io.tidelog.metadata.model.Topic;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client closes the connection of an unanswered InitProducerId, and repeats the request. */
class AbandonedInitializationTest {
  private static final String TRANSACTIONAL_ID = "orders";
  private static final int TIMEOUT_MS = 60_000;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new ClusterConfiguration(3, 4 << 20, Map.of("balancer.enabled", "false"))
              .toAged(new SplittableRandom(1)));
  private final SimulatedBroker broker = cluster.getBroker(0);
  private final EmbeddedTransactions coordinator = broker.getListener().getTransactions();

  @BeforeEach
  void createTopics() {
    int count = CoordinatorTopic.PARTITION_COUNT;
    var _ =
        awaitResult(
            cluster.createTopic(
                Topic.TRANSACTION_STATE, count, Map.of(), Collections.nCopies(count, 0)));
    var _ = awaitResult(cluster.createTopic("events", 1, Map.of(), List.of(1)));
    cluster.getScheduler().runFor(5000);
  }

  /** The first request waits for producer ids, or for the abort of the open transaction. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 100"})
  void keepsTheEpochOfTheRetryValid(boolean hasOpenTransaction, long retryDelayMs) {
    Answer predecessor = awaitResult(coordinator.initializeProducer(TRANSACTIONAL_ID, TIMEOUT_MS));
    if (hasOpenTransaction) {
      assertEquals(Errors.NONE, beginTransaction(predecessor));
    }
    cluster.getScheduler().runFor(2000);
    var closed = new AtomicBoolean();

    broker.getVolumeHost().setPartitioned(true);
    var abandoned = coordinator.initializeProducer(TRANSACTIONAL_ID, TIMEOUT_MS, closed::get);
    cluster.getScheduler().runFor(retryDelayMs);
    closed.set(true);
    var retry = coordinator.initializeProducer(TRANSACTIONAL_ID, TIMEOUT_MS);
    cluster.getScheduler().runFor(100);
    broker.getVolumeHost().setPartitioned(false);

    Answer producer = awaitResult(retry);
    var _ = awaitResult(abandoned);
    assertEquals(Errors.NONE, producer.error());
    assertEquals(Errors.NONE, beginTransaction(producer));
  }

  private Errors beginTransaction(Answer producer) {
    long partitionId = TopicLookup.findPartitionId(broker.getView(), "events", 0);
    return awaitResult(coordinator.addPartitions(TRANSACTIONAL_ID, producer, List.of(partitionId)))
        .error();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return cluster.getScheduler().awaitResult(future);
  }
}
