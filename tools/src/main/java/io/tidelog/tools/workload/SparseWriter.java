package io.tidelog.tools.workload;

import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.Librdkafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;

/**
 * Sends a burst of records to one partition after another, so that most requests carry a producer's
 * first batches for a partition. One more record follows each burst after about the duration of a
 * takeover.
 */
final class SparseWriter implements Actor {
  private static final int MOVE_BURST_RECORD_COUNT = 12;
  private static final int MAX_MOVE_LEAD_MS = 30;

  /** One burst in this many coincides with a move of its partition. The others have one record. */
  private static final int MOVE_PERIOD = 3;

  /**
   * librdkafka queues the follow-up behind the burst, and may send it first when the burst times
   * out.
   */
  private static final Duration LIBRDKAFKA_FOLLOW_UP_DELAY = Duration.ofMillis(1800);

  /**
   * The Java client sends the follow-up to the new leader while the burst is in flight to the old.
   */
  private static final Duration JAVA_FOLLOW_UP_DELAY = Duration.ofSeconds(3);

  private static final int JAVA_REQUEST_TIMEOUT_MS = 5000;

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final ClientLibrary library;
  private final List<TopicPartition> partitions;
  private final Duration interval;
  private final int burstsPerProducer;
  private final Random random;
  private RecordingProducer producer;
  private int burstCount;

  /** Replaces its producer, and so its producer id, after {@code burstsPerProducer}. */
  SparseWriter(
      WorkloadContext context,
      AdminOperations admin,
      ClientLibrary library,
      List<TopicPartition> partitions,
      Duration interval,
      int burstsPerProducer,
      Random random) {
    this.context = context;
    this.admin = admin;
    this.library = library;
    this.partitions = new ArrayList<>(partitions);
    this.interval = interval;
    this.burstsPerProducer = burstsPerProducer;
    this.random = random;
    Collections.shuffle(this.partitions, random);
    producer = createProducer(context, library);
  }

  @Override
  public void runStep() throws InterruptedException {
    if (burstCount == burstsPerProducer) {
      producer.close();
      producer = createProducer(context, library);
      burstCount = 0;
    }
    TopicPartition partition = partitions.get(burstCount % partitions.size());
    if (random.nextInt(MOVE_PERIOD) == 0) {
      admin.startMove(partition, random.nextInt());
      Thread.sleep(random.nextInt(MAX_MOVE_LEAD_MS));
      for (int count = 1; count < MOVE_BURST_RECORD_COUNT; count++) {
        producer.sendRecord(partition);
        Thread.sleep(1);
      }
    }
    producer.sendRecord(partition);
    Duration followUpDelay =
        library instanceof Librdkafka ? LIBRDKAFKA_FOLLOW_UP_DELAY : JAVA_FOLLOW_UP_DELAY;
    int earlierBurstNumber = burstCount++ - (int) followUpDelay.dividedBy(interval);
    if (earlierBurstNumber >= 0) {
      producer.sendRecord(partitions.get(earlierBurstNumber % partitions.size()));
    }
    for (long endNs = context.getTimeNs() + interval.toNanos(); context.getTimeNs() < endNs; ) {
      producer.client().pollCallbacks(endNs - context.getTimeNs());
    }
  }

  @Override
  public void close() {
    producer.close();
  }

  private static RecordingProducer createProducer(WorkloadContext context, ClientLibrary library) {
    var config = new HashMap<>(ClientFactory.getFrequentRefreshConfig(library));
    config.put("linger.ms", 0);
    if (library.equals(ClientLibrary.JAVA)) {
      config.putAll(
          Map.of("request.timeout.ms", JAVA_REQUEST_TIMEOUT_MS, "metadata.max.age.ms", 200));
    }
    return context.createProducer(
        library, "sparse-" + library + "-" + context.allocateValueId(), config);
  }
}
