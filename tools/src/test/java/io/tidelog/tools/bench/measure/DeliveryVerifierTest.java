package io.tidelog.tools.bench.measure;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.tools.bench.measure.LoadViolations.Kind;
import io.tidelog.tools.bench.traffic.Payload;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.RecordSizes;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.TopicLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DeliveryVerifierTest {
  private final RunMetrics metrics = RunMetrics.createMetrics(2, 1, new LoadViolations());
  private RecordGenerator generator;
  private DeliveryVerifier verifier;

  @BeforeEach
  void createVerifier() {
    var layout = new TopicLayout();
    layout.addTopic("t", Uuid.ONE_UUID, List.of(0, 0));
    var traffic = Traffic.createUnscheduled(layout, new RecordSizes(100, 100), Payload.DIGITS);
    generator = new RecordGenerator(traffic);
    generator.generateRecord(0, 0, 100);
    verifier = new DeliveryVerifier("g", 0, traffic, metrics, List.of(0, 1), new long[2]);
  }

  private void deliverRecord(int partitionIndex, long offset) {
    verifier.recordDelivery(
        partitionIndex,
        offset,
        ByteBuffer.wrap(generator.getKey()),
        ByteBuffer.wrap(generator.getValue()),
        0);
  }

  @Test
  void countsRedeliveryAndReportsGap() {
    deliverRecord(0, 0);
    deliverRecord(0, 0);
    deliverRecord(0, 2);
    assertEquals(1, verifier.getRedeliveredCount());
    assertEquals(Map.of(Kind.OFFSET_GAP, 1L), metrics.violations().getCounts());
  }

  @Test
  void reportsWrongPartitionAndChangedByte() {
    deliverRecord(1, 0);
    generator.getValue()[99]++;
    deliverRecord(0, 0);
    assertEquals(Map.of(Kind.CORRUPT, 2L), metrics.violations().getCounts());
  }

  @Test
  void comparesTheContentOfARecordAcknowledgedWithoutOffset() {
    deliverRecord(0, 0);
    for (int checksumError : List.of(0, 1)) {
      var acknowledged = new RecordDigests(2);
      acknowledged.addRecord(0, -1, generator.getChecksum() + checksumError);
      verifier.verifyContent(0, acknowledged);
      assertEquals(checksumError, metrics.violations().getCounts().getOrDefault(Kind.MOVED, 0L));
    }
  }
}
