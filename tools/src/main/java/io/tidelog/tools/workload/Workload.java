package io.tidelog.tools.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientHistory;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.Subscription;
import io.tidelog.tools.client.Librdkafka;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Drives real Java and librdkafka clients against a cluster, and records what they observe. */
public final class Workload {
  /** How long a cluster without faults may take to resume any activity. */
  public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  private static final List<String> COMPRESSION_TYPES =
      List.of("none", "gzip", "snappy", "lz4", "zstd");
  private static final String TAIL_READER = "tail-reader";
  private static final int SHORT_LIVED_STEP_COUNT = 200;
  private static final int RETAINED_RECORD_COUNT = 50;
  private static final int LONG_REQUEST_TIMEOUT_MS = 10_000;

  private final WorkloadContext context;
  private final ClientHistory history;
  private final Librdkafka librdkafka;
  private final Random seeds;
  private final AdminOperations admin;
  private final CleanupTopics cleanupTopics;
  private final ActorGroup writers;
  private final ActorGroup readers;

  private Workload(String bootstrap, ClientHistory history, WorkloadOptions options) {
    this.history = history;
    librdkafka = options.loadLibrdkafka();
    context = new WorkloadContext(bootstrap, history);
    seeds = new Random(options.getSeed());
    admin = new AdminOperations(context);
    cleanupTopics = new CleanupTopics(context, admin);
    writers = new ActorGroup(history);
    readers = new ActorGroup(history);
  }

  /** Creates the run's own topics and starts its clients. */
  public static Workload startWorkload(
      String bootstrap, ClientHistory history, WorkloadOptions options)
      throws InterruptedException {
    var workload = new Workload(bootstrap, history, options);
    workload.createTopics();
    workload.startGroups();
    workload.startAssignedReaders();
    workload.startWriters(options.getRecordsPerSecond());
    workload.startTransactionWriters();
    workload.startDeletions();
    workload.startLongTimeoutWriter(options.getRecordsPerSecond());
    return workload;
  }

