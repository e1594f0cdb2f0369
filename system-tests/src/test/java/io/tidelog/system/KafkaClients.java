package io.tidelog.system;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.local.JavaCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates and calls Kafka's Java clients and tools. The caller closes a client. */
public final class KafkaClients {
  private KafkaClients() {}

  public static KafkaProducer<String, String> createProducer(
      String bootstrap, Map<String, ?> properties) {
    return new KafkaProducer<>(
        addBootstrap(bootstrap, properties), new StringSerializer(), new StringSerializer());
  }

  public static KafkaConsumer<String, String> createConsumer(
      String bootstrap, Map<String, ?> properties) {
    return new KafkaConsumer<>(
        addBootstrap(bootstrap, properties), new StringDeserializer(), new StringDeserializer());
  }

  /** Polls until at least {@code recordCount} records have arrived, and returns all of them. */
  public static List<ConsumerRecord<String, String>> pollRecords(
      KafkaConsumer<String, String> consumer, int recordCount) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    TestCluster.waitUntil(
        recordCount + " records are read",
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(records::add);
          return records.size() >= recordCount;
        });
    return records;
  }

  /** Polls until each assigned partition has reached its end offset, and returns the records. */
  public static List<ConsumerRecord<String, String>> pollToEnd(
      KafkaConsumer<String, String> consumer, ToLongFunction<TopicPartition> getEndOffset) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    TestCluster.waitUntil(
        consumer.assignment() + " are read to their end",
        () -> {
          consumer.poll(Duration.ofMillis(50)).forEach(records::add);
          return consumer.assignment().stream()
              .allMatch(
                  partition -> consumer.position(partition) >= getEndOffset.applyAsLong(partition));
        });
    return records;
  }

  /** Reads at least {@code recordCount} records from the start of the topic's partition 0. */
  public static List<ConsumerRecord<String, String>> readRecords(
      String bootstrap, String topic, int recordCount) {
    try (var consumer = createConsumer(bootstrap, Map.of("auto.offset.reset", "earliest"))) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      return pollRecords(consumer, recordCount);
    }
  }

  public static void alterConfig(
      Admin admin,
      ConfigResource resource,
      AlterConfigOp.OpType operation,
      String key,
      String value) {
    var change = new AlterConfigOp(new ConfigEntry(key, value), operation);
    getResult(admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all());
  }

  /** Deletes the records below {@code offset}, and returns the log start offset. */
  @CanIgnoreReturnValue
  public static long deleteRecords(Admin admin, TopicPartition partition, long offset) {
    var result = admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)));
    return getResult(result.lowWatermarks().get(partition)).lowWatermark();
  }

  /** Starts a class of {@code org.apache.kafka.tools}. Spaces separate the {@code arguments}. */
  public static CommandRun startTool(String bootstrap, String className, String arguments) {
    List<String> allArguments =
        List.of(("--bootstrap-server " + bootstrap + " " + arguments).split(" ", -1));
    return CommandRun.startCommand(
        new ProcessBuilder(
            buildJavaCommand("", "org.apache.kafka.tools." + className, allArguments)));
  }

  /** Returns the command that runs a main class with the test's JDK. */
  public static List<String> buildJavaCommand(
      String classPathPrefix, String mainClass, List<String> arguments) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return Stream.of(
            List.of(java),
            JavaCommand.SHORT_RUN_OPTIONS,
            List.of("-cp", classPathPrefix + System.getProperty("java.class.path"), mainClass),
            arguments)
        .flatMap(List::stream)
        .toList();
  }

  /** Waits for the result, and throws the client's own exception if the call failed. */
  @CanIgnoreReturnValue
  public static <T> T getResult(Future<T> future) {
    try {
      return future.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException | TimeoutException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Map<String, Object> addBootstrap(String bootstrap, Map<String, ?> properties) {
    var merged = new HashMap<String, Object>(properties);
    merged.put("bootstrap.servers", bootstrap);
    return merged;
  }
}
