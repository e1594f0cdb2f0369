package io.tidelog.system.console;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.netty.buffer.Unpooled;
import io.tidelog.broker.inspection.BatchInspection;
import io.tidelog.broker.inspection.BrokerInspection.OffsetRange;
import io.tidelog.broker.inspection.BrokerInspection.Offsets;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.console.ConsoleBackend;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.health.HealthSample;
import io.tidelog.cli.health.Problem;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.metadata.model.ClusterStatus.Event;
import io.tidelog.metadata.model.ClusterStatus.EventType;
import io.tidelog.metadata.model.ClusterStatus.WalStatus;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * The target fleet as the console sees it. Partition i of each topic is in the WAL of broker
 * (topicNumber + i) mod 120, and group g lags by g records on each partition of one topic.
 */
final class FakeFleet implements ConsoleBackend {
  static final int BROKER_COUNT = 120;
  static final int TOPIC_COUNT = 1600;
  static final int PARTITIONS_PER_TOPIC = 25;
  static final int GROUP_COUNT = 500;

  /** The name of the group with the most lag. Kafka allows any text as a group id. */
  static final String MARKUP_GROUP = "<b id=\"markup\">fleet</b> &amp; <img src=\"icon.svg\"> 車両";

  private static final String NO_LEADER_MESSAGE = "No controller leader answered.";
  private static final long END_OFFSET = 1_000_000;
  private static final long WAL_CAPACITY_BYTES = 4L << 30;

  final List<AuditEvent> auditEvents = new CopyOnWriteArrayList<>();

  /** The accepted actions. */
  final List<String> actions = new CopyOnWriteArrayList<>();

  /** Every call blocks until this completes. */
  volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

  /** {@link #fetchOffsets} blocks until this completes. */
  volatile CompletableFuture<Void> offsetsResumption = CompletableFuture.completedFuture(null);

  volatile Diagnosis diagnosis = Diagnosis.EMPTY;
  volatile boolean hasLeader = true;
  volatile boolean brokersAnswer = true;

  /** Reverses the order of the 250 largest lags. */
  volatile boolean reversesLags;

  volatile String additionalMetrics = "";
  volatile String recordValue = MARKUP_GROUP;
  volatile int failedBrokerId = Broker.NO_BROKER;

  /** A broker that returns no metrics, and is not yet fenced. */
  volatile int unresponsiveBrokerId = Broker.NO_BROKER;

  /** False for a controller leader that has just been elected. */
  volatile boolean hasLoadReports = true;

  /** The time that the next health sample takes after the brokers have answered. */
  final AtomicLong nextProbeDelayMs = new AtomicLong();

  /** The phases of the brokers that are not ACTIVE. */
  final Map<Integer, Broker.Phase> phaseByBrokerId = new ConcurrentHashMap<>();

  /** The target broker of each incomplete move, by partition id. */
  final Map<Long, Integer> reassignments = new ConcurrentHashMap<>();

  /** The events after the 200 initial ones. */
  final List<Event> newEvents = new CopyOnWriteArrayList<>();

  private final long startTimeMs = System.currentTimeMillis();
  private volatile ClusterView view = createView();

  @Override
  public HealthSample sampleHealth() {
    resumption.join();
    var services =
        List.of(
            new HealthSample.ServiceStatus(
                "Controller 0",
                "controller-0:9093",
                hasLeader ? "leader" : "follower",
                null,
                "https://controller-0:9094/"),
            new HealthSample.ServiceStatus(
                "Bucket tidelog", "https://object-service-0:9000", "available", null));
    long elapsedMs = System.currentTimeMillis() - startTimeMs;
    Map<Integer, MetricSamples> metrics =
        fetchMetrics(brokersAnswer ? view.brokers().values() : List.of(), elapsedMs);
    assertDoesNotThrow(() -> Thread.sleep(nextProbeDelayMs.getAndSet(0)));
    return hasLeader
        ? new HealthSample(
            describeCluster(),
            List.of(),
            services,
            metrics,
            metrics.keySet().stream()
                .collect(Collectors.toMap(id -> id, _ -> elapsedMs * 1_000_000)))
        : new HealthSample(
            null,
            List.of(Problem.of(Problem.Kind.NO_CONTROLLER_LEADER, NO_LEADER_MESSAGE)),
            services,
            Map.of(),
            Map.of());
  }

