package io.tidelog.system.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrafficMetricsTest {
  @Test
  void countsTrafficByTopicAndPrincipal() {
    try (var fixture = new ProtocolFixture(1, Map.of());
        WireClient busy = fixture.createTopic("busy", 1);
        WireClient failing = fixture.createTopic("failing", 1)) {
      var batch = Batches.createBatch("a", "b", "c");
      double sizeBytes = batch.sizeInBytes();

      ProtocolFixture.produceBatch(busy, "busy", batch);
      ProtocolFixture.fetchPartition(busy, "busy", 0);
      ProtocolFixture.fetchPartition(busy, "busy", 0);
      ProtocolFixture.produceBatch(failing, "failing", Batches.corruptChecksum(batch));

      assertEquals(
          List.of(sizeBytes, 3.0, 2 * sizeBytes, 0.0), getCounters(fixture, "topic", "busy"));
      assertEquals(List.of(0.0, 0.0, 0.0, 1.0), getCounters(fixture, "topic", "failing"));
      assertEquals(
          List.of(sizeBytes, 3.0, 2 * sizeBytes, 1.0),
          getCounters(fixture, "principal", "User:ANONYMOUS"));
    }
  }

  private static List<Double> getCounters(ProtocolFixture fixture, String label, String value) {
    return Stream.of("produce_bytes", "produce_records", "fetch_bytes", "errors")
        .map(
            name ->
                fixture.getMetric(0, "tidelog_%s_%s_total".formatted(label, name), label, value))
        .toList();
  }
}
