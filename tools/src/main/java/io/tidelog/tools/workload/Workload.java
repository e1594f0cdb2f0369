package io.tidelog.tools.workload;

import static io.tidelog.tools.client.ClientLibrary.JAVA;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Address;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.Subscription;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.ProducerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Drives real Java and librdkafka clients against a cluster, and records what they observe. */
public final class Workload {
  /** How long a cluster without faults may take to resume any activity. */
  public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  private static final List<String> COMPRESSION_TYPES =
      List.of("none", "gzip", "snappy", "lz4", "zstd");
  private static final String TAIL_READER = "tail-reader";
  private static final int SHORT_LIVED_STEP_COUNT = 200;
  private static final int RETAINED_RECORD_COUNT = 50;
  private static final int FORWARDED_RECORDS_PER_SECOND = 100;

  /** Exceeds the time after which a forwarder closes a tunnel that has no response. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(40);

  static final int LONG_REQUEST_TIMEOUT_MS = 10_000;

  private final WorkloadContext context;
  private final ClientTrace trace;
  private final Librdkafka librdkafka;
  private final Random seeds;
  private final AdminOperations admin;
  private final CleanupTopics cleanupTopics;
  private final ActorGroup writers;
  private final ActorGroup readers;
  private final List<TopicPartition> checkedPartitions = new CopyOnWriteArrayList<>();

  private Workload(ClientFactory clients, ClientTrace trace, WorkloadOptions options) {
    this.trace = trace;
    librdkafka = options.loadLibrdkafka();
    context = new WorkloadContext(clients, trace);
    seeds = new Random(options.getSeed());
    admin = new AdminOperations(context);
    cleanupTopics = new CleanupTopics(context, admin);
    writers = new ActorGroup(trace);
    readers = new ActorGroup(trace);
    checkedPartitions.addAll(context.getAllPartitions());
    checkedPartitions.addAll(cleanupTopics.getAllPartitions());
  }

  /**
   * Creates the run's own topics and starts its clients.
   *
   * @param maxOutage how much longer than by default the producers retry
   */
  public static Workload startWorkload(
      String bootstrap, ClientTrace trace, WorkloadOptions options, Duration maxOutage)
      throws InterruptedException {
    var workload = new Workload(new ClientFactory(bootstrap, maxOutage), trace, options);
    workload.createTopics();
    workload.startGroups();
    workload.startAssignedReaders();
    workload.startWriters(options.getRecordsPerSecond());
    workload.startTransactionWriters();
    workload.startDeletions();
    workload.startLongTimeoutWriter(options.getRecordsPerSecond());
    workload.startLongTimeoutClients(options.getSeed());
    return workload;
  }

  /**
   * Adds the clients of {@link AgedWorkload}, for a cluster that has its settings.
   *
   * @param deletionListener receives the id of a broker just before a topic that it leads is
   *     deleted
   */
  public void startAgedClients(IntConsumer deletionListener) throws InterruptedException {
    checkedPartitions.addAll(
        new AgedWorkload(context, admin, librdkafka, writers, createRandom())
            .startClients(deletionListener));
  }

  /** Adds two share groups, for a cluster that supports them. */
  public void startShareGroups() throws InterruptedException {
    startShareGroup("share", 2, ClientFactory.REQUEST_TIMEOUT_MS);
    startShareGroup("share-long-timeout", 1, LONG_REQUEST_TIMEOUT_MS);
  }