  /** Returns one record per call, whose value is {@link #recordValue}. */
  @Override
  public BatchInspection.Batches readBatches(Broker owner, long partitionId, long offset) {
    var records =
        MemoryRecords.withRecords(
            offset,
            Compression.gzip().build(),
            new SimpleRecord(startTimeMs, recordValue.getBytes(StandardCharsets.UTF_8)));
    return new BatchInspection.Batches(
        Unpooled.wrappedBuffer(records.buffer()), offset + 1, List.of(), 0, false, offset + 1);
  }

  @Override
  public Map<Long, Integer> listReassignments() {
    requireLeader();
    return Map.copyOf(reassignments);
  }

  @Override
  public ClusterStatus describeCluster() {
    return new ClusterStatus(
        view.clusterId(),
        view.version(),
        TOPIC_COUNT,
        TOPIC_COUNT * PARTITIONS_PER_TOPIC,
        0,
        0,
        BROKER_COUNT,
        view.brokers().values().stream()
            .map(
                broker ->
                    broker.brokerId() == failedBrokerId
                        ? createBroker(failedBrokerId, Broker.Phase.FENCED)
                        : broker.withPhase(
                            phaseByBrokerId.getOrDefault(broker.brokerId(), broker.phase())))
            .map(
                broker ->
                    !hasLoadReports
                        ? new BrokerStatus(broker, true, 333, 0, 0, 0, 0, 0)
                        : new BrokerStatus(
                            broker,
                            true,
                            333,
                            1L << 28,
                            WAL_CAPACITY_BYTES / 4,
                            25_000_000,
                            75_000_000,
                            25_000))
            .toList(),
        view.wals().values().stream().map(wal -> new WalStatus(wal, 333, 0, List.of())).toList(),
        List.of(),
        Stream.concat(
                newEvents.stream(),
                IntStream.range(0, 200)
                    .mapToObj(
                        index ->
                            new Event(
                                EventType.values()[index % 4],
                                startTimeMs - 10_000 * (index + 1L),
                                100 + index * 7L,
                                index % BROKER_COUNT,
                                333)))
            .toList(),
        List.of(),
        List.of(),
        null);
  }

  @Override
  public Diagnosis takeDiagnosis() {
    requireLeader();
    return diagnosis;
  }

  @Override
  public ClusterView fetchView() {
    requireLeader();
    return view;
  }

  /** Half of the requests take 0 to 2 ms and half 2 to 4 ms. A quarter of the bytes out is cold. */
  private Map<Integer, MetricSamples> fetchMetrics(Collection<Broker> brokers, long elapsedMs) {
    MetricSamples samples =
        MetricSamples.parseSamples(
            additionalMetrics
                + """
            tidelog_log_wal_capacity_bytes 3221225472
            tidelog_log_wal_used_bytes 1073741824
            tidelog_log_unuploaded_bytes 268435456
            tidelog_produce_bytes_total %d
            tidelog_fetch_bytes_total %d
            tidelog_fetch_cold_bytes_total %d
            tidelog_produce_latency_seconds_bucket{le="0.002"} %d
            tidelog_produce_latency_seconds_bucket{le="0.004"} %5$d
            tidelog_produce_latency_seconds_bucket{le="+Inf"} %5$d
            """
                    .formatted(
                        25_000 * elapsedMs,
                        75_000 * elapsedMs,
                        18_750 * elapsedMs,
                        elapsedMs,
                        2 * elapsedMs));
    return brokers.stream()
        .filter(broker -> broker.brokerId() != unresponsiveBrokerId)
        .collect(Collectors.toMap(Broker::brokerId, _ -> samples));
  }

