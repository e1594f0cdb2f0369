package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.client.ClientLibrary;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** Writes to a topic that is sometimes absent. A send may fail, but the producer must continue. */
final class RecreatedTopicWriter implements Actor {
  private static final long SEND_INTERVAL_MS = 40;

  private final TopicPartition partition;
  private final Supplier<RecordingProducer> producerFactory;
  private RecordingProducer producer;

  RecreatedTopicWriter(
      WorkloadContext context,
      ClientLibrary library,
      String name,
      Map<String, ?> overrides,
      TopicPartition partition) {
    this.partition = partition;
    var config = new HashMap<>(ClientFactory.getFrequentRefreshConfig(library));
    config.putAll(overrides);
    producerFactory = () -> context.createProducer(library, name, config);
    producer = producerFactory.get();
    context.expectProgress(name, List.of(partition));
    context.addNewProducerActivity(name + " " + partition);
  }

  @Override
  public void runStep() throws InterruptedException {
    producer.sendRecord(partition, Event.NO_TRANSACTION, () -> false);
    Thread.sleep(SEND_INTERVAL_MS);
    producer.client().pollCallbacks(0);
    if (producer.reportFatalSequenceError()) {
      producer.client().close(Duration.ZERO);
      producer = producerFactory.get();
    }
  }

  @Override
  public void close() {
    producer.close();
  }
}
