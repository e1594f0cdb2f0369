package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.SimulatedClientStates;
import io.tidelog.metadata.model.Topic;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The errors of an OffsetFetch that no coordinator has answered. */
class OffsetFetchErrorTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new ClusterConfiguration(3, 4 << 20, Map.of("balancer.enabled", "false"))
              .toAged(new SplittableRandom(1))
              .withGroups());

  @BeforeEach
  void createOffsetsTopic() {
    int count = CoordinatorTopic.PARTITION_COUNT;
    cluster
        .getScheduler()
        .awaitResult(
            cluster.createTopic(
                Topic.CONSUMER_OFFSETS, count, Map.of(), Collections.nCopies(count, 0)));
    cluster.getScheduler().runFor(5000);
  }

  @Test
  void reportsCoordinatorErrorOnEveryPartitionOfVersion1() {
    assertEquals(
        List.of(Errors.NOT_COORDINATOR, Errors.NOT_COORDINATOR),
        fetchOffsets("other", 1, true).topics().getFirst().partitions().stream()
            .map(partition -> Errors.forCode(partition.errorCode()))
            .toList());
  }

  @Test
  void makesOnlyLibrdkafkaFetchItsPartitionsAgain() {
    OffsetFetchResponseData response = fetchOffsets("librdkafka", 7, true);

    assertEquals(Errors.NOT_COORDINATOR.code(), response.errorCode());
    assertEquals(
        List.of(-1000L, -1000L),
        response.topics().getFirst().partitions().stream()
            .map(partition -> partition.committedOffset())
            .toList());
    assertEquals(List.of(), fetchOffsets("kgo", 7, true).topics());
  }

  @Test
  void sendsLibrdkafkaNoErrorThatCrashesItsListingOfAllOffsets() {
    assertEquals(
        Errors.COORDINATOR_LOAD_IN_PROGRESS.code(),
        fetchOffsets("librdkafka", 7, false).errorCode());
    assertEquals(Errors.NOT_COORDINATOR.code(), fetchOffsets("kgo", 7, false).errorCode());
  }

  @Test
  void sendsLibrdkafkaNoErrorThatCrashesItWhileTheGroupHasNoCoordinator() {
    cluster.getBroker(0).getProcess().setPaused(true);
    SimulatedBroker other = cluster.getBroker(1);
    long partitionId = CoordinatorTopic.GROUPS.findPartitionId(other.getView(), "group");
    cluster.runUntil(
        "the fence", () -> TopicLookup.findLeader(other.getView(), partitionId) == null);
    cluster.getNetwork().blockLink(SimulatedController.NODE_NAME, SimulatedBroker.getNodeName(1));

    assertEquals(
        Errors.COORDINATOR_LOAD_IN_PROGRESS.code(),
        fetchOffsets("librdkafka", 7, true).errorCode());
  }

  private OffsetFetchResponseData fetchOffsets(
      String softwareName, int version, boolean namesPartitions) {
    var topic =
        new OffsetFetchRequestData.OffsetFetchRequestTopic()
            .setName("topic")
            .setPartitionIndexes(List.of(0, 1));
    var data =
        new OffsetFetchRequestData()
            .setGroupId("group")
            .setTopics(namesPartitions ? List.of(topic) : null);
    ClientState client = SimulatedClientStates.createClient();
    client.recordHandshake((short) 3, softwareName, "2.0.2");
    var request =
        OffsetFetchRequest.parse(
            MessageUtil.toByteBufferAccessor(data, (short) version), (short) version);
    return (OffsetFetchResponseData)
        cluster
            .getScheduler()
            .awaitResult(
                cluster.getBroker(1).getListener().getGroups().handleRequest(request, client));
  }
}
