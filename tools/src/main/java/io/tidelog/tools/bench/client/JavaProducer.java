package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.measure.ProducerLedger;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.ArrivalSchedule;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One of Kafka's Java producers, and the loop that feeds it. */
final class JavaProducer implements StockProducer {
  /** Each open batch reserves {@code batch.size}, which exhausts the default of 32 MiB. */
  private static final long BUFFER_BYTES = 128 << 20;

  private final Traffic workload;
  private final ProducerLedger ledger;
  private final KafkaProducer<byte[], byte[]> producer;

  JavaProducer(Map<String, Object> commonConfig, Traffic workload, RunMetrics metrics) {
    this.workload = workload;
    ledger = new ProducerLedger(workload.layout(), metrics);
    var config =
        new HashMap<String, Object>(
            Map.of(
                "acks",
                "all",
                "linger.ms",
                workload.lingerMs(),
                "batch.size",
                workload.batchBytes(),
                "compression.type",
                workload.compression().name,
                "buffer.memory",
                BUFFER_BYTES,
                "max.request.size",
                Math.max(1 << 20, workload.recordSizes().maxBytes() + 1024)));
    config.putAll(commonConfig);
    producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  @Override
  public void loadMetadata() {
    workload.layout().getTopicNames().forEach(producer::partitionsFor);
  }

  @Override
  public void sendRecords(ArrivalSchedule schedule) {
    var generator = new RecordGenerator(workload);
    for (long sendNumber = 0;
        schedule.hasNext(System.nanoTime());
        sendNumber++, schedule.drawNextArrival()) {
      long intendedTimeNs = schedule.getIntendedTimeNs();
      Deadline.sleepUntil(intendedTimeNs);
      generator.generateRecord(intendedTimeNs);
      try {
        sendRecord(generator, sendNumber, intendedTimeNs);
      } catch (KafkaException | IllegalStateException e) {
        ledger.recordFailure(generator.getPartitionIndex(), e);
        return;
      }
    }
    producer.flush();
  }

  private void sendRecord(RecordGenerator generator, long sendNumber, long intendedTimeNs) {
    int partitionIndex = generator.getPartitionIndex();
    int checksum = generator.getChecksum();
    int sizeBytes = generator.getSizeBytes();
    TopicLayout.TopicRange topic = workload.layout().getTopic(partitionIndex);
    // The producer copies the arrays before send returns.
    byte[] value =
        sizeBytes == generator.getValue().length
            ? generator.getValue()
            : Arrays.copyOf(generator.getValue(), sizeBytes);
    var _ =
        producer.send(
            new ProducerRecord<>(
                topic.name(), partitionIndex - topic.firstIndex(), generator.getKey(), value),
            (metadata, error) -> {
              if (error == null) {
                ledger.recordAcknowledgement(
                    partitionIndex,
                    sendNumber,
                    metadata.offset(),
                    checksum,
                    sizeBytes,
                    intendedTimeNs,
                    System.nanoTime());
              } else {
                ledger.recordFailure(partitionIndex, error);
              }
            });
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
