package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.Batches.createIdempotentBatch;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;

import io.tidelog.system.compatibility.WireClient;
import java.util.Map;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ProducerLimitTest {
  private static final String TOPIC = "telemetry";
  private static final int MAX_PRODUCER_COUNT = 253_952;
  private static final int PIPELINE_DEPTH = 1024;

  @Test
  void movesPartitionThatHasTheMostProducers() {
    var settings = Map.of("wal.capacity.bytes", "1GiB", "producer.state.max.bytes", "64MiB");
    try (var fixture = new ProtocolFixture(2, settings);
        WireClient source = fixture.createTopic(TOPIC, 1)) {
      for (int firstId = 0; firstId < MAX_PRODUCER_COUNT; firstId += PIPELINE_DEPTH) {
        for (int id = firstId; id < firstId + PIPELINE_DEPTH; id++) {
          source.sendRequest(
              Batches.createProduceRequest(TOPIC, createIdempotentBatch(id, 0, 0, "")),
              ProtocolFixture.PRODUCE_VERSION);
        }
        for (int id = firstId; id < firstId + PIPELINE_DEPTH; id++) {
          assertAppended(id, Batches.getOnlyResult((ProduceResponseData) source.receiveResponse()));
        }
      }

      try (WireClient target = fixture.moveTopic(TOPIC, 1)) {
        assertAppended(7, produceBatch(target, TOPIC, createIdempotentBatch(7, 0, 0, "")));
        assertAppended(
            MAX_PRODUCER_COUNT, produceBatch(target, TOPIC, createIdempotentBatch(7, 0, 1, "")));
        assertError(
            Errors.NOT_ENOUGH_REPLICAS,
            produceBatch(target, TOPIC, createIdempotentBatch(MAX_PRODUCER_COUNT, 0, 0, ""))
                .errorCode());
      }
    }
  }
}
