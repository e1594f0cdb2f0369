package io.tidelog.bench.checker.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.bench.checker.Anomaly;
import io.tidelog.bench.checker.ClientHistory;
import io.tidelog.bench.checker.Event.Entry;
import io.tidelog.bench.checker.Event.FinalRead;
import io.tidelog.bench.checker.Event.OffsetQuery;
import io.tidelog.bench.checker.Event.Subscription;
import io.tidelog.bench.client.Librdkafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Drives real Java and librdkafka clients against a cluster, and records what they observe. */
public final class Workload {
  private interface Condition {
    boolean test() throws InterruptedException;
  }

  /** How long a cluster without faults may take to resume any activity. */
  public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  private static final List<String> TRANSACTION_WRITERS =
      List.of("transactions-0", "transactions-1");
  private static final List<String> COMPRESSION_TYPES =
      List.of("none", "gzip", "snappy", "lz4", "zstd");
  private static final String TAIL_READER = "tail-reader";
  private static final int SHORT_LIVED_STEP_COUNT = 200;
  private static final int DELETION_MARGIN = 50;

  private final WorkloadContext context;
  private final ClientHistory history;
  private final Librdkafka librdkafka;
  private final Random seeds;
  private final AdminOperations admin;
  private final ActorGroup writers;
  private final ActorGroup readers;

  private Workload(String bootstrap, ClientHistory history, WorkloadOptions options) {
    this.history = history;
    librdkafka = options.loadLibrdkafka();
    context = new WorkloadContext(bootstrap, history);
    seeds = new Random(options.getSeed());
    admin = new AdminOperations(context);
    writers = new ActorGroup(history);
    readers = new ActorGroup(history);
  }

  /** Creates the run's own topics and starts its clients. */
  public static Workload start(String bootstrap, ClientHistory history, WorkloadOptions options)
      throws InterruptedException {
    var workload = new Workload(bootstrap, history, options);
    workload.createTopics();
    workload.startGroups();
    workload.startAssignedReaders();
    workload.startWriters(options.getRecordsPerSecond());
    workload.startDeletions();
    return workload;
  }

  /** Waits until every client has completed new work on every partition, or records a failure. */
  public boolean waitForProgress() throws InterruptedException {
    long valueId = context.allocateValueId();
    if (pollUntil(() -> context.listActivitiesBehind(valueId).isEmpty())) {
      return true;
    }
    history.addFailure(
        Anomaly.NO_PROGRESS,
        "stalled for "
            + PROGRESS_TIMEOUT.toSeconds()
            + " s: "
            + context.listActivitiesBehind(valueId));
    return false;
  }

  /** Stops the writers, reads every partition again, lets the readers catch up, and stops them. */
  public void finishRun() throws InterruptedException {
    writers.stopActors(PROGRESS_TIMEOUT);
    Map<TopicPartition, Long> lastOffsets = new ConcurrentHashMap<>();
    var finalReaders = new ActorGroup(history);
    for (TopicPartition partition : context.getAllPartitions()) {
      finalReaders.startLoop(
          "final-read-" + partition,
          () -> Thread.sleep(1),
          () -> {
            readPartition(partition, false);
            readPartition(partition, true)
                .forEach(entry -> lastOffsets.put(partition, entry.offset()));
          });
    }
    finalReaders.stopActors(PROGRESS_TIMEOUT.multipliedBy(3));
    List<Subscription> subscriptions = history.getEvents(Subscription.class);
    // The checker reports whatever a subscriber has still not received.
    var _ =
        pollUntil(
            () ->
                subscriptions.stream()
                    .allMatch(
                        subscription ->
                            subscription.partitions().stream()
                                .allMatch(
                                    partition ->
                                        context.getHighestReceivedOffset(
                                                subscription.reader(), partition)
                                            >= lastOffsets.getOrDefault(partition, -1L))));
    readers.stopActors(PROGRESS_TIMEOUT);
    admin.close();
  }

  private void createTopics() throws InterruptedException {
    for (List<TopicPartition> partitions :
        List.of(
            context.getPlainPartitions(),
            context.getTrimmedPartitions(),
            context.getTransactionalPartitions())) {
      waitUntil(
          "the topics are created",
          () -> admin.createTopic(partitions.getFirst().topic(), partitions.size()));
    }
  }

  private void startGroups() throws InterruptedException {
    startGroup(
        "classic",
        group ->
            new JavaConsumer(
                context,
                group,
                Map.of(
                    "group.id",
                    group,
                    "group.protocol",
                    "classic",
                    "session.timeout.ms",
                    WorkloadContext.SESSION_TIMEOUT_MS,
                    "heartbeat.interval.ms",
                    500)));
    startGroup(
        "kip-848",
        group ->
            new JavaConsumer(
                context, group, Map.of("group.id", group, "group.protocol", "consumer")));
    startGroup("librdkafka", group -> new LibrdkafkaConsumer(context, group, librdkafka));
  }

  private void startGroup(String name, Function<String, ConsumerClient> clientFactory)
      throws InterruptedException {
    String group = startOffsetFetches(name);
    for (int memberIndex = 0; memberIndex < 2; memberIndex++) {
      readers.startActor(
          name + "-" + memberIndex, new GroupMember(context, group, clientFactory.apply(group)));
    }
  }

  /** Initializes a group's offsets, keeps observing them, and returns its id. */
  @CanIgnoreReturnValue
  private String startOffsetFetches(String name) throws InterruptedException {
    String group = context.qualifyName(name);
    waitUntil("group " + group + " has offsets", () -> admin.initializeGroup(group));
    readers.startPeriodicTask(name + "-offsets", 100, () -> admin.fetchCommittedOffsets(group));
    return group;
  }

