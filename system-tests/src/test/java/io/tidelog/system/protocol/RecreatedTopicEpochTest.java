package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A consumer resets its position if its leader epoch belongs to a deleted topic. */
class RecreatedTopicEpochTest {
  private static final String TOPIC = "recreated";

  @Test
  void reportsTheTopicsFirstEpochWithEarliestAndLastStableOffsets() {
    try (var fixture = new ProtocolFixture(1, Map.of())) {
      fixture.createTopic(TOPIC, 1).close();
      getResult(fixture.admin.deleteTopics(List.of(TOPIC)).all());
      Map<String, Object> config =
          Map.of(
              "bootstrap.servers",
              fixture.failover.cluster.getBootstrap(),
              "transactional.id",
              TOPIC);
      try (WireClient client = fixture.createTopic(TOPIC, 1);
          var producer =
              new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
        producer.initTransactions();
        producer.beginTransaction();
        var _ = producer.send(new ProducerRecord<>(TOPIC, "open"));
        producer.flush();
        int firstEpoch = ProtocolFixture.describePartition(client, TOPIC).leaderEpoch();
        assertTrue(firstEpoch > 0);

        for (long timestamp :
            List.of(ListOffsetsRequest.EARLIEST_TIMESTAMP, ListOffsetsRequest.LATEST_TIMESTAMP)) {
          ListOffsetsResponseData response =
              client.callBroker(
                  ProtocolFixture.createOffsetRequest(TOPIC, timestamp)
                      .setIsolationLevel(IsolationLevel.READ_COMMITTED.id()),
                  7);
          var result = response.topics().getFirst().partitions().getFirst();
          assertEquals(0, result.offset());
          assertEquals(firstEpoch, result.leaderEpoch(), "timestamp=" + timestamp);
        }
      }
    }
  }
}
