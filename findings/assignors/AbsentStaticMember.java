import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Prints FAILED if a stopped member remains in its group for four session timeouts. Arguments: BOOTSTRAP IS_CONTROL. */
final class AbsentStaticMember {
  static final String GROUP_ID = "group";
  static final int SESSION_TIMEOUT_MS = 45_000, MAX_POLL_INTERVAL_MS = 30_000;
  static String bootstrap;

  static final class Member extends Thread {
    final KafkaConsumer<String, String> consumer;
    volatile int partitionCount, recordCount;
    volatile boolean closing;
    volatile Exception error;

    Member(String name, Map<String, Object> settings) {
      Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", bootstrap, "group.id", GROUP_ID, "client.id", name,
          "group.instance.id", name, "session.timeout.ms", SESSION_TIMEOUT_MS, "max.poll.interval.ms", MAX_POLL_INTERVAL_MS));
      config.putAll(settings);
      consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
      start();
    }

    @Override
    public void run() {
      try (consumer) {
        consumer.subscribe(List.of("events"));
        while (!closing) {
          recordCount += consumer.poll(Duration.ofMillis(100)).count();
          partitionCount = consumer.assignment().size();
        }
      } catch (Exception exception) {
        error = exception;
      }
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    for (long deadlineMs = System.currentTimeMillis() + 60_000; !condition.call(); Thread.sleep(50)) {
      if (System.currentTimeMillis() > deadlineMs) throw new TimeoutException("Waited 60 s for " + description);
    }
  }

  static ConsumerGroupDescription describeGroup(Admin admin) throws Exception {
    return admin.describeConsumerGroups(List.of(GROUP_ID)).all().get().get(GROUP_ID);
  }

  static String runScenario(boolean isControl) throws Exception {
    Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap));
    var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", bootstrap), new StringSerializer(), new StringSerializer());
    Executors.newScheduledThreadPool(1).scheduleAtFixedRate(
        () -> producer.send(new ProducerRecord<>("events", UUID.randomUUID().toString(), "value")), 0, 10, TimeUnit.MILLISECONDS);
    var running = new Member("running", Map.of());
    var stopped = new Member("stopped", Map.of());
    waitUntil("a stable group", () -> running.partitionCount == 3 && stopped.partitionCount == 3);
    if (!isControl) {
      int sourceId = describeGroup(admin).coordinator().id();
      int targetId = admin.describeCluster().nodes().get().stream().map(Node::id).filter(id -> id != sourceId).findFirst().orElseThrow();
      var partition = new TopicPartition("__consumer_offsets", Math.abs(GROUP_ID.hashCode()) % 50);
      admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(targetId))))).all().get();
      waitUntil("coordinator=" + targetId, () -> describeGroup(admin).coordinator().id() == targetId);
    }
    Thread.sleep(8000);
    stopped.closing = true;
    stopped.join();
    var added = new Member("added", Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName()));
    List<Integer> recordCounts = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      int previousCount = running.recordCount + added.recordCount;
      Thread.sleep(SESSION_TIMEOUT_MS);
      recordCounts.add(running.recordCount + added.recordCount - previousCount);
    }
    var group = describeGroup(admin);
    var members = group.members().stream().map(MemberDescription::clientId).toList();
    return "%s state=%s members=%s recordCounts=%s of 4500 per session timeout, errors=%s".formatted(
        members.contains("stopped") ? "FAILED" : "PASSED", group.groupState(), members, recordCounts, Arrays.asList(running.error, added.error));
  }

  public static void main(String[] arguments) {
    bootstrap = arguments[0];
    try {
      System.out.println(runScenario(Boolean.parseBoolean(arguments[1])));
    } catch (Exception error) {
      System.out.println("INCONCLUSIVE " + error);
    }
    Runtime.getRuntime().halt(0);
  }
}
