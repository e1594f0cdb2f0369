import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.streams.*;

/** Prints the result of each call that can follow a transaction's timeout, and that of a Streams application. Arguments: BOOTSTRAP STALL_MS. */
public class AfterTimeout {
  public static void main(String[] arguments) throws Exception {
    int stallMs = Integer.parseInt(arguments[1]);
    try (var threads = Executors.newCachedThreadPool()) {
      for (String call : List.of("commit", "abort", "send", "offsets", "streams")) {
        threads.submit(() -> {
          try {
            if (call.equals("streams")) runStreams(arguments[0], stallMs);
            else runProducer(arguments[0], stallMs, call);
            System.out.println(call + ": succeeded");
          } catch (Throwable error) {
            while (error.getCause() != null) error = error.getCause();
            System.out.println(call + ": " + error.getClass().getSimpleName());
          }
        });
      }
    }
    Runtime.getRuntime().halt(0);
  }

  static void runProducer(String bootstrap, int stallMs, String call) throws Exception {
    var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", bootstrap, "transactional.id", call, "transaction.timeout.ms", 10000),
        new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("output", call)).get();
    Thread.sleep(stallMs);
    switch (call) {
      case "commit" -> producer.commitTransaction();
      case "abort" -> producer.abortTransaction();
      case "send" -> producer.send(new ProducerRecord<>("output", call)).get();
      default -> producer.sendOffsetsToTransaction(Map.of(new TopicPartition("input", 0), new OffsetAndMetadata(0)), new ConsumerGroupMetadata(call));
    }
  }

  /** Stalls once between the offsets and the commit, as a pause of the process or an outage of the coordinator does. */
  static void runStreams(String bootstrap, int stallMs) throws Exception {
    var result = new CompletableFuture<Void>();
    var commitCount = new AtomicInteger();
    var config = new Properties();
    config.putAll(Map.of("bootstrap.servers", bootstrap, "application.id", "app", "processing.guarantee", "exactly_once_v2",
        "default.key.serde", Serdes.StringSerde.class, "default.value.serde", Serdes.StringSerde.class));
    var builder = new StreamsBuilder();
    builder.stream("input").to("output");
    var streams = new KafkaStreams(builder.build(), config, new org.apache.kafka.streams.processor.internals.DefaultKafkaClientSupplier() {
      @Override
      public Producer<byte[], byte[]> getProducer(Map<String, Object> producerConfig) {
        return new KafkaProducer<>(producerConfig, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public void commitTransaction() {
            if (commitCount.getAndIncrement() == 0) Utils.sleep(stallMs);
            super.commitTransaction();
            result.complete(null);
          }
        };
      }
    });
    streams.setUncaughtExceptionHandler(error -> {
      result.completeExceptionally(error);
      return org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
    });
    streams.start();
    result.get(90, TimeUnit.SECONDS);
  }
}
