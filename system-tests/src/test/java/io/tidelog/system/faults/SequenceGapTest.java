package io.tidelog.system.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.compatibility.KafkaFixture;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** After a leader change, librdkafka can send a batch ahead of the one that it must retry. */
class SequenceGapTest {
  private static final String TOPIC = "gap";

  @Test
  void refusesFirstGapAfterMoveWithRetriableError() {
    try (var fixture = new KafkaFixture()) {
      fixture.createTopic(TOPIC, 1);
      fixture.moveTopics(0, TOPIC);
      fixture.moveTopics(1, TOPIC);
      try (WireClient client = fixture.connectTo(1)) {
        assertEquals(Errors.NONE, sendBatch(client, 0));
        assertEquals(Errors.NOT_ENOUGH_REPLICAS, sendBatch(client, 2));
        assertEquals(Errors.NOT_ENOUGH_REPLICAS, sendBatch(client, 2));
        assertEquals(Errors.NONE, sendBatch(client, 1));
        assertEquals(Errors.NONE, sendBatch(client, 2));

        assertEquals(Errors.NOT_ENOUGH_REPLICAS, sendBatch(client, 4));
        assertEquals(Errors.NOT_ENOUGH_REPLICAS, sendBatch(client, 4));
        assertEquals(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, sendBatch(client, 4));
      }
    }
  }

  private static Errors sendBatch(WireClient client, int sequence) {
    var records =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7L, (short) 0, sequence, new SimpleRecord(new byte[1]));
    ProduceResponseData response =
        client.callBroker(Batches.createProduceRequest(TOPIC, records), 9);
    return Errors.forCode(Batches.getOnlyResult(response).errorCode());
  }
}
