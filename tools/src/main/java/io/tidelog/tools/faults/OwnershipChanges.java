package io.tidelog.tools.faults;

import static java.util.Objects.requireNonNull;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps moving partitions and draining brokers, with or without faults. */
final class OwnershipChanges implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipChanges.class);
  private static final Duration MOVE_INTERVAL = Duration.ofMillis(300);
  private static final int MAX_PARTITIONS_PER_MOVE = 5;

  private final SandboxCluster cluster;
  private final ClusterControl control;
  private final NodeMonitor monitor;
  private final ClientTrace trace;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger requestedMoveCount = new AtomicInteger();
  private volatile boolean suspended;

  OwnershipChanges(
      SandboxCluster cluster, ClusterControl control, NodeMonitor monitor, ClientTrace trace) {
    this.monitor = monitor;
    this.cluster = cluster;
    this.control = control;
    this.trace = trace;
  }

  void startChanges(Random seeds, Duration drainInterval) {
    var moveRandom = new Random(seeds.nextLong());
    var drainRandom = new Random(seeds.nextLong());
    threads.execute(() -> repeatOperation("move", MOVE_INTERVAL, () -> movePartitions(moveRandom)));
    // Other faults may hit a broker during its drain. The monitor restarts it once it has retired.
    threads.execute(() -> repeatOperation("drain", drainInterval, () -> drainBroker(drainRandom)));
  }

  void setSuspended(boolean suspended) {
    this.suspended = suspended;
  }

  int getRequestedMoveCount() {
    return requestedMoveCount.get();
  }

  @Override
  public void close() {
    threads.close();
  }

  private void repeatOperation(String name, Duration interval, Runnable operation) {
    boolean accepted = false;
    for (Polling.sleepFor(interval); !threads.isShutdown(); Polling.sleepFor(interval)) {
      try {
        if (!suspended) {
          operation.run();
          accepted = true;
        }
      } catch (OperationException e) {
        LOG.info("A {} was refused or timed out: {}", name, e.getMessage());
      } catch (RuntimeException e) {
        trace.addFailure(Anomaly.INVALID_RUN, "a " + name + " failed with " + e);
      }
    }
    if (!accepted) {
      trace.addFailure(Anomaly.INVALID_RUN, "the cluster accepted no " + name);
    }
  }

  /** With few brokers, partitions often return to a former owner. Internal topics move too. */
  private void movePartitions(Random random) {
    Map<String, Integer> partitionCounts = control.countPartitionsByTopic();
    List<String> topics = partitionCounts.keySet().stream().sorted().toList();
    var partitions = new HashSet<TopicPartition>();
    for (int count = 1 + random.nextInt(MAX_PARTITIONS_PER_MOVE); count > 0; count--) {
      String topic = FaultType.chooseElement(random, topics);
      partitions.add(
          new TopicPartition(topic, random.nextInt(requireNonNull(partitionCounts.get(topic)))));
    }
    control.requestMoves(partitions, chooseBrokerId(random));
    requestedMoveCount.addAndGet(partitions.size());
  }

  private void drainBroker(Random random) {
    List<LocalNode> brokers =
        cluster.getNodes(Role.BROKER).stream().filter(node -> !monitor.isLongLived(node)).toList();
    control.requestDrain(FaultType.chooseElement(random, brokers).getId().id());
  }

  private int chooseBrokerId(Random random) {
    return cluster.chooseNode(random, Role.BROKER).getId().id();
  }
}
