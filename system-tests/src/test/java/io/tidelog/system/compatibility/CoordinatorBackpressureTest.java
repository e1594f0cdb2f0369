package io.tidelog.system.compatibility;

import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The outage lasts until the smallest overflow WAL is full too. */
class CoordinatorBackpressureTest {
  private static final String NAME = "backpressure";
  private static final int PARTITION_COUNT = 50;

  @AutoClose
  private final KafkaFixture fixture =
      new KafkaFixture(
          Map.of(
              "wal.capacity.bytes",
              "67108864",
              "wal.overflow.factor",
              "5",
              "object.timeout.ms",
              "2000"));

  @Test
  void delaysCommitsWhileTheWalIsFullAndThenRefusesThemRetriably() {
    fixture.createTopic(NAME, PARTITION_COUNT);
    int brokerId = fixture.findCoordinator(CoordinatorType.GROUP, NAME);
    fixture.moveTopics(brokerId, Topic.CONSUMER_OFFSETS);
    try (var objectService = fixture.getCluster().createObjectServiceAdmin();
        WireClient client = fixture.connectTo(brokerId)) {
      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 1);
      long offset = 0;
      long startTimeNs;
      Errors error;
      do {
        startTimeNs = System.nanoTime();
        error = commitOffsets(client, ++offset);
      } while (error == Errors.NONE && offset < 4000);

      assertEquals(Errors.NOT_COORDINATOR, error);
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startTimeNs);
      assertTrue(elapsedMs >= LogAccess.MAX_WAIT_MS - 1, "elapsedMs=" + elapsedMs);
      assertEquals(offset - 1, fetchOffset());

      objectService.setFaultProbability(ObjectFault.UNAVAILABLE, 0);
      waitUntil("a commit succeeds", () -> commitOffsets(client, 5000) == Errors.NONE);
      assertEquals(5000, fetchOffset());
    }
  }

  private long fetchOffset() {
    return fixture.fetchCommittedOffsets(NAME).get(new TopicPartition(NAME, 0)).offset();
  }

  /** Commits about 200 KB. */
  private static Errors commitOffsets(WireClient client, long offset) {
    var topic = new OffsetCommitRequestTopic().setName(NAME);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      topic
          .partitions()
          .add(
              new OffsetCommitRequestPartition()
                  .setPartitionIndex(index)
                  .setCommittedOffset(offset)
                  .setCommittedMetadata("x".repeat(4000)));
    }
    OffsetCommitResponseData response =
        client.callBroker(
            new OffsetCommitRequestData().setGroupId(NAME).setTopics(List.of(topic)), 8);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
