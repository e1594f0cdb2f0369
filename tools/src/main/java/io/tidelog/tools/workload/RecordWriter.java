package io.tidelog.tools.workload;

import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/** Sends at a fixed rate, without waiting for acknowledgements. Low partitions get the most. */
final class RecordWriter implements Actor, AutoCloseable {
  private final RecordingProducer producer;
  private final List<TopicPartition> partitions;
  private final long intervalNs;
  private final Random random;
  private long nextSendTimeNs = System.nanoTime();

  RecordWriter(
      RecordingProducer producer,
      List<TopicPartition> partitions,
      int recordsPerSecond,
      Random random) {
    this.producer = producer;
    this.partitions = partitions;
    this.random = random;
    intervalNs = TimeUnit.SECONDS.toNanos(1) / recordsPerSecond;
  }

  @Override
  public void runStep() throws InterruptedException {
    for (long timeNs = System.nanoTime();
        nextSendTimeNs - timeNs <= 0;
        nextSendTimeNs += intervalNs) {
      producer.sendRecord(
          partitions.get((int) (Math.pow(random.nextDouble(), 2) * partitions.size())));
    }
    producer.client().pollCallbacks(0);
    Thread.sleep(2);
  }

  @Override
  public void close() {
    producer.close();
  }
}
