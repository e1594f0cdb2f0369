package io.tidelog.tools.workload;

import io.tidelog.tools.client.ArrivalSchedule;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;

/** Sends at a fixed rate, without waiting for acknowledgements. Low partitions get the most. */
final class RecordWriter implements Actor, AutoCloseable {
  private final RecordingProducer producer;
  private final List<TopicPartition> partitions;
  private final ArrivalSchedule schedule;
  private final Random random;

  RecordWriter(
      RecordingProducer producer,
      List<TopicPartition> partitions,
      int recordsPerSecond,
      Random random) {
    this.producer = producer;
    this.partitions = partitions;
    this.random = random;
    schedule = ArrivalSchedule.createPeriodic(recordsPerSecond);
  }

  @Override
  public void runStep() throws InterruptedException {
    long nowNs = System.nanoTime();
    while (schedule.runIfDue(nowNs, _ -> sendRecord())) {}
    producer.client().pollCallbacks(0);
    Thread.sleep(2);
  }

  @Override
  public void close() {
    producer.close();
  }

  private void sendRecord() {
    producer.sendRecord(
        partitions.get((int) (Math.pow(random.nextDouble(), 2) * partitions.size())));
  }
}
