package io.tidelog.simulation;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Groups that commit and fetch offsets while their coordinators move. */
final class GroupWorkload {
  private static final String TOPIC = "consumed";
  private static final List<String> INTERNAL_TOPICS =
      List.of(Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE);

  private final SimulatedCluster cluster;
  private final List<CommittingClient> clients;
  private boolean stopped;

  GroupWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    INTERNAL_TOPICS.forEach(name -> createTopic(name, CoordinatorTopic.PARTITION_COUNT));
    createTopic(TOPIC, 1);
    clients =
        IntStream.range(0, 4)
            .mapToObj(
                index -> new CommittingClient(cluster, "group-" + index, TOPIC, index % 2 == 1))
            .toList();
    moveCoordinators();
  }

  /** Checks that every group still commits. No fault may be active. */
  void checkClients() {
    stopped = true;
    clients.forEach(CommittingClient::finishCommits);
  }

  private void createTopic(String name, int partitionCount) {
    cluster
        .getScheduler()
        .awaitResult(cluster.createTopic(name, partitionCount, Map.of(), List.of()));
  }

  private void moveCoordinators() {
    if (stopped) {
      return;
    }
    SimulatedBroker target = cluster.drawElement(cluster.getBrokers());
    TopicPartition name =
        cluster.drawElement(clients).getCoordinatorPartition(cluster.drawElement(INTERNAL_TOPICS));
    long partitionId =
        TopicLookup.findPartitionId(target.getView(), name.topic(), name.partition());
    if (partitionId != TopicLookup.NO_PARTITION) {
      cluster.submitCommand(
          new TopicCommand.ReassignPartitions(Map.of(partitionId, target.getBrokerId())));
    }
    cluster
        .getClientProcess()
        .scheduleMs(cluster.getRandom().nextLong(1000), this::moveCoordinators);
  }
}
