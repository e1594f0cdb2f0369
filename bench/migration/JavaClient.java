import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * One run of a Java application for run.py, until its standard input ends. The arguments and the
 * output are those of librdkafka_client.py.
 */
public final class JavaClient {
  private static final int RECORDS_PER_SECOND = 1000;
  private static final int PARTITION_COUNT = 2;
  private static volatile boolean stopping;

  private final String name;
  private final List<String> topics;
  private final PrintWriter output;
  private final Map<String, Object> config = new HashMap<>();
  private final Random random = new Random();

  private JavaClient(String bootstrap, String name, List<String> topics, PrintWriter output) {
    this.name = name;
    this.topics = topics;
    this.output = output;
    config.put("bootstrap.servers", bootstrap);
  }

  public static void main(String[] arguments) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            System.in.transferTo(OutputStream.nullOutputStream());
          } catch (IOException e) {
            e.printStackTrace();
          }
          stopping = true;
        });
    try (var output = new PrintWriter(arguments[4])) {
      var client =
          new JavaClient(
              arguments[1], arguments[2], Files.readAllLines(Path.of(arguments[3])), output);
      switch (arguments[0]) {
        case "produce" -> client.produceRecords();
        case "transact" -> client.produceTransactions();
        case "consume" -> client.consumeRecords(null);
        case "seek" -> client.consumeRecords(Path.of(arguments[4]).resolveSibling("checkpoint"));
        default -> throw new IllegalArgumentException(arguments[0]);
      }
    }
  }

  private void produceRecords() {
    try (var producer = createProducer()) {
      long startNs = System.nanoTime();
      for (long sequence = 0; !stopping; sequence++) {
        LockSupport.parkNanos(
            startNs + sequence * 1_000_000_000 / RECORDS_PER_SECOND - System.nanoTime());
        ProducerRecord<String, String> record = createRecord(sequence);
        long sendTimeMs = System.currentTimeMillis();
        producer.send(
            record,
            (result, error) ->
                printRecord(
                    error == null ? "acknowledged" : "failed",
                    result.topic(),
                    result.partition(),
                    result.offset(),
                    record.value(),
                    sendTimeMs));
      }
    }
  }

  /** Aborts every third transaction. */
  private void produceTransactions() {
    config.put("transactional.id", "migration");
    try (var producer = createProducer()) {
      producer.initTransactions();
      for (long sequence = 0; !stopping; sequence += 10) {
        String outcome = sequence % 30 == 0 ? "aborted" : "acknowledged";
        producer.beginTransaction();
        for (int index = 0; index < 10; index++) {
          ProducerRecord<String, String> record = createRecord(sequence + index);
          long sendTimeMs = System.currentTimeMillis();
          producer.send(
              record,
              (result, error) ->
                  printRecord(
                      error == null ? outcome : "failed",
                      result.topic(),
                      result.partition(),
                      result.offset(),
                      record.value(),
                      sendTimeMs));
        }
        producer.flush();
        LockSupport.parkNanos(100_000_000);
        if (outcome.equals("aborted")) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
  }

  /** Keeps its positions in {@code checkpoint}, as Flink does, or in its group if that is null. */
  private void consumeRecords(Path checkpoint) throws IOException {
    config.put("isolation.level", "read_committed");
    if (checkpoint == null) {
      config.put("group.id", "java");
    }
    config.put("auto.offset.reset", checkpoint == null ? "earliest" : "none");
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      Map<TopicPartition, Long> positions = new HashMap<>();
      if (checkpoint == null) {
        consumer.subscribe(topics);
      } else {
        for (String topic : topics) {
          for (int index = 0; index < PARTITION_COUNT; index++) {
            positions.put(new TopicPartition(topic, index), 0L);
          }
        }
        for (String line : Files.exists(checkpoint) ? Files.readAllLines(checkpoint) : List.<String>of()) {
          String[] fields = line.split(" ");
          positions.put(
              new TopicPartition(fields[0], Integer.parseInt(fields[1])), Long.valueOf(fields[2]));
        }
        consumer.assign(positions.keySet());
        positions.forEach(consumer::seek);
      }
      while (!stopping) {
        for (var record : consumer.poll(Duration.ofMillis(200))) {
          printRecord(
              "consumed",
              record.topic(),
              record.partition(),
              record.offset(),
              record.value(),
              record.timestamp());
          positions.put(
              new TopicPartition(record.topic(), record.partition()), record.offset() + 1);
        }
        output.flush();
      }
      if (checkpoint != null) {
        Files.write(
            checkpoint,
            positions.entrySet().stream()
                .map(e -> e.getKey().topic() + " " + e.getKey().partition() + " " + e.getValue())
                .toList());
      }
    }
  }

  private KafkaProducer<String, String> createProducer() {
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    // Concurrent calls share their Metadata requests.
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      topics.forEach(topic -> executor.execute(() -> producer.partitionsFor(topic)));
    }
    return producer;
  }

  /** Half of the records go to the first 3% of the topics. */
  private ProducerRecord<String, String> createRecord(long sequence) {
    String value = name + "-" + sequence;
    String topic = topics.get((int) (topics.size() * Math.pow(random.nextDouble(), 5)));
    return new ProducerRecord<>(topic, random.nextInt(PARTITION_COUNT), value, value);
  }

  private void printRecord(
      String outcome, String topic, int partition, long offset, String value, long sendTimeMs) {
    output.println(
        "%s %s %d %d %s %d %d"
            .formatted(
                outcome, topic, partition, offset, value, sendTimeMs, System.currentTimeMillis()));
  }
}
