package io.tidelog.tools.bench.measure;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.tools.bench.traffic.Payload;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.RecordSizes;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.checker.LoadAnomaly;
import io.tidelog.tools.checker.RecordDigests;
import io.tidelog.tools.client.TopicLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DeliveryRecorderTest {
  private RunMetrics metrics;
  private RecordGenerator generator;
  private DeliveryRecorder recorder;

  @BeforeEach
  void createRecorder() {
    var layout = new TopicLayout();
    layout.addTopic("t", Uuid.ONE_UUID, List.of(0, 0));
    var traffic = Traffic.createUnscheduled(layout, new RecordSizes(100, 100), Payload.DIGITS);
    metrics = new RunMetrics(layout, new long[2], 1);
    generator = new RecordGenerator(traffic);
    generator.generateRecord(0, 0, 100);
    recorder = new DeliveryRecorder("g", 0, traffic, metrics, List.of(0, 1), new long[2]);
  }

  private void deliverRecord(int partitionIndex, long offset) {
    recorder.recordDelivery(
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
    assertEquals(1, recorder.checks().getRedeliveredCount());
    assertEquals(Map.of(LoadAnomaly.OFFSET_GAP, 1L), metrics.checker().getViolations().getCounts());
  }

  @Test
  void reportsWrongPartitionAndChangedByte() {
    deliverRecord(1, 0);
    generator.getValue()[99]++;
    deliverRecord(0, 0);
    assertEquals(Map.of(LoadAnomaly.CORRUPT, 2L), metrics.checker().getViolations().getCounts());
  }

  @Test
  void comparesTheContentOfARecordAcknowledgedWithoutOffset() {
    deliverRecord(0, 0);
    for (int checksumError : List.of(0, 1)) {
      var acknowledged = new RecordDigests(2);
      acknowledged.addRecord(0, -1, generator.getChecksum() + checksumError);
      recorder.checks().checkRecords(0, acknowledged);
      assertEquals(
          checksumError,
          metrics.checker().getViolations().getCounts().getOrDefault(LoadAnomaly.MOVED, 0L));
    }
  }
}