  /** Waits until every client has completed new work on every partition, or records a failure. */
  public boolean waitForProgress() throws InterruptedException {
    long valueId = context.allocateValueId();
    if (context.pollUntil(() -> context.listActivitiesBehind(valueId).isEmpty())) {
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

  /** Records a failure unless retention and key compaction remove records. */
  public void waitForCleanup() throws InterruptedException {
    if (!context.pollUntil(cleanupTopics::isCleaned)) {
      history.addFailure(Anomaly.NO_PROGRESS, "retention or key compaction has removed nothing");
    }
  }

  /** Stops the writers, reads every partition again, lets the readers catch up, and stops them. */
  public void finishRun() throws InterruptedException {
    writers.stopActors(PROGRESS_TIMEOUT);
    Map<TopicPartition, Long> lastOffsets = new ConcurrentHashMap<>();
    var finalReaders = new ActorGroup(history);
    for (TopicPartition partition : listCheckedPartitions()) {
      finalReaders.startLoop(
          "final-read-" + partition,
          () -> Thread.sleep(1),
          () -> {
            List<FinalRead> reads = new FinalReader(context, admin).readInBothModes(partition);
            reads.forEach(history::addEvent);
            reads.getLast().entries().forEach(entry -> lastOffsets.put(partition, entry.offset()));
          });
    }
    finalReaders.stopActors(PROGRESS_TIMEOUT.multipliedBy(3));
    List<Subscription> subscriptions = history.getEvents(Subscription.class);
    // The checker reports whatever a subscriber has still not received.
    var _ =
        context.pollUntil(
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
      context.waitUntil("the topics are created", () -> admin.createTopic(partitions, Map.of()));
    }
    context.waitUntil("the topics with a cleanup policy are created", cleanupTopics::createTopics);
  }

  private List<TopicPartition> listCheckedPartitions() {
    return Stream.concat(
            context.getAllPartitions().stream(), cleanupTopics.getAllPartitions().stream())
        .toList();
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
    context.waitUntil("group " + group + " has offsets", () -> admin.initializeGroup(group));
    readers.startPeriodicTask(name + "-offsets", 100, () -> admin.fetchCommittedOffsets(group));
    return group;
  }

  private void startAssignedReaders() {
    var recorder = new PollRecorder(context, TAIL_READER, false, new HashMap<>());
    context.getAllPartitions().forEach(partition -> recorder.positions().put(partition, 0L));
    JavaConsumer consumer = JavaConsumer.createUnassigned(context, TAIL_READER, false, Map.of());
    consumer.assignPositions(recorder.positions());
    context.addSubscription(TAIL_READER, context.getAllPartitions());
    readers.startLoop(TAIL_READER, () -> recorder.recordPoll(consumer), consumer::close);
    for (boolean committedOnly : List.of(false, true)) {
      String name = committedOnly ? "committed-replayer" : "replayer";
      readers.startActor(
          name, new Replayer(context, name, committedOnly, TAIL_READER, createRandom()));
    }
    readers.startPeriodicTask(
        "offset-queries", 100, () -> admin.queryOffsets(listCheckedPartitions()));
  }

  private void startWriters(int recordsPerSecond) throws InterruptedException {
    int tenthRate = recordsPerSecond / 10;
    startWriter("java", new JavaProducer(context.createConfig("java", Map.of())), 4 * tenthRate);
    startWriter(
        "librdkafka",
        new LibrdkafkaProducer(context, "librdkafka", librdkafka, Map.of()),
        4 * tenthRate);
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
    List<TopicPartition> cleanedPartitions = cleanupTopics.getAllPartitions();
    context.expectProgress("keyed", cleanedPartitions);
    var keyedClient = new JavaProducer(context.createConfig("keyed", Map.of()), RecordFormat.KEYED);
    startRecordWriter("keyed", keyedClient, cleanedPartitions, 2 * tenthRate);
  }

  /**
   * The other writers time out and resend within the limit of a move, which would hide a request
   * that got no response. This one is not required to make progress between faults.
   */
  private void startLongTimeoutWriter(int recordsPerSecond) {
    String name = "java-long-timeout";
    var client =
        new JavaProducer(
            context.createConfig(
                name,
                Map.of(
                    "retries",
                    0,
                    "enable.idempotence",
                    false,
                    "request.timeout.ms",
                    LONG_REQUEST_TIMEOUT_MS)));
    startRecordWriter(name, client, context.getPlainPartitions(), recordsPerSecond / 10);
  }

  private void startTransactionWriters() throws InterruptedException {
    List<TopicPartition> partitions = context.getTransactionalPartitions();
    startJavaTransactions("transactions-0", partitions, RecordFormat.PLAIN);
    startJavaTransactions("transactions-1", partitions, RecordFormat.PLAIN);
    startJavaTransactions(
        "keyed-transactions", cleanupTopics.getCompactedPartitions(), RecordFormat.KEYED);
    String name = "librdkafka-transactions";
    startTransactions(
        name, partitions, () -> new LibrdkafkaTransactionClient(context, name, librdkafka));
  }

  private void startJavaTransactions(
      String name, List<TopicPartition> partitions, RecordFormat format)
      throws InterruptedException {
    var group = JavaTransactionClient.createGroupMetadata(context, name);
    startTransactions(
        name, partitions, () -> new JavaTransactionClient(context, name, group, format));
  }

  private void startTransactions(
      String name, List<TopicPartition> partitions, Supplier<TransactionClient> clientFactory)
      throws InterruptedException {
    startOffsetFetches(name);
    writers.startActor(
        name, new TransactionWriter(context, name, partitions, clientFactory, createRandom()));
  }

  private void startWriter(String name, ProducerClient client, int recordsPerSecond) {
    context.expectProgress(name, context.getNonTransactionalPartitions());
    startRecordWriter(name, client, context.getNonTransactionalPartitions(), recordsPerSecond);
  }

  private void startRecordWriter(
      String name, ProducerClient client, List<TopicPartition> partitions, int recordsPerSecond) {
    writers.startActor(
        name + "-writer",
        new RecordWriter(context, name, client, partitions, recordsPerSecond, createRandom()));
  }

  private void startDeletions() {
    writers.startPeriodicTask("expiration", 2000, cleanupTopics::expireRecords);
    for (TopicPartition partition : context.getTrimmedPartitions()) {
      writers.startPeriodicTask(
          "trim-" + partition,
          2000,
          () ->
              admin.deleteRecords(
                  partition,
                  Math.max(
                      0,
                      context.getHighestReceivedOffset(TAIL_READER, partition)
                          - RETAINED_RECORD_COUNT)));
    }
    // These unchecked records become dead extents in the objects that hold the checked ones.
    writers.startPeriodicTask(
        "temporary-topics",
        1000,
        () -> {
          List<TopicPartition> partitions =
              context.createPartitions("temporary-" + context.allocateValueId(), 2);
          TopicPartition partition = partitions.getFirst();
          if (admin.createTopic(partitions, Map.of())) {
            try (var client = new JavaProducer(context.createConfig("temporary", Map.of()))) {
              IntStream.range(0, 200)
                  .forEach(valueId -> client.sendRecord(partition, valueId, (_, _, _) -> {}));
            }
            Thread.sleep(3000);
          }
          admin.deleteTopics(List.of(partition.topic()));
        });
  }

  private Random createRandom() {
    return new Random(seeds.nextLong());
  }
}
