package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.Event;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/** Sends at a fixed rate, without waiting for acknowledgements. Low partitions get the most. */
final class RecordWriter implements Actor {
  private final WorkloadContext context;
  private final String name;
  private final ProducerClient client;
  private final List<TopicPartition> partitions;
  private final long intervalNs;
  private final Random random;
  private long nextSendTimeNs;

  RecordWriter(
      WorkloadContext context,
      String name,
      ProducerClient client,
      List<TopicPartition> partitions,
      int recordsPerSecond,
      Random random) {
    this.context = context;
    this.name = name;
    this.client = client;
    this.partitions = partitions;
    this.random = random;
    intervalNs = TimeUnit.SECONDS.toNanos(1) / recordsPerSecond;
    nextSendTimeNs = context.getTimeNs();
  }

  @Override
  public void runStep() throws InterruptedException {
    for (long timeNs = context.getTimeNs();
        nextSendTimeNs <= timeNs;
        nextSendTimeNs += intervalNs) {
      TopicPartition partition =
          partitions.get((int) (Math.pow(random.nextDouble(), 2) * partitions.size()));
      long valueId = context.allocateValueId();
      long startNs = context.getTimeNs();
      client.sendRecord(
          partition,
          valueId,
          (outcome, offset, error) -> {
            context.addSend(
                new Event.Send(
                    name,
                    client.isIdempotent(),
                    partition,
                    valueId,
                    Event.NO_TRANSACTION,
                    startNs,
                    context.getTimeNs(),
                    outcome,
                    offset));
            // An idempotent producer retries for longer than any injected fault lasts.
            if (error != null && client.isIdempotent()) {
              context
                  .getHistory()
                  .addFailure(
                      Anomaly.CLIENT_ERROR,
                      name + " failed to send to " + partition + ": " + error);
            }
          });
    }
    client.deliverCallbacks();
    Thread.sleep(2);
  }

  @Override
  public void close() {
    client.close();
  }
}
