package io.tidelog.tools.workload;

import static io.tidelog.tools.client.ClientLibrary.JAVA;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.LibrdkafkaProducer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.IntConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * The clients that bring a cluster within minutes into the states that take days by default:
 * expired producers, offsets and transactional ids, full budgets, re-created topics and changed
 * policies.
 */
public final class AgedWorkload {
  /** What a run must reach at least once in every {@link #LIMIT_PERIOD}. */
  enum Limit {
    PRODUCER_EXPIRY,
    PRODUCER_BUDGET,
    OFFSET_EXPIRY,
    TRANSACTIONAL_ID_EXPIRY,
    TRANSACTIONAL_ID_BUDGET,
    TIME_RETENTION,
    TOPIC_RECREATION,
    POLICY_CHANGE
  }

  /** Exceeds the time for which a round of faults makes a client retry. */
  public static final Duration RETRY_WINDOW = Duration.ofSeconds(45);

  private static final Duration TRANSACTIONAL_ID_EXPIRY_MARGIN = Duration.ofSeconds(75);
  private static final Duration LIMIT_PERIOD = Duration.ofMinutes(5);
  private static final Duration PRODUCER_EXPIRY_MARGIN = Duration.ofSeconds(15);
  private static final int SHORT_LIVED_COUNT_PER_LIBRARY = 4;
  private static final int MAX_SCAN_OFFSET_COUNT = 400;

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final Librdkafka librdkafka;
  private final ActorGroup actors;
  private final Random seeds;

  AgedWorkload(
      WorkloadContext context,
      AdminOperations admin,
      Librdkafka librdkafka,
      ActorGroup actors,
      Random seeds) {
    this.context = context;
    this.admin = admin;
    this.librdkafka = librdkafka;
    this.actors = actors;
    this.seeds = seeds;
  }

  /** Returns the cluster's settings. {@code maxOutage} is at least {@link #RETRY_WINDOW}. */
  public static Map<String, String> createSettings(Duration maxOutage) {
    return Map.of(
        "auto.create.topics.enable",
        "false",
        "producer.id.expiration.ms",
        String.valueOf(getProducerExpiry(maxOutage).toMillis()),
        "producer.retry.window.ms",
        String.valueOf(maxOutage.toMillis()),
        "producer.state.max.bytes",
        "640000",
        "history.erase.deadline.ms",
        "60000",
        "transactional.id.expiration.ms",
        String.valueOf(getTransactionalIdExpiry(maxOutage).toMillis()),
        "transaction.state.max.bytes",
        "8192",
        "offsets.retention.minutes",
        String.valueOf(getOffsetRetention(maxOutage).toMinutes()));
  }

  /** Returns the partitions that need a final read. */
  List<TopicPartition> startClients(IntConsumer deletionListener) throws InterruptedException {
    // The nodes' clocks may differ from the clients' by the resolution of a clock fault.
    Duration offsetRetention = getOffsetRetention(context.getClients().maxOutage()).minusSeconds(2);
    context.getTrace().addEvent(new Event.OffsetRetention(offsetRetention.toNanos()));
    startRecreatedTopics(deletionListener);
    var partitions = new ArrayList<>(startSparseWriters());
    partitions.addAll(startPurgingWriter());
    partitions.addAll(startBudgetWriter());
    partitions.addAll(startPolicyChanges());
    partitions.addAll(startAppendTimeWriters());
    partitions.addAll(startTimeRetention());
    actors.startLoop("limits", () -> Thread.sleep(100), this::expectLimits);
    return partitions;
  }

  /** An id must outlast the retry window, also while its state partition is full. */
  static Duration getTransactionalIdExpiry(Duration maxOutage) {
    return maxOutage.plus(TRANSACTIONAL_ID_EXPIRY_MARGIN);
  }

  private static Duration getProducerExpiry(Duration maxOutage) {
    return maxOutage.plus(PRODUCER_EXPIRY_MARGIN);
  }

  private static Duration getOffsetRetention(Duration maxOutage) {
    return Duration.ofMinutes(2 + maxOutage.toMinutes());
  }

  private void expectLimits() {
    long minCount =
        context.getTimeNs() / LIMIT_PERIOD.plus(context.getClients().maxOutage()).toNanos();
    for (Limit limit : Limit.values()) {
      context.getTrace().addEvent(new Event.LimitExpectation(limit.name(), minCount));
    }
  }

