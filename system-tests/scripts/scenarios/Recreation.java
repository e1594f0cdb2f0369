import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Usage: BOOTSTRAP LAUNCHER CONFIG_FILE. Keeps Java clients running through re-creations, undeletions and moves. */
public class Recreation {
  static String[] arguments;
  static Admin admin;
  static volatile boolean paused;

  static Map<String, Object> createConfig(Object... entries) {
    Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", arguments[0]));
    for (int index = 0; index < entries.length; index += 2) config.put((String) entries[index], entries[index + 1]);
    return config;
  }

  static KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(createConfig(), new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> createConsumer(Object... entries) {
    var config = createConfig(entries);
    config.put("auto.offset.reset", "earliest");
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  static void createTopic(String topic) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, 3, (short) 1))).all().get();
  }

  static void deleteTopic(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
  }

  static void runUndelete(String... words) throws Exception {
    var command = new ArrayList<>(List.of(arguments[1], "undelete", "--config", arguments[2]));
    command.addAll(List.of(words));
    new ProcessBuilder(command).inheritIO().redirectErrorStream(true).start().waitFor();
  }

  static List<String> sendRecords(Producer<String, String> producer, String topic, String prefix, int count) {
    var futures = IntStream.range(0, count).mapToObj(index -> producer.send(new ProducerRecord<>(topic, index % 3, null, prefix + index))).toList();
    List<String> acknowledged = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      try {
        futures.get(index).get();
        acknowledged.add(prefix + index);
      } catch (Exception e) {
        if (index < 3) System.out.println("send failed: " + prefix + index + " " + e);
      }
    }
    return acknowledged;
  }

  static List<TopicPartition> listPartitions(String topic) {
    return IntStream.range(0, 3).mapToObj(index -> new TopicPartition(topic, index)).toList();
  }

  static List<String> scanTopic(String topic) {
    try (var consumer = createConsumer()) {
      consumer.assign(listPartitions(topic));
      var endOffsets = consumer.endOffsets(listPartitions(topic));
      List<String> values = new ArrayList<>();
      while (endOffsets.keySet().stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
      }
      Collections.sort(values);
      return values;
    }
  }

  static void checkIdleProducer(String topic) throws Exception {
    createTopic(topic);
    var producer = createProducer();
    sendRecords(producer, topic, "before", 3);
    deleteTopic(topic);
    createTopic(topic);
    Thread.sleep(2000);
    var acknowledged = sendRecords(producer, topic, "after", 3);
    var stored = scanTopic(topic);
    System.out.println((stored.equals(acknowledged) ? "ok" : "VIOLATION") + " idle producer: acknowledged=" + acknowledged
        + " stored=" + stored);
  }

  public static void main(String[] words) throws Exception {
    arguments = words;
    admin = Admin.create(createConfig());
    String steps = words.length > 3 ? words[3] : "none move undelete recreate move paused-recreate undelete move paused-undelete recreate paused-recreate";
    if (steps.equals("--short")) {
      checkIdleProducer("orders");
      Runtime.getRuntime().halt(0);
    }
    createTopic("events");
    Map<String, List<String>> received = new TreeMap<>();
    for (String name : List.of("classic", "consumer", "assign")) {
      var values = Collections.synchronizedList(new ArrayList<String>());
      received.put(name, values);
      Thread.ofPlatform().daemon().start(() -> {
        var consumer = name.equals("assign") ? createConsumer("client.id", name) : createConsumer("client.id", name, "group.id", name, "group.protocol", name);
        if (name.equals("assign")) consumer.assign(listPartitions("events")); else consumer.subscribe(List.of("events"));
        while (true) {
          try {
            if (paused) Thread.sleep(50); else consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
          } catch (Exception e) {
            System.out.println(name + " " + e);
          }
        }
      });
    }
    var producer = createProducer();
    Random random = new Random(1);
    int round = 0;
    for (String step : steps.split(" ")) {
      paused = step.startsWith("paused");
      Thread.sleep(paused ? 1500 : 0);
      if (step.equals("swap")) {
        runUndelete("events", "--purge");
        var before = scanTopic("events");
        deleteTopic("events");
        createTopic("events");
        for (int index = 0; index < 3; index++) sendRecords(producer, "events", "interim", 3);
        Thread.sleep(12000);
        deleteTopic("events");
        var listing = new String(new ProcessBuilder(arguments[1], "undelete", "--config", arguments[2]).start().getInputStream().readAllBytes());
        runUndelete("events", "--id", listing.lines().filter(line -> line.startsWith("events")).findFirst().get().split(" +")[1]);
        System.out.println("restored whole: " + scanTopic("events").equals(before));
        received.values().forEach(List::clear);
      }
      if (step.contains("twice")) {
        deleteTopic("events");
        createTopic("events");
        Thread.sleep(7000);
      }
      if (step.endsWith("delete") || step.endsWith("recreate")) {
        if (step.endsWith("undelete")) runUndelete("events", "--purge");
        deleteTopic("events");
        if (step.endsWith("recreate")) createTopic("events"); else runUndelete("events");
      }
      for (var partition : step.equals("move") ? listPartitions("events") : List.<TopicPartition>of()) {
        admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(random.nextInt(3)))))).all().get();
      }
      // Each round has more records than all earlier ones, so that a former position exists in a new topic.
      var expected = sendRecords(producer, "events", "round" + round + "-", 6 << round++);
      paused = false;
      for (int attempt = 0; attempt < 100 && received.values().stream().anyMatch(values -> !new HashSet<>(List.copyOf(values)).containsAll(expected)); attempt++) Thread.sleep(200);
      Thread.sleep(1000);
      System.out.print(step + ": sent=" + expected.size());
      received.forEach((name, values) -> {
        var copy = List.copyOf(values);
        values.clear();
        long count = copy.stream().distinct().filter(new HashSet<>(expected)::contains).count();
        System.out.print(" | " + name + " missing=" + (expected.size() - count) + " repeated=" + (copy.size() - count));
      });
      System.out.println();
    }
    Runtime.getRuntime().halt(0);
  }
}
