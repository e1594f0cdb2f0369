package io.tidelog.tools.bench.client;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.tools.bench.measure.ProducerLedger;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.ArrivalSchedule;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.TelemetryRecord;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.TopicLayout;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;

/**
 * An idempotent librdkafka producer. Its lock keeps {@link #close} from freeing a client in use.
 */
final class LibrdkafkaLoadProducer implements StockProducer {
  private static final int METADATA_TIMEOUT_MS = 60_000;
  private static final int FLUSH_POLL_TIMEOUT_MS = 50;
  private static final int QUEUE_FULL = -184;

  private final Librdkafka library;
  private final Traffic workload;
  private final ProducerLedger ledger;
  private final MemorySegment client;
  private final MemorySegment queue;
  private final Map<String, MemorySegment> topicByName = new HashMap<>();
  private volatile boolean closed;
  private long outstandingCount;

  LibrdkafkaLoadProducer(
      Librdkafka library, Map<String, Object> commonConfig, Traffic workload, RunMetrics metrics) {
    this.library = library;
    this.workload = workload;
    ledger = new ProducerLedger(workload.layout(), metrics);
    var config = new HashMap<String, Object>(Librdkafka.LOAD_DEFAULTS);
    config.putAll(
        Map.of(
            "enable.idempotence",
            true,
            "linger.ms",
            workload.lingerMs(),
            "compression.type",
            workload.compression().name,
            "message.max.bytes",
            Math.max(1_000_000, workload.recordSizes().maxBytes() + 1024)));
    config.putAll(commonConfig);
    client =
        library.createClient(
            false, Librdkafka.EVENT_DELIVERY_REPORT | Librdkafka.EVENT_ERROR, config);
    queue = library.callPointer("queue_get_main", client);
    for (String name : workload.layout().getTopicNames()) {
      topicByName.put(name, library.callPointer("topic_new", client, name, MemorySegment.NULL));
    }
  }

  @Override
  public synchronized void loadMetadata() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(ADDRESS);
      int errorCode =
          library.callInt(
              "metadata",
              client, /* all_topics */
              0,
              MemorySegment.NULL,
              result,
              METADATA_TIMEOUT_MS);
      if (errorCode != 0) {
        throw new OperationException(
            "librdkafka got no metadata: " + library.callString("err2str", errorCode), null);
      }
      library.callVoid("metadata_destroy", result.get(ADDRESS, 0));
    }
  }

  @Override
  public synchronized void sendRecords(ArrivalSchedule schedule) {
    var generator = new RecordGenerator(workload);
    long sendNumber = 0;
    while (!closed && schedule.hasNext(System.nanoTime())) {
      long delayNs = schedule.getIntendedTimeNs() - System.nanoTime();
      if (delayNs > 0) {
        pollReports((int) Math.min(FLUSH_POLL_TIMEOUT_MS, Math.ceilDiv(delayNs, 1_000_000)));
      } else {
        generator.generateRecord(schedule.getIntendedTimeNs());
        sendRecord(generator, sendNumber++);
        schedule.drawNextArrival();
        pollReports(0);
      }
    }
    while (!closed && outstandingCount > 0) {
      pollReports(FLUSH_POLL_TIMEOUT_MS);
    }
  }

  private void sendRecord(RecordGenerator generator, long sendNumber) {
    TopicLayout.TopicRange topic = workload.layout().getTopic(generator.getPartitionIndex());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment key = arena.allocateFrom(JAVA_BYTE, generator.getKey());
      MemorySegment value = arena.allocateFrom(JAVA_BYTE, generator.getValue());
      while (library.callInt(
              "produce",
              Objects.requireNonNull(topicByName.get(topic.name())),
              generator.getPartitionIndex() - topic.firstIndex(),
              Librdkafka.COPY_PAYLOAD,
              value,
              (long) generator.getSizeBytes(),
              key,
              key.byteSize(),
              MemorySegment.ofAddress(sendNumber))
          != 0) {
        int errorCode = library.callInt("last_error");
        if (errorCode != QUEUE_FULL || closed) {
          ledger.recordFailure(
              generator.getPartitionIndex(), library.callString("err2str", errorCode));
          return;
        }
        pollReports(FLUSH_POLL_TIMEOUT_MS);
      }
      outstandingCount++;
    }
  }

  /** Error events are ignored: a fatal error also fails the pending and all later sends. */
  private void pollReports(int timeoutMs) {
    var _ =
        library.pollEvent(
            queue,
            timeoutMs,
            (type, event) -> {
              if (type == Librdkafka.EVENT_DELIVERY_REPORT) {
                library.readMessages(event).forEach(this::recordOutcome);
              }
            });
  }

  private void recordOutcome(Librdkafka.Message message) {
    outstandingCount--;
    int partitionIndex =
        workload.layout().getIndex(new TopicPartition(message.topic(), message.partitionIndex()));
    if (message.errorCode() != 0) {
      ledger.recordFailure(partitionIndex, library.callString("err2str", message.errorCode()));
      return;
    }
    ByteBuffer value = ByteBuffer.wrap(message.value());
    ledger.recordAcknowledgement(
        partitionIndex,
        message.opaque(),
        message.offset(),
        TelemetryRecord.getChecksum(value),
        value.remaining(),
        TelemetryRecord.getIntendedTimeNs(value),
        System.nanoTime());
  }

  @Override
  public void close() {
    closed = true;
    synchronized (this) {
      topicByName.values().forEach(topic -> library.callVoid("topic_destroy", topic));
      library.destroyClient(client, queue);
    }
  }
}
