package io.tidelog.tools.faults;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.TraceChecker;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Moves every partition of a cluster without clients, and counts the bytes that the router delivers
 * to brokers meanwhile. A copy of the history would be among them, whatever its source. Only the
 * lowest rate of heartbeats and polls before the move is subtracted.
 */
record IdleMove(SandboxCluster cluster, ClientTrace trace) {
  private record Sample(long timeNs, long receivedBytes, long maintenanceBytes) {
    long getOtherBytes() {
      return receivedBytes - maintenanceBytes;
    }
  }

  /** Longer than the flush and the compaction that follow the last write, or a move. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);

  private static final Duration BASELINE_INTERVAL = Duration.ofMillis(700);
  private static final int BASELINE_COUNT = 3;
  private static final Duration MAX_READ_DURATION = Duration.ofMillis(300);

  /**
   * A scheduled maintenance job can coincide with a move, so a move above the traffic limit is
   * repeated, each time to a broker that the partition has not had in this measurement.
   */
  void moveAllPartitions() {
    for (int moveCount = 1; moveCount < cluster.getNodes(Role.BROKER).size(); moveCount++) {
      Event.IdleMove move = measureMove();
      trace.addEvent(move);
      if (!TraceChecker.exceedsTrafficLimit(move, trace)) {
        return;
      }
    }
  }

  private Event.IdleMove measureMove() {
    try (var admin = new ClusterAdmin(cluster.getCluster().getClientSettings())) {
      Polling.sleepFor(SETTLING_DURATION);
      ClusterView view = admin.fetchView();
      List<Partition> partitions =
          view.streamVisibleTopics().flatMap(topic -> topic.partitions().stream()).toList();
      int brokerCount = cluster.getNodes(Role.BROKER).size();
      Sample start = takeSample();
      double idleBytesPerNs = Double.MAX_VALUE;
      for (int index = 0; index < BASELINE_COUNT; index++) {
        Sample previous = start;
        Polling.sleepFor(BASELINE_INTERVAL);
        start = takeSample();
        idleBytesPerNs =
            Math.clamp(
                (double) (start.getOtherBytes() - previous.getOtherBytes())
                    / (double) (start.timeNs() - previous.timeNs()),
                0,
                idleBytesPerNs);
      }
      admin.submitCommand(
          new TopicCommand.ReassignPartitions(
              partitions.stream()
                  .collect(
                      Collectors.toMap(
                          Partition::partitionId,
                          partition -> (view.getLeaderId(partition) + 1) % brokerCount))));
      Polling.waitUntil(
          "every partition has moved",
          Workload.PROGRESS_TIMEOUT,
          () -> {
            ClusterView current = admin.fetchView();
            return partitions.stream().allMatch(partition -> hasMoved(partition, current));
          });
      Polling.sleepFor(SETTLING_DURATION);

      Sample end = takeSample();
      long idleBytes = Math.round(idleBytesPerNs * (double) (end.timeNs() - start.timeNs()));
      return new Event.IdleMove(
          partitions.size(),
          end.receivedBytes() - start.receivedBytes() - idleBytes,
          end.maintenanceBytes() - start.maintenanceBytes());
    }
  }

  private static boolean hasMoved(Partition previous, ClusterView view) {
    Partition current = view.findPartition(previous.partitionId());
    return current == null || current.leaderEpoch() > previous.leaderEpoch();
  }

  /** Reads the interfaces' counters while no job reads, since a job counts only completed reads. */
  private Sample takeSample() {
    var samples = new ArrayList<Sample>();
    Polling.waitUntil(
        "no maintenance job reads objects",
        Workload.PROGRESS_TIMEOUT,
        () -> {
          long maintenanceBytes = countMaintenanceBytes();
          samples.add(new Sample(trace.getTimeNs(), countReceivedBytes(), maintenanceBytes));
          Polling.sleepFor(MAX_READ_DURATION);
          return countMaintenanceBytes() == maintenanceBytes;
        });
    return samples.getLast();
  }

  private long countMaintenanceBytes() {
    return (long)
        cluster.getNodes(Role.BROKER).stream()
            .mapToDouble(
                node ->
                    ClusterHarness.sumMetric(
                        node, "tidelog_history_object_bytes_total", "\"maintenance\"", "\"get\""))
            .sum();
  }

  private long countReceivedBytes() {
    return cluster.getNodes(Role.BROKER).stream()
        .map(LocalNode::toString)
        .mapToLong(cluster.getNetwork()::countReceivedBytes)
        .sum();
  }
}
