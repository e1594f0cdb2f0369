package io.tidelog.tools.workload;

import io.tidelog.tools.client.ClientLibrary;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/** Reads one fetch from a random old offset, which may be in a cache, a WAL or an object. */
final class Replayer implements Actor {
  private static final long READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final WorkloadContext context;
  private final String name;
  private final String tailReader;
  private final Random random;
  private final RecordingConsumer consumer;

  /** {@code tailReader} names a reader whose received offsets bound the replayed ones. */
  Replayer(
      WorkloadContext context,
      String name,
      boolean committedOnly,
      String tailReader,
      Random random) {
    this.context = context;
    this.name = name;
    this.tailReader = tailReader;
    this.random = random;
    consumer =
        new RecordingConsumer(
            context,
            ClientLibrary.JAVA,
            name,
            committedOnly,
            Map.of("max.partition.fetch.bytes", 50_000));
    context.reportProgress(name, 0);
  }

  @Override
  public void runStep() throws InterruptedException {
    Thread.sleep(100);
    List<TopicPartition> partitions = context.getRetainedPartitions();
    TopicPartition partition = partitions.get(random.nextInt(partitions.size()));
    long offset =
        random.nextLong(Math.max(1, context.getHighestReceivedOffset(tailReader, partition)));
    consumer.assignPartitions(List.of(partition), offset);
    long progressId = context.allocateValueId();
    for (long deadlineNs = context.getTimeNs() + READ_TIMEOUT_NS;
        context.getTimeNs() < deadlineNs; ) {
      if (consumer.pollRecords()) {
        context.reportProgress(name, progressId);
        return;
      }
    }
  }

  @Override
  public void close() {
    consumer.close();
  }
}
