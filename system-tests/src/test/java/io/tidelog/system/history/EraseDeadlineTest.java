package io.tidelog.system.history;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Erasure from objects that two topics share. */
final class EraseDeadlineTest {
  @RegisterExtension
  private static final HistoryCluster HISTORY =
      new HistoryCluster(
          Map.of(
              "history.erase.deadline.ms",
              "10000",
              "flush.interval.ms",
              "1000",
              "history.object.bytes",
              "4194304",
              "balancer.enabled",
              "false"));

  @Test
  void erasesADeletedTopicAndKeepsServingItsNeighbor() {
    TopicPartition deleted = HISTORY.createTopic("deleted", Map.of());
    TopicPartition kept = HISTORY.createTopic("kept", Map.of());
    if (HISTORY.getOwnerId(deleted) != HISTORY.getOwnerId(kept)) {
      HISTORY.moveToOtherBroker(kept);
    }
    HISTORY.sendRecords(
        IntStream.range(0, 1000)
            .mapToObj(
                index ->
                    new ProducerRecord<String, String>(
                        (index % 2 == 0 ? deleted : kept).topic(),
                        HistoryCluster.formatValue(index / 2)))
            .toList());
    HISTORY.waitForUpload(deleted);
    HISTORY.evictFromHotCache(kept);
    long deletedId = HISTORY.getPartitionId(deleted);
    assertTrue(
        HISTORY.findDataObjects(deletedId).values().stream()
            .anyMatch(footer -> footer.entriesByPartitionId().size() == 2));

    KafkaClients.getResult(HISTORY.kafkaAdmin.deleteTopics(List.of(deleted.topic())).all());

    TestCluster.waitUntil(
        "no object has data of the deleted topic",
        () -> HISTORY.findDataObjects(deletedId).isEmpty());
    HistoryCluster.assertRecords(0, 500, HISTORY.readRecords(kept, 0));
  }
}
