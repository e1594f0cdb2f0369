package io.tidelog.system.history;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.http.NodeHttpClient;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

final class MissingBucketTest {
  @Test
  void failsTheHealthCheckAndLogsTheStoresMessage() {
    try (TestCluster cluster = TestCluster.startCluster(1, Map.of())) {
      LocalNode broker = cluster.getBroker(0);
      broker.killProcess();
      cluster.getCluster().setOverride("broker/object.bucket", "absent");
      broker.startProcess();
      try (var producer = KafkaClients.createProducer(cluster.getBootstrap(), Map.of());
          Admin admin = cluster.createKafkaAdmin()) {
        KafkaClients.getResult(
            admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all());
        KafkaClients.getResult(producer.send(new ProducerRecord<>("events", "value")));
      }
      TestCluster.waitUntil(
          "the broker logs the denial",
          () ->
              assertDoesNotThrow(() -> Files.readString(broker.getLogFile()))
                  .contains("NoSuchBucket: The bucket does not exist"));
      assertEquals(NodeHttpClient.Health.NOT_READY, broker.checkHealth());
    }
  }
}