  @Override
  public Collection<Offsets> fetchOffsets(Collection<Broker> brokers) {
    offsetsResumption.join();
    var offsets = new Offsets(new HashMap<>(), new HashMap<>());
    view.topicsByNumber()
        .forEach(
            (topicNumber, topic) -> {
              Map<Long, Long> committedOffsets = new HashMap<>();
              for (Partition partition : topic.partitions()) {
                offsets
                    .rangeByPartitionId()
                    .put(partition.partitionId(), new OffsetRange(0, END_OFFSET, List.of()));
                committedOffsets.put(
                    partition.partitionId(),
                    END_OFFSET
                        - (reversesLags && topicNumber > 250 && topicNumber <= GROUP_COUNT
                            ? 751 - topicNumber
                            : topicNumber));
              }
              if (topicNumber <= GROUP_COUNT) {
                offsets
                    .committedOffsets()
                    .put(
                        topicNumber == GROUP_COUNT ? MARKUP_GROUP : "group-" + topicNumber,
                        committedOffsets);
              }
            });
    return brokersAnswer ? List.of(offsets) : List.of();
  }

  @Override
  public List<AuditEvent> listAuditEvents(
      Set<AuditEvent.Category> categories, String text, int maxCount) {
    requireLeader();
    return auditEvents.reversed().stream()
        .filter(event -> categories.contains(event.category()) && event.containsText(text))
        .toList();
  }

  @Override
  public void recordAuditEvent(AuditEvent event) {
    auditEvents.add(event);
  }

  @Override
  public void requestDrain(int brokerId, Actor actor) {
    requireLeader();
    phaseByBrokerId.put(brokerId, Broker.Phase.DRAINING);
    actions.add("drain " + brokerId);
  }

  @Override
  public void requestMove(String topicName, int partitionIndex, int brokerId, Actor actor) {
    requireLeader();
    Topic topic = requireNonNull(view.topicsByName().get(topicName));
    reassignments.put(PartitionIds.of(topic.topicNumber(), partitionIndex), brokerId);
    actions.add("move " + topicName + " " + partitionIndex + " " + brokerId);
  }

  void completeMoves() {
    List<Partition> partitions =
        reassignments.entrySet().stream()
            .map(move -> new Partition(move.getKey(), 1, move.getValue(), null, 0, List.of()))
            .toList();
    ClusterView previous = view;
    view =
        previous.applyUpdate(
            new ClusterUpdate(
                previous.version() + 1,
                false,
                "fleet",
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                partitions,
                Map.of(),
                List.of(),
                List.of()));
    reassignments.clear();
  }

  private void requireLeader() {
    resumption.join();
    if (!hasLeader) {
      throw new OperationException(NO_LEADER_MESSAGE, new TimeoutException());
    }
  }

  private static Broker createBroker(int id, Broker.Phase phase) {
    String host = "broker-" + id;
    return new Broker(id, 1, host, new Address(host, 9092), new Address(host, 9093), phase);
  }

  private static ClusterView createView() {
    List<Broker> brokers = new ArrayList<>();
    List<Wal> wals = new ArrayList<>();
    for (int id = 0; id < BROKER_COUNT; id++) {
      brokers.add(createBroker(id, Broker.Phase.ACTIVE));
      wals.add(
          new Wal(id, "volume-" + id, WAL_CAPACITY_BYTES, Wal.Phase.OPEN, id, id, Wal.UNKNOWN_END));
    }
    List<Topic> topics = new ArrayList<>();
    List<Partition> partitions = new ArrayList<>();
    for (int number = 1; number <= TOPIC_COUNT; number++) {
      topics.add(
          new Topic(
              number,
              new UUID(1, number),
              number == TOPIC_COUNT ? Topic.CONSUMER_OFFSETS : "telemetry-%04d".formatted(number),
              PARTITIONS_PER_TOPIC,
              Map.of()));
      for (int index = 0; index < PARTITIONS_PER_TOPIC; index++) {
        partitions.add(
            new Partition(
                PartitionIds.of(number, index),
                0,
                (number + index) % BROKER_COUNT,
                null,
                0,
                List.of()));
      }
    }
    return ClusterView.EMPTY.applyUpdate(
        new ClusterUpdate(
            1,
            true,
            "fleet",
            brokers,
            wals,
            topics,
            List.of(),
            partitions,
            Map.of(),
            List.of(),
            List.of()));
  }
}
