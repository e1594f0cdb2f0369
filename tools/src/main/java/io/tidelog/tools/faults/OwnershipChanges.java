package io.tidelog.tools.faults;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps moving partitions and draining brokers, with or without faults. */
final class OwnershipChanges implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipChanges.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MOVE_INTERVAL = Duration.ofMillis(300);
  private static final Duration DRAIN_INTERVAL = Duration.ofSeconds(7);
  private static final int MAX_PARTITIONS_PER_MOVE = 5;

  private final List<LocalNode> brokers;
  private final ClusterAdmin admin;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger requestedMoveCount = new AtomicInteger();

  OwnershipChanges(SandboxCluster cluster) {
    brokers = cluster.getNodes(Role.BROKER);
    admin = new ClusterAdmin(cluster.getCluster().getClientSettings(), CALL_TIMEOUT);
  }

  void startChanges(Random seeds) {
    startLoop(MOVE_INTERVAL, new Random(seeds.nextLong()), this::movePartitions);
    startLoop(DRAIN_INTERVAL, new Random(seeds.nextLong()), this::drainBroker);
  }

  int getRequestedMoveCount() {
    return requestedMoveCount.get();
  }

  @Override
  public void close() {
    threads.close();
    admin.close();
  }

  private void startLoop(Duration interval, Random random, Consumer<Random> operation) {
    threads.execute(
        () -> {
          for (Polling.sleepFor(interval); !threads.isShutdown(); Polling.sleepFor(interval)) {
            try {
              operation.accept(random);
            } catch (OperationException e) {
              LOG.debug("An ownership change was refused or timed out", e);
            }
          }
        });
  }

  /** With few brokers, partitions often return to a former owner. Internal topics move too. */
  private void movePartitions(Random random) {
    List<Topic> topics =
        admin.fetchView().topicsByName().values().stream()
            .sorted(Comparator.comparingInt(Topic::topicNumber))
            .toList();
    int brokerId = FaultType.chooseElement(random, brokers).getId().id();
    var assignments = new HashMap<Long, Integer>();
    for (int count = 1 + random.nextInt(MAX_PARTITIONS_PER_MOVE); count > 0; count--) {
      Topic topic = FaultType.chooseElement(random, topics);
      assignments.put(
          PartitionIds.of(topic.topicNumber(), random.nextInt(topic.partitionCount())), brokerId);
    }
    admin.submitCommand(new TopicCommand.ReassignPartitions(assignments));
    requestedMoveCount.addAndGet(assignments.size());
  }

  /**
   * Other faults may hit the broker during its drain. The monitor restarts it once it has retired.
   */
  private void drainBroker(Random random) {
    if (admin.describeCluster().brokers().stream()
        .anyMatch(status -> status.broker().phase() == Broker.Phase.DRAINING)) {
      return;
    }
    LocalNode broker = FaultType.chooseElement(random, brokers);
    admin.requestDrain(List.of(broker.getId().id()));
  }
}