  /** Starts producers that are new to a partition, or that return to it after they have expired. */
  private List<TopicPartition> startSparseWriters() throws InterruptedException {
    List<TopicPartition> partitions = createTopic("sparse", 48, Map.of());
    // A broker may take twice the expiry to notice it.
    Duration idleDuration = getProducerExpiry(context.getClients().maxOutage()).multipliedBy(3);
    for (ClientLibrary library : List.of(JAVA, librdkafka)) {
      for (int index = 0; index < SHORT_LIVED_COUNT_PER_LIBRARY; index++) {
        actors.startActor(
            "short-lived-" + library + "-" + index,
            new SparseWriter(
                context,
                admin,
                library,
                partitions,
                Duration.ofMillis(150),
                partitions.size(),
                createRandom()));
      }
      actors.startActor(
          "intermittent-" + library,
          new SparseWriter(
              context,
              admin,
              library,
              partitions,
              idleDuration.dividedBy(partitions.size()),
              Integer.MAX_VALUE,
              createRandom()));
    }
    actors.startPeriodicTask(
        "expiry-probes", 5000, new ExpiryProbes(context, admin, partitions)::runStep);
    return partitions;
  }

  private List<TopicPartition> startPurgingWriter() throws InterruptedException {
    List<TopicPartition> partitions = createTopic("purged", 1, Map.of());
    actors.startPeriodicTask("purging", 500, () -> sendAfterPurge(partitions.getFirst()));
    return partitions;
  }

  /** A purge leaves a sequence gap, which librdkafka closes only after a sequence error. */
  private void sendAfterPurge(TopicPartition partition) throws InterruptedException {
    String name = "purging-" + context.allocateValueId();
    // A timeout within the limit of a move would be fatal here before librdkafka 2.3.
    int timeoutMs = Workload.LONG_REQUEST_TIMEOUT_MS;
    var config =
        Map.of("linger.ms", 500, "request.timeout.ms", timeoutMs, "socket.timeout.ms", timeoutMs);
    try (var producer = context.createProducer(librdkafka, name, config)) {
      producer.sendRecord(partition);
      if (producer.client().waitForCallbacks(Workload.PROGRESS_TIMEOUT)) {
        // The purged record is never retried, so it counts as a send without idempotence.
        new RecordingProducer(context, name, producer.client(), false, RecordFormat.PLAIN)
            .sendRecord(partition);
        var client = (LibrdkafkaProducer) producer.client();
        client.purgeQueue();
        // The library's broker thread purges asynchronously.
        Thread.sleep(1000);
        client.waitForCallbacks(Workload.PROGRESS_TIMEOUT);
        // The gap is real, so no response avoids that defect after a timeout or a disconnect.
        long startNs = context.getTimeNs();
        producer.sendRecord(
            partition,
            Event.NO_TRANSACTION,
            () -> {
              OptionalInt baseSequence = client.findRewoundSequence();
              if (baseSequence.isPresent()) {
                context
                    .getTrace()
                    .addEvent(
                        new Event.ClientDefect(
                            name,
                            baseSequence.getAsInt(),
                            startNs,
                            context.getTimeNs(),
                            Duration.ofNanos(context.getTimeNs() - startNs).toMillis()
                                >= timeoutMs));
              }
              return baseSequence.isEmpty();
            });
      }
    }
  }

  private List<TopicPartition> startBudgetWriter() throws InterruptedException {
    List<TopicPartition> partitions = createTopic("resent", 8, Map.of());
    actors.startActor(
        "budget",
        new ProducerBudgetWriter(
            context,
            admin,
            partitions,
            createTopic("unchecked", 512, Map.of("retention.ms", "10000"))));
    return partitions;
  }