  private void startAssignedReaders() {
    var recorder = new PollRecorder(context, TAIL_READER, false, new HashMap<>());
    context.getAllPartitions().forEach(partition -> recorder.positions().put(partition, 0L));
    JavaConsumer consumer = JavaConsumer.createUnassigned(context, TAIL_READER, false);
    consumer.assignPositions(recorder.positions());
    context.addSubscription(TAIL_READER, context.getAllPartitions());
    readers.startLoop(TAIL_READER, () -> recorder.recordPoll(consumer), consumer::close);
    for (boolean committedOnly : List.of(false, true)) {
      String name = committedOnly ? "committed-replayer" : "replayer";
      readers.startActor(
          name, new Replayer(context, name, committedOnly, TAIL_READER, createRandom()));
    }
    readers.startPeriodicTask(
        "offset-queries", 100, () -> admin.queryOffsets(context.getAllPartitions()));
  }

  private void startWriters(int recordsPerSecond) throws InterruptedException {
    int tenthRate = recordsPerSecond / 10;
    startWriter("java", new JavaProducer(context.createConfig("java", Map.of())), 4 * tenthRate);
    startWriter(
        "librdkafka", new LibrdkafkaProducer(context, "librdkafka", librdkafka), 4 * tenthRate);
    startWriter(
        "java-no-retries",
        new JavaProducer(
            context.createConfig(
                "java-no-retries", Map.of("retries", 0, "enable.idempotence", false))),
        tenthRate);
    Random random = createRandom();
    // New producer ids exercise the rules for a producer's first batches.
    writers.startPeriodicTask(
        "short-lived",
        0,
        () -> {
          String name = "short-lived-" + context.allocateValueId();
          var client =
              new JavaProducer(
                  context.createConfig(
                      name,
                      Map.of(
                          "linger.ms",
                          0,
                          "compression.type",
                          COMPRESSION_TYPES.get(random.nextInt(COMPRESSION_TYPES.size())))));
          try (var writer =
              new RecordWriter(
                  context, name, client, context.getPlainPartitions(), 2 * tenthRate, random)) {
            for (int step = 0; step < SHORT_LIVED_STEP_COUNT; step++) {
              writer.runStep();
            }
          }
        });
    for (String name : TRANSACTION_WRITERS) {
      startOffsetFetches(name);
      writers.startActor(name, new TransactionWriter(context, name, createRandom()));
    }
  }

  private void startWriter(String name, ProducerClient client, int recordsPerSecond) {
    context.expectProgress(name, context.getNonTransactionalPartitions());
    writers.startActor(
        name + "-writer",
        new RecordWriter(
            context,
            name,
            client,
            context.getNonTransactionalPartitions(),
            recordsPerSecond,
            createRandom()));
  }

  private void startDeletions() {
    for (TopicPartition partition : context.getTrimmedPartitions()) {
      writers.startPeriodicTask(
          "trim-" + partition,
          2000,
          () ->
              admin.deleteRecords(
                  partition,
                  Math.max(
                      0,
                      context.getHighestReceivedOffset(TAIL_READER, partition) - DELETION_MARGIN)));
    }
    // The records of these topics are not checked. They become dead extents beside the checked
    // ones.
    writers.startPeriodicTask(
        "temporary-topics",
        1000,
        () -> {
          var partition =
              new TopicPartition(context.qualifyName("temporary-" + context.allocateValueId()), 0);
          if (admin.createTopic(partition.topic(), 2)) {
            try (var client = new JavaProducer(context.createConfig("temporary", Map.of()))) {
              IntStream.range(0, 200)
                  .forEach(valueId -> client.sendRecord(partition, valueId, (_, _, _) -> {}));
            }
            Thread.sleep(3000);
          }
          admin.deleteTopics(List.of(partition.topic()));
        });
  }

  @CanIgnoreReturnValue
  private List<Entry> readPartition(TopicPartition partition, boolean committedOnly)
      throws InterruptedException {
    var queries = new ArrayList<OffsetQuery>();
    waitUntil(
        partition + " reports its offsets",
        () -> queries.addAll(admin.queryOffsets(List.of(partition))));
    OffsetQuery bounds = queries.getFirst();
    var entries = new ArrayList<Entry>();
    try (JavaConsumer consumer =
        JavaConsumer.createUnassigned(context, "final-read", committedOnly)) {
      consumer.assignPositions(Map.of(partition, bounds.earliestOffset()));
      for (long deadlineNs = history.getTimeNs() + PROGRESS_TIMEOUT.toNanos();
          consumer.getPosition(partition) < bounds.latestOffset(); ) {
        if (history.getTimeNs() > deadlineNs) {
          throw new KafkaException(
              "The read of %s with committedOnly=%s stopped at position=%d"
                  .formatted(bounds, committedOnly, consumer.getPosition(partition)));
        }
        entries.addAll(consumer.pollRecords().getOrDefault(partition, List.of()));
      }
    }
    history.addEvent(
        new FinalRead(
            partition, committedOnly, bounds.earliestOffset(), bounds.latestOffset(), entries));
    return entries;
  }

  private Random createRandom() {
    return new Random(seeds.nextLong());
  }

  private void waitUntil(String description, Condition condition) throws InterruptedException {
    if (!pollUntil(condition)) {
      throw new KafkaException("Timed out waiting until " + description);
    }
  }

  private boolean pollUntil(Condition condition) throws InterruptedException {
    long deadlineNs = history.getTimeNs() + PROGRESS_TIMEOUT.toNanos();
    while (!condition.test()) {
      if (history.getTimeNs() > deadlineNs) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }
}
