import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.errors.*;
import org.apache.kafka.common.serialization.*;

/** Records Java clients with the fields that check_trace.py names. Arguments: BOOTSTRAP DIRECTORY MOVE_INTERVAL_MS GROUP/PROTOCOL/MEMBER... */
final class ChurnClients {
  interface Task {
    void runTask() throws Exception;
  }

  static final int PARTITION_COUNT = 6;
  static final AtomicLong lastNumber = new AtomicLong();
  static final Random random = new Random();
  static volatile boolean stopping;
  static String bootstrap;
  static PrintWriter trace;
  static Admin admin;
  static Path directory;

  static double getTime() {
    return System.nanoTime() / 1e9;
  }

  static void writeEvent(String type, double startTime, Object... fields) {
    trace.println(Stream.concat(Stream.of(type, Thread.currentThread().getName(), startTime, getTime()), Arrays.stream(fields))
        .map(field -> field instanceof String text ? '"' + text.replaceAll("[\"\\\\\n\t]", " ") + '"' : String.valueOf(field))
        .collect(Collectors.joining(",", "[", "]")));
  }

  static Map<String, Object> createConfig(String settings) {
    Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", "5000"));
    for (String setting : settings.split(" ")) config.put(setting.split("=")[0], setting.split("=")[1]);
    return config;
  }

  static KafkaProducer<String, String> createProducer(String settings) {
    return new KafkaProducer<>(createConfig(settings), new StringSerializer(), new StringSerializer());
  }

  static void startActor(String name, Task task) {
    Thread.ofPlatform().name(name).start(() -> {
      while (!stopping || name.contains("/")) {
        try {
          Thread.sleep(200);
          task.runTask();
        } catch (Exception error) {
          writeEvent("Error", getTime(), true, error + " " + error.getCause());
          error.printStackTrace();
        }
      }
    });
  }

  static void sendRecord(Producer<String, String> producer, String transaction) {
    String id = "j" + lastNumber.incrementAndGet();
    int partition = random.nextInt(PARTITION_COUNT);
    double startTime = getTime();
    writeEvent("Send", startTime, id, partition, transaction);
    producer.send(new ProducerRecord<>("input", partition, null, id), (metadata, error) -> {
      if (error == null) writeEvent("Ack", startTime, id, metadata.offset());
      else if (transaction == null) writeEvent("SendError", startTime, id, error.toString());
    });
  }