  private void startRecreatedTopics(IntConsumer deletionListener) throws InterruptedException {
    List<TopicPartition> plain = createTopic("recreated", 1, Map.of());
    List<TopicPartition> transactional = createTopic("recreated-transactional", 1, Map.of());
    for (TopicPartition partition : List.of(plain.getFirst(), transactional.getFirst())) {
      actors.startPeriodicTask(
          "recreate-" + partition,
          2000,
          new RecreatedTopic(context, admin, partition, deletionListener)::recreateTopic);
    }
    for (ClientLibrary library : List.of(JAVA, librdkafka)) {
      String name = "recreated-" + library;
      actors.startActor(
          name, new RecreatedTopicWriter(context, library, name, Map.of(), plain.getFirst()));
      actors.startActor(
          name + "-no-retries",
          new RecreatedTopicWriter(
              context,
              library,
              name + "-no-retries",
              Map.of("enable.idempotence", false, "retries", 0),
              plain.getFirst()));
      startTransactions(name + "-transactions", transactional, library);
      context.addNewProducerActivity(name + "-transactions");
    }
  }

  /**
   * Alternates cleanup.policy between compact and delete, and keeps scanning the newest records.
   */
  private List<TopicPartition> startPolicyChanges() throws InterruptedException {
    List<TopicPartition> partitions = createTopic("policy", 4, CleanupTopics.COMPACTION_CONFIG);
    startWriter(
        context.createProducer(JAVA, "policy", Map.of()).withFormat(RecordFormat.KEYED),
        partitions);
    String topic = partitions.getFirst().topic();
    actors.startPeriodicTask(
        "policy-changes",
        12_000,
        () -> {
          if (admin.setTopicConfig(topic, "cleanup.policy", "delete")) {
            context.reportLimit(Limit.POLICY_CHANGE);
          }
          Thread.sleep(3000);
          admin.setTopicConfig(topic, "cleanup.policy", "compact");
        });
    for (TopicPartition partition : partitions) {
      context.getTrace().addEvent(new Event.KeyCompaction(partition));
      // Only a scan that starts within the hot cache is served from it.
      Random random = createRandom();
      var reader = new PartitionReader(context, admin, partition);
      actors.startPeriodicTask(
          "scan-" + partition,
          300,
          () ->
              context
                  .getTrace()
                  .addEvent(reader.scanRecords(random.nextInt(MAX_SCAN_OFFSET_COUNT))));
    }
    return partitions;
  }

  /** The broker recompresses the batches of all but one producer. */
  private List<TopicPartition> startAppendTimeWriters() throws InterruptedException {
    List<TopicPartition> partitions =
        createTopic(
            "append-time",
            1,
            Map.of("message.timestamp.type", "LogAppendTime", "compression.type", "lz4"));
    for (ClientLibrary library : List.of(JAVA, librdkafka)) {
      startWriter(context.createProducer(library, "append-time-" + library, Map.of()), partitions);
    }
    startTransactions("append-time-transactions", partitions, JAVA);
    actors.startLoop(
        "append-times",
        () -> Thread.sleep(100),
        new PartitionReader(context, admin, partitions.getFirst())::recordAppendTimes);
    return partitions;
  }

  private List<TopicPartition> startTimeRetention() throws InterruptedException {
    List<TopicPartition> partitions =
        createTopic(
            "recent",
            1,
            Map.of("retention.ms", String.valueOf(TimeRetentionObserver.RETENTION.toMillis())));
    actors.startActor(
        "time-retention", new TimeRetentionObserver(context, admin, partitions.getFirst()));
    startWriter(context.createProducer(JAVA, "recent", Map.of()), partitions);
    return partitions;
  }

  private void startWriter(RecordingProducer producer, List<TopicPartition> partitions) {
    context.expectProgress(producer.name(), partitions);
    actors.startActor(producer.name(), new RecordWriter(producer, partitions, 50, createRandom()));
  }

  private void startTransactions(
      String name, List<TopicPartition> partitions, ClientLibrary library) {
    actors.startActor(
        name,
        new TransactionWriter(
            context,
            name,
            partitions,
            library,
            RecordFormat.PLAIN,
            ClientFactory.getFrequentRefreshConfig(library),
            createRandom()));
  }

  private List<TopicPartition> createTopic(
      String name, int partitionCount, Map<String, String> overrides) throws InterruptedException {
    List<TopicPartition> partitions = context.createPartitions(name, partitionCount);
    var config = new HashMap<>(Map.of("retention.ms", "-1"));
    config.putAll(overrides);
    context.waitUntil("topic " + name + " is created", () -> admin.createTopic(partitions, config));
    return partitions;
  }

  private Random createRandom() {
    return new Random(seeds.nextLong());
  }
}