  /** Adds a producer, a group and transactions whose requests {@code bootstrap} forwards. */
  public void startForwardedClients(String route, String bootstrap) throws InterruptedException {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrap);
    startWriter(
        context.createProducer(JAVA, route + "-java", config), FORWARDED_RECORDS_PER_SECOND);
    startGroup(
        route + "-group",
        JAVA,
        Map.of("bootstrap.servers", bootstrap, "group.protocol", "consumer"));
    String name = route + "-transactions";
    startOffsetFetches(name);
    writers.startActor(
        name,
        new TransactionWriter(
            context,
            name,
            context.getTransactionalPartitions(),
            JAVA,
            RecordFormat.PLAIN,
            config,
            createRandom()));
  }

  /** Adds a {@link LateCommitProbe} for each address. */
  public void startLateCommitProbes(List<Address> addresses) {
    for (int index = 0; index < addresses.size(); index++) {
      var probe = new LateCommitProbe(trace, addresses, index, PROBE_TIMEOUT);
      readers.startLoop(
          "late-commit-probe-" + index,
          () -> {
            Thread.sleep(200);
            var _ = probe.checkOffset() && probe.commitNextOffset();
          },
          probe::close);
    }
  }

  /** Waits until every client has completed new work on every partition, or records a failure. */
  public boolean waitForProgress() throws InterruptedException {
    List<String> stalledActivities = context.waitForActivities();
    if (stalledActivities.isEmpty()) {
      return true;
    }
    trace.addFailure(
        Anomaly.NO_PROGRESS,
        "stalled for " + PROGRESS_TIMEOUT.toSeconds() + " s: " + stalledActivities);
    return false;
  }

  /** Records a failure unless retention and key compaction remove records. */
  public void waitForCleanup() throws InterruptedException {
    if (!context.pollUntil(cleanupTopics::isCleaned)) {
      trace.addFailure(Anomaly.NO_PROGRESS, "retention or key compaction has removed nothing");
    }
  }

  /** Stops the writers, reads every partition again, lets the readers catch up, and stops them. */
  public void finishRun() throws InterruptedException {
    writers.stopActors(PROGRESS_TIMEOUT.plus(context.getClients().maxOutage()));
    Map<TopicPartition, Long> lastOffsets = new ConcurrentHashMap<>();
    Set<TopicPartition> transactionalPartitions =
        trace.getEvents(Event.Send.class).stream()
            .filter(send -> send.transactionId() != Event.NO_TRANSACTION)
            .map(Event.Send::partition)
            .filter(partition -> !cleanupTopics.getCompactedPartitions().contains(partition))
            .collect(Collectors.toSet());
    var finalReaders = new ActorGroup(trace);
    for (TopicPartition partition : checkedPartitions) {
      finalReaders.startLoop(
          "final-read-" + partition,
          () -> Thread.sleep(1),
          () -> {
            List<FinalRead> reads =
                new PartitionReader(context, admin, partition).readInBothModes();
            if (transactionalPartitions.contains(partition)) {
              trace.addEvent(
                  new MarkerReader(context, admin, partition).readMarkers(reads.getFirst()));
            }
            reads.forEach(trace::addEvent);
            reads.getLast().entries().forEach(entry -> lastOffsets.put(partition, entry.offset()));
          });
    }
    finalReaders.stopActors(PROGRESS_TIMEOUT.multipliedBy(3));
    List<Subscription> subscriptions = new ArrayList<>(trace.getEvents(Subscription.class));
    trace
        .getEvents(Event.ShareSubscription.class)
        .forEach(share -> subscriptions.add(new Subscription(share.group(), share.partitions())));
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

  private void startGroups() throws InterruptedException {
    startGroup(
        "classic",
        JAVA,
        Map.of(
            "group.protocol", "classic", "session.timeout.ms", 6000, "heartbeat.interval.ms", 500));
    startGroup("kip-848", JAVA, Map.of("group.protocol", "consumer"));
    startGroup(
        "librdkafka",
        librdkafka,
        Map.of("check.crcs", true, "session.timeout.ms", 6000, "heartbeat.interval.ms", 500));
  }

  private void startGroup(String name, ClientLibrary library, Map<String, ?> config)
      throws InterruptedException {
    String group = startOffsetFetches(name);
    for (int memberIndex = 0; memberIndex < 2; memberIndex++) {
      readers.startActor(
          name + "-" + memberIndex, new GroupMember(context, library, group, config));
    }
  }

  private void startShareGroup(String name, int memberCount, int requestTimeoutMs)
      throws InterruptedException {
    String group = context.qualifyName(name);
    var configs =
        Map.of(
            "share.auto.offset.reset",
            "earliest",
            "share.isolation.level",
            "read_committed",
            "share.delivery.count.limit",
            "25",
            "share.record.lock.duration.ms",
            String.valueOf(requestTimeoutMs + 2000),
            "share.heartbeat.interval.ms",
            "500",
            "share.session.timeout.ms",
            "6000");
    context.waitUntil(
        "group " + group + " is configured",
        () -> admin.setConfigs(new ConfigResource(ConfigResource.Type.GROUP, group), configs));
    trace.addEvent(
        new Event.ShareSubscription(
            group, context.getRetainedPartitions(), requestTimeoutMs == LONG_REQUEST_TIMEOUT_MS));
    for (int memberIndex = 0; memberIndex < memberCount; memberIndex++) {
      readers.startActor(
          name + "-" + memberIndex, new ShareGroupMember(context, group, requestTimeoutMs));
    }
    readers.startPeriodicTask(name + "-offsets", 200, () -> admin.queryShareStartOffsets(group));
  }

  /** Initializes a group's offsets, keeps observing them, and returns its id. */
  @CanIgnoreReturnValue
  private String startOffsetFetches(String name) throws InterruptedException {
    String group = context.qualifyName(name);
    context.waitUntil("group " + group + " has offsets", () -> admin.initializeGroup(group));
    readers.startPeriodicTask(
        name + "-offsets",
        100,
        () -> {
          long progressId = context.allocateValueId();
          if (!admin.fetchCommittedOffsets(group, context.getRetainedPartitions()).isEmpty()) {
            context.reportProgress(group + " offset fetches", progressId);
          }
        });
    return group;
  }

  private void startAssignedReaders() {
    var consumer = new RecordingConsumer(context, JAVA, TAIL_READER, false, Map.of());
    consumer.assignPartitions(context.getAllPartitions(), 0);
    context.addSubscription(TAIL_READER, context.getAllPartitions());
    readers.startLoop(TAIL_READER, consumer::pollRecords, consumer::close);
    for (boolean committedOnly : List.of(false, true)) {
      String name = committedOnly ? "committed-replayer" : "replayer";
      readers.startActor(
          name, new Replayer(context, name, committedOnly, TAIL_READER, createRandom()));
    }
    readers.startPeriodicTask(
        "offset-queries", 100, () -> admin.queryOffsets(List.copyOf(checkedPartitions)));
  }

  private void startWriters(int recordsPerSecond) throws InterruptedException {
    int tenthRate = recordsPerSecond / 10;
    startWriter(context.createProducer(JAVA, "java", Map.of()), 4 * tenthRate);
    startWriter(context.createProducer(librdkafka, "librdkafka", Map.of()), 4 * tenthRate);
    startWriter(
        context.createProducer(
            JAVA, "java-no-retries", Map.of("retries", 0, "enable.idempotence", false)),
        tenthRate);
    Random random = createRandom();
    // New producer ids exercise the rules for a producer's first batches.
    writers.startPeriodicTask(
        "short-lived",
        0,
        () -> {
          String name = "short-lived-" + context.allocateValueId();
          String compressionType = COMPRESSION_TYPES.get(random.nextInt(COMPRESSION_TYPES.size()));
          var producer =
              context.createProducer(
                  JAVA, name, Map.of("linger.ms", 0, "compression.type", compressionType));
          try (var writer =
              new RecordWriter(producer, context.getPlainPartitions(), 2 * tenthRate, random)) {
            for (int step = 0; step < SHORT_LIVED_STEP_COUNT; step++) {
              writer.runStep();
            }
          }
        });
    List<TopicPartition> cleanedPartitions = cleanupTopics.getAllPartitions();
    context.expectProgress("keyed", cleanedPartitions);
    var keyedProducer =
        context.createProducer(JAVA, "keyed", Map.of()).withFormat(RecordFormat.KEYED);
    startRecordWriter(keyedProducer, cleanedPartitions, 2 * tenthRate);
  }

  /**
   * The other writers time out and resend within the limit of a move, which would hide a request
   * that got no response. This one is not required to make progress between faults.
   */
  private void startLongTimeoutWriter(int recordsPerSecond) {
    var config =
        Map.of(
            "retries",
            0,
            "enable.idempotence",
            false,
            "request.timeout.ms",
            LONG_REQUEST_TIMEOUT_MS);
    startRecordWriter(
        context.createProducer(JAVA, "java-long-timeout", config),
        context.getPlainPartitions(),
        recordsPerSecond / 10);
  }

  /** Shows a fetch, an offset commit or a transaction's request that got no response. */
  private void startLongTimeoutClients(long seed) throws InterruptedException {
    String group = context.qualifyName("long-timeout-reader");
    var consumer =
        new RecordingConsumer(
            context,
            JAVA,
            group,
            false,
            Map.of("request.timeout.ms", LONG_REQUEST_TIMEOUT_MS, "group.id", group));
    consumer.assignPartitions(context.getRetainedPartitions(), 0);
    trace.addEvent(new Subscription(group, context.getRetainedPartitions()));
    readers.startLoop(
        group,
        () -> {
          long commitTimeNs = context.getTimeNs() + GroupMember.COMMIT_INTERVAL_NS;
          while (context.getTimeNs() < commitTimeNs) {
            consumer.pollRecords();
          }
          var _ = consumer.commitPositions();
        },
        consumer::close);

    String name = "long-timeout-transactions";
    startOffsetFetches(name);
    // A generator from seeds would change the random choices of the aged clients.
    writers.startActor(
        name,
        new TransactionWriter(
            context,
            name,
            context.getTransactionalPartitions(),
            JAVA,
            RecordFormat.PLAIN,
            Map.of("request.timeout.ms", LONG_REQUEST_TIMEOUT_MS),
            new Random(seed)));
  }

  private void startTransactionWriters() throws InterruptedException {
    List<TopicPartition> partitions = context.getTransactionalPartitions();
    startTransactions("transactions-0", partitions, JAVA, RecordFormat.PLAIN);
    startTransactions("transactions-1", partitions, JAVA, RecordFormat.PLAIN);
    startTransactions(
        "keyed-transactions", cleanupTopics.getCompactedPartitions(), JAVA, RecordFormat.KEYED);
    startTransactions("librdkafka-transactions", partitions, librdkafka, RecordFormat.PLAIN);
  }

  private void startTransactions(
      String name, List<TopicPartition> partitions, ClientLibrary library, RecordFormat format)
      throws InterruptedException {
    startOffsetFetches(name);
    writers.startActor(
        name,
        new TransactionWriter(
            context, name, partitions, library, format, Map.of(), createRandom()));
  }

  private void startWriter(RecordingProducer producer, int recordsPerSecond) {
    context.expectProgress(producer.name(), context.getNonTransactionalPartitions());
    startRecordWriter(producer, context.getNonTransactionalPartitions(), recordsPerSecond);
  }

  private void startRecordWriter(
      RecordingProducer producer, List<TopicPartition> partitions, int recordsPerSecond) {
    writers.startActor(
        producer.name() + "-writer",
        new RecordWriter(producer, partitions, recordsPerSecond, createRandom()));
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
            ProducerClient client =
                context.getClients().createProducer(JAVA, "temporary", Map.of());
            for (int valueId = 0; valueId < 200; valueId++) {
              client.sendRecord(RecordFormat.PLAIN.createRecord(partition, valueId), (_, _) -> {});
            }
            client.close(Duration.ofMinutes(1));
            Thread.sleep(3000);
          }
          admin.deleteTopics(List.of(partition.topic()));
        });
  }

  private Random createRandom() {
    return new Random(seeds.nextLong());
  }
}