  static void runTransactions(String name) throws Exception {
    var producer = createProducer("transaction.timeout.ms=10000 transactional.id=" + name);
    try {
      producer.initTransactions();
      for (; !stopping; Thread.sleep(50)) {
        String transaction = "j" + lastNumber.incrementAndGet();
        producer.beginTransaction();
        for (int count = random.nextInt(8); count >= 0; count--, Thread.sleep(3)) sendRecord(producer, transaction);
        boolean commits = random.nextBoolean();
        if (commits || random.nextBoolean()) producer.flush();
        double startTime = getTime();
        writeEvent("EndStart", startTime, transaction, commits);
        if (commits) producer.commitTransaction();
        else producer.abortTransaction();
        writeEvent("EndResult", startTime, transaction, commits);
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /** Consumes for up to 25 s, and then departs with LeaveGroup, without it, or by an administrator's removal. */
  static void runMember(String name) throws Exception {
    String group = name.split("/")[0], protocol = name.split("/")[1], member = name.split("/")[2];
    boolean isStatic = member.contains("static"), leaves = random.nextInt(3) == 0;
    var producer = group.startsWith("copy") ? createProducer("transaction.timeout.ms=10000 transactional.id=" + name) : null;
    var consumer = new KafkaConsumer<>(createConfig("enable.auto.commit=false isolation.level=read_committed auto.offset.reset=earliest max.poll.records=3000"
        + " group.id=" + group + (isStatic ? " group.instance.id=" + member : "") + (protocol.equals("consumer") ? " group.protocol=consumer"
        : " group.protocol=classic session.timeout.ms=8000 heartbeat.interval.ms=1000")
        + (protocol.equals("cooperative") ? " partition.assignment.strategy=" + CooperativeStickyAssignor.class.getName() : "")),
        new StringDeserializer(), new StringDeserializer());
    writeEvent("Join", getTime());
    try {
      if (producer != null) producer.initTransactions();
      consumer.subscribe(List.of("input"));
      for (double deadline = getTime() + 2 + random.nextInt(23); stopping || Files.exists(directory.resolve("pause-departures")) || getTime() < deadline; Thread.sleep(200)) {
        double pollTime = getTime();
        var records = consumer.poll(Duration.ofMillis(200));
        if (records.isEmpty()) continue;
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        List<List<Long>> ranges = new ArrayList<>();
        for (var partition : records.partitions()) {
          var last = records.records(partition).getLast();
          offsets.put(partition, new OffsetAndMetadata(last.offset() + 1, last.leaderEpoch(), ""));
          ranges.add(List.of((long) partition.partition(), records.records(partition).getFirst().offset(), last.offset() + 1, (long) records.records(partition).size()));
        }
        writeEvent("Poll", pollTime, ranges);
        if (random.nextInt(30) == 0) Thread.sleep(2500);
        double startTime = getTime();
        if (producer == null) {
          try {
            consumer.commitSync(offsets);
          } catch (CommitFailedException | RebalanceInProgressException error) {
            continue;
          }
        } else {
          producer.beginTransaction();
          for (var record : records) producer.send(new ProducerRecord<>(group, record.partition(), null, "" + record.offset()));
          producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
          producer.flush();
          producer.commitTransaction();
        }
        writeEvent("Commit", startTime, ranges);
      }
    } finally {
      if (producer != null) producer.close(Duration.ZERO);
      consumer.close(CloseOptions.timeout(Duration.ofSeconds(3)).withGroupMembershipOperation(
          leaves ? CloseOptions.GroupMembershipOperation.LEAVE_GROUP
              : isStatic ? CloseOptions.GroupMembershipOperation.DEFAULT : CloseOptions.GroupMembershipOperation.REMAIN_IN_GROUP));
    }
    if (isStatic && !leaves && random.nextInt(3) == 0) {
      admin.removeMembersFromConsumerGroup(group, new RemoveMembersFromConsumerGroupOptions(List.of(new MemberToRemove(member)))).all().get();
      writeEvent("Removal", getTime());
    }
    Thread.sleep(random.nextInt(5) == 0 ? 9000 : 0);
  }

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    directory = Path.of(arguments[1]);
    var members = List.of(arguments).subList(3, arguments.length);
    admin = Admin.create(createConfig("default.api.timeout.ms=15000"));
    admin.createTopics(Stream.concat(Stream.of("input"), members.stream().map(name -> name.split("/")[0]).filter(group -> group.startsWith("copy")).distinct())
        .map(topic -> new NewTopic(topic, PARTITION_COUNT, (short) 1)).toList()).all().get();
    trace = new PrintWriter(Files.newBufferedWriter(directory.resolve("java.trace")), true);
    startActor("java-idempotent", () -> {
      try (var producer = createProducer("linger.ms=0 delivery.timeout.ms=600000 max.block.ms=600000")) {
        for (; !stopping; Thread.sleep(5)) sendRecord(producer, null);
      }
    });
    for (String name : List.of("java-transactional-0", "java-transactional-1")) startActor(name, () -> runTransactions(name));
    members.forEach(name -> startActor(name, () -> runMember(name)));
    startActor("moves", () -> {
      Thread.sleep(Long.parseLong(arguments[2]));
      var nodes = List.copyOf(admin.describeCluster().nodes().get());
      String member = members.get(random.nextInt(members.size())), transactionalId = random.nextBoolean() ? member : "rd-transactional-" + random.nextInt(8);
      Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
      for (var partition : List.of(new TopicPartition("input", random.nextInt(PARTITION_COUNT)),
          new TopicPartition("__consumer_offsets", Math.abs(member.split("/")[0].hashCode()) % 50),
          new TopicPartition("__transaction_state", Math.abs(transactionalId.hashCode()) % 50))) {
        moves.put(partition, Optional.of(new NewPartitionReassignment(List.of(nodes.get(random.nextInt(nodes.size())).id()))));
      }
      admin.alterPartitionReassignments(moves).all().get();
      writeEvent("Move", getTime());
    });
    while (!Files.exists(directory.resolve("stop"))) Thread.sleep(300);
    stopping = true;
  }
}
