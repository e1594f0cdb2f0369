package io.tidelog.system.history;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"topic", "records", "retention"})
  void erasesADeletionAfterItsGracePeriodAndKeepsServingItsNeighbor(String kind) {
    TopicPartition deleted = HISTORY.createTopic("deleted-" + kind, Map.of());
    TopicPartition kept = HISTORY.createTopic("kept-" + kind, Map.of());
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

    switch (kind) {
      case "topic" ->
          KafkaClients.getResult(HISTORY.kafkaAdmin.deleteTopics(List.of(deleted.topic())).all());
      case "records" -> KafkaClients.deleteRecords(HISTORY.kafkaAdmin, deleted, 500);
      default ->
          KafkaClients.alterConfig(
              HISTORY.kafkaAdmin,
              new ConfigResource(ConfigResource.Type.TOPIC, deleted.topic()),
              AlterConfigOp.OpType.SET,
              "retention.ms",
              "168");
    }

    TestCluster.waitUntil(
        "no object has a deleted record", () -> HISTORY.findDataObjects(deletedId).isEmpty());
    HistoryCluster.assertRecords(0, 500, HISTORY.readRecords(kept, 0));
  }
}
