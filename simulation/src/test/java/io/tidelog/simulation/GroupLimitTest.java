package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.group.EmbeddedGroups;
import io.tidelog.metadata.model.Topic;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One broker coordinates all groups, with about 6 MiB of heap for them. */
class GroupLimitTest {
  private static final String TOPIC = "events";
  private static final int PARTITION_COUNT = 1000;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new ClusterConfiguration(1, 64 << 20, Map.of())
              .toAged(new SplittableRandom(1))
              .withGroups());
  private final EmbeddedGroups groups = cluster.getBroker(0).getListener().getGroups();

  @BeforeEach
  void createOffsetsTopic() {
    createTopic(Topic.CONSUMER_OFFSETS, CoordinatorTopic.PARTITION_COUNT);
  }

  @Test
  void refusesSmallGroupsAtTheHeapLimitAndReleasesDeletedOnes() {
    createTopic(TOPIC, 1);
    int count =
        countSuccesses(
            10_000,
            Errors.INVALID_COMMIT_OFFSET_SIZE,
            index -> commitOffset("group-" + index, 0, 0));
    long heapBytes = getHeapBytes();

    assertEquals(Errors.INVALID_COMMIT_OFFSET_SIZE, commitOffset("refused", 0, 0));
    assertEquals(Errors.NONE, commitOffset("group-0", 0, 0));
    assertEquals(heapBytes, getHeapBytes());
    assertEquals(Errors.NONE, sendConsumerHeartbeat("group-0", 0));
    assertEquals(Errors.NONE, sendConsumerHeartbeat("group-0", -1));
    assertEquals(Errors.NONE, joinClassicGroup("group-1", 100));
    assertEquals(Errors.NONE, joinStreamsGroup("group-2", 2));
    cluster.getScheduler().runFor(60_000);
    groups.failNextAppend();
    assertEquals(Errors.NOT_COORDINATOR, sendConsumerHeartbeat("reverted", 0));
    sendRequest(
        new DeleteGroupsRequest(
            new DeleteGroupsRequestData()
                .setGroupsNames(
                    IntStream.range(0, count).mapToObj(index -> "group-" + index).toList()),
            (short) 2));
    assertEquals(0, getHeapBytes());
  }

  @Test
  void releasesTheHeapOfAFailedWrite() {
    createTopic(TOPIC, PARTITION_COUNT);
    groups.failNextAppend();
    assertEquals(Errors.NOT_COORDINATOR, sendConsumerHeartbeat("reverted", 0));

    cluster.getScheduler().runFor(10_000);

    assertEquals(0, getHeapBytes());
  }

  @Test
  void refusesAssignmentsOfATopicThatIsCreatedAfterTheJoins() {
    for (int index = 0; index < 50; index++) {
      assertEquals(Errors.NONE, sendConsumerHeartbeat("group-" + index, 0));
    }
    createTopic(TOPIC, PARTITION_COUNT);

    int count =
        countSuccesses(
            50,
            Errors.COORDINATOR_NOT_AVAILABLE,
            index -> sendConsumerHeartbeat("group-" + index, 2));

    assertEquals(Errors.NONE, sendConsumerHeartbeat("group-0", 3));
    assertEquals(Errors.NONE, sendConsumerHeartbeat("group-0", -1));
    assertEquals(Errors.NONE, sendConsumerHeartbeat("group-" + count, 2));
  }

  @Test
  void refusesATopologyWhoseTasksExceedTheHeap() {
    createTopic(TOPIC, PARTITION_COUNT);
    assertEquals(Errors.NONE, joinStreamsGroup("large", 100));
    assertEquals(Errors.NONE, joinStreamsGroup("small", 1));

    cluster.getScheduler().runFor(5000);

    assertEquals(Errors.STREAMS_INVALID_TOPOLOGY, joinStreamsGroup("large", 100));
    assertEquals(Errors.NONE, joinStreamsGroup("small", 1));
  }

  @Test
  void admitsASmallGroupAfterALargeOneHasUsedTheReservesOfItsPartition() {
    createTopic(TOPIC, PARTITION_COUNT);
    // These ids have the same hash code.
    String large = "Aa";
    String small = "BB";
    assertEquals(Errors.NONE, commitOffset(small, 0, 100));
    int count =
        countSuccesses(
            PARTITION_COUNT,
            Errors.INVALID_COMMIT_OFFSET_SIZE,
            index -> commitOffset(large, index, 4000));
    assertEquals(Errors.COORDINATOR_NOT_AVAILABLE, joinClassicGroup(large, 1 << 20));
    cluster.getScheduler().runFor(60_000);
    assertEquals(Errors.NONE, joinClassicGroup(large, 200 << 10));

    assertEquals(Errors.NONE, commitOffset(small, 1, 0));
    assertEquals(Errors.NONE, commitOffset(small, 0, 101));
    assertEquals(Errors.NONE, joinClassicGroup(small, 10));
    assertEquals(Errors.INVALID_COMMIT_OFFSET_SIZE, commitOffset(large, count, 0));
  }

  /** Asserts that fewer than {@code maxCount} requests succeed before one gets {@code expected}. */
  private static int countSuccesses(int maxCount, Errors expected, IntFunction<Errors> request) {
    for (int index = 0; index < maxCount; index++) {
      Errors error = request.apply(index);
      if (error != Errors.NONE) {
        assertEquals(expected, error);
        return index;
      }
    }
    throw new AssertionError("No refusal within maxCount=" + maxCount);
  }

  private long getHeapBytes() {
    return IntStream.range(0, CoordinatorTopic.PARTITION_COUNT)
        .mapToLong(index -> groups.getService().findHeapBytes(index).orElseThrow())
        .sum();
  }

  private void createTopic(String name, int partitionCount) {
    cluster
        .getScheduler()
        .awaitResult(
            cluster.createTopic(
                name, partitionCount, Map.of(), Collections.nCopies(partitionCount, 0)));
    cluster.getScheduler().runFor(5000);
  }

  private Errors commitOffset(String groupId, int partitionIndex, int metadataLength) {
    var partition =
        new OffsetCommitRequestPartition()
            .setPartitionIndex(partitionIndex)
            .setCommittedMetadata("m".repeat(metadataLength));
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new OffsetCommitRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(partition))));
    var response =
        (OffsetCommitResponseData)
            sendRequest(new OffsetCommitRequest(request.duplicate(), (short) 8));
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private Errors sendConsumerHeartbeat(String groupId, int memberEpoch) {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(groupId)
            .setMemberId("member")
            .setMemberEpoch(memberEpoch);
    if (memberEpoch == 0) {
      request
          .setRebalanceTimeoutMs(1000)
          .setSubscribedTopicNames(List.of(TOPIC))
          .setTopicPartitions(List.of());
    }
    var response = sendRequest(new ConsumerGroupHeartbeatRequest(request, (short) 1));
    return Errors.forCode(((ConsumerGroupHeartbeatResponseData) response).errorCode());
  }

  private Errors joinStreamsGroup(String groupId, int subtopologyCount) {
    var topology = new StreamsGroupHeartbeatRequestData.Topology();
    for (int index = 0; index < subtopologyCount; index++) {
      topology
          .subtopologies()
          .add(
              new StreamsGroupHeartbeatRequestData.Subtopology()
                  .setSubtopologyId("" + index)
                  .setSourceTopics(List.of(TOPIC)));
    }
    var request =
        new StreamsGroupHeartbeatRequestData()
            .setGroupId(groupId)
            .setMemberId("member")
            .setRebalanceTimeoutMs(1000)
            .setProcessId("process")
            .setActiveTasks(List.of())
            .setStandbyTasks(List.of())
            .setWarmupTasks(List.of())
            .setTopology(topology);
    var response = sendRequest(new StreamsGroupHeartbeatRequest(request, (short) 0));
    return Errors.forCode(((StreamsGroupHeartbeatResponseData) response).errorCode());
  }

  private Errors joinClassicGroup(String groupId, int metadataBytes) {
    var join =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setProtocolType("connect")
            .setSessionTimeoutMs(30_000)
            .setRebalanceTimeoutMs(10_000);
    join.protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("default")
                .setMetadata(new byte[metadataBytes]));
    var joined = (JoinGroupResponseData) sendRequest(new JoinGroupRequest(join, (short) 2));
    if (joined.errorCode() != Errors.NONE.code()) {
      return Errors.forCode(joined.errorCode());
    }
    var sync =
        new SyncGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId());
    return Errors.forCode(
        ((SyncGroupResponseData) sendRequest(new SyncGroupRequest(sync, (short) 1))).errorCode());
  }

  @CanIgnoreReturnValue
  private ApiMessage sendRequest(AbstractRequest request) {
    return cluster.getScheduler().awaitResult(groups.handleRequest(request));
  }
}
