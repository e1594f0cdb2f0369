package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.measure.AcknowledgementRecorder;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.ArrivalSchedule;
import io.tidelog.tools.client.ProducerClient;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.util.Arrays;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** Sends a share of the traffic through a client library's producer. Confined to one thread. */
public final class StockProducer {
  private static final Duration FLUSH_POLL_TIMEOUT = Duration.ofMillis(50);

  private final ProducerClient client;
  private final Traffic traffic;
  private final AcknowledgementRecorder recorder;
  private @Nullable PendingSendMonitor monitor;
  private long sendCount;

  public StockProducer(ProducerClient client, Traffic traffic, RunMetrics metrics) {
    this.client = client;
    this.traffic = traffic;
    recorder = new AcknowledgementRecorder(metrics);
  }

  /** Sends on schedule, and then waits for the pending sends. An interrupt ends it. */
  void sendRecords(ArrivalSchedule schedule, PendingSendMonitor monitor) {
    this.monitor = monitor;
    var generator = new RecordGenerator(traffic);
    try {
      schedule.runAll(
          client::pollCallbacks,
          intendedTimeNs -> {
            generator.generateRecord(intendedTimeNs);
            sendRecord(generator, intendedTimeNs);
          });
    } catch (RuntimeException e) {
      recorder.recordFailure(generator.getPartitionIndex(), e);
    }
    while (!Thread.currentThread().isInterrupted()
        && !client.waitForCallbacks(FLUSH_POLL_TIMEOUT)) {}
  }

  /** Sends the generator's current record. */
  public void sendRecord(RecordGenerator generator, long intendedTimeNs) {
    long sendNumber = sendCount++;
    int partitionIndex = generator.getPartitionIndex();
    int checksum = generator.getChecksum();
    int sizeBytes = generator.getSizeBytes();
    TopicLayout.TopicRange topic = traffic.layout().getTopic(partitionIndex);
    byte[] value =
        sizeBytes == generator.getValue().length
            ? generator.getValue()
            : Arrays.copyOf(generator.getValue(), sizeBytes);
    if (monitor != null) {
      monitor.recordSend(partitionIndex);
    }
    client.sendRecord(
        new ProducerRecord<>(
            topic.name(), partitionIndex - topic.firstIndex(), generator.getKey(), value),
        (offset, error) -> {
          long nowNs = System.nanoTime();
          if (monitor != null) {
            monitor.recordCompletion(partitionIndex, nowNs);
          }
          if (error == null) {
            recorder.recordAcknowledgement(
                partitionIndex, sendNumber, offset, checksum, sizeBytes, intendedTimeNs, nowNs);
          } else {
            recorder.recordFailure(partitionIndex, error);
          }
        });
  }
}
