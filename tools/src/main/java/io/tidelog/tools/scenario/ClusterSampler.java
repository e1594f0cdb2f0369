package io.tidelog.tools.scenario;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.cli.http.NodeHttpClient;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.NodeId;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.common.Address;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterStatus.BrokerStatus;
import io.tidelog.tools.scenario.ClusterRecording.Sample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples a cluster once a second. Each source has its own thread, and one that does not answer
 * keeps its last values, so a frozen node delays no sample. Thread-safe.
 */
final class ClusterSampler implements AutoCloseable {
  static final String CPU_SECONDS = "process_cpu_seconds_total";
  static final String PRODUCED_BYTES = "tidelog_produce_bytes_total";
  static final String PRODUCE_REQUESTS = "tidelog_produce_requests_total";
  static final String FETCH_RESPONSES = "tidelog_fetch_responses_total";
  static final String COLD_BYTES = "tidelog_fetch_cold_bytes_total";
  static final String PRODUCE_LATENCY_SECONDS = "tidelog_produce_latency_seconds_sum";
  private static final List<String> BROKER_COUNTERS =
      List.of(
          CPU_SECONDS,
          PRODUCED_BYTES,
          PRODUCE_REQUESTS,
          FETCH_RESPONSES,
          COLD_BYTES,
          PRODUCE_LATENCY_SECONDS);
  private static final String RESIDENT_BYTES = "process_resident_memory_bytes";
  private static final int INTERVAL_MS = 1000;
  private static final int PROBE_INTERVAL_MS = 50;
  private static final int PRINT_INTERVAL_SAMPLES = 5;

  private final Settings settings;
  private final @Nullable LocalCluster localCluster;
  private final ClusterAdmin admin;
  private final ObjectServiceAdmin objectAdmin;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(256, Thread.ofVirtual().factory());
  private final Map<NodeId, Address> httpAddressByNode = new ConcurrentHashMap<>();
  private final Map<NodeId, MetricSamples> metricsByNode = new ConcurrentHashMap<>();
  private final Map<String, Double> brokerCounters = new ConcurrentHashMap<>();
  private final Set<ClusterStatus.Event> events = ConcurrentHashMap.newKeySet();
  private final Queue<Double> roundTripsMs = new ConcurrentLinkedQueue<>();
  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private volatile ClusterStatus status;
  private volatile ObjectUsage objectUsage = ObjectUsage.ZERO;

  /** In a remote cluster, every node must have the {@code http.port} of {@code settings}. */
  ClusterSampler(Settings settings, @Nullable LocalCluster localCluster) {
    this.settings = settings;
    this.localCluster = localCluster;
    admin = new ClusterAdmin(settings, Duration.ofSeconds(10));
    objectAdmin = new ObjectServiceAdmin(settings);
    status = admin.describeCluster();
    List<Address> controllers = settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES);
    for (int id = 0; id < controllers.size(); id++) {
      watchNode(new NodeId(Role.CONTROLLER, id), controllers.get(id).host());
    }
    repeatTask(this::pollStatus, INTERVAL_MS);
    repeatTask(() -> objectUsage = objectAdmin.getUsage(), INTERVAL_MS);
    repeatTask(this::probeNetwork, PROBE_INTERVAL_MS);
    repeatTask(this::takeSample, INTERVAL_MS);
  }

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  List<ClusterStatus.Event> getEvents() {
    return events.stream()
        .sorted(Comparator.comparingLong(ClusterStatus.Event::startTimeMs))
        .toList();
  }

  /** Returns the controller that claims to lead the highest term, or -1. */
  int getLeaderId() {
    return metricsByNode.entrySet().stream()
        .filter(node -> node.getValue().getSum("tidelog_controller_leader") == 1)
        .max(Comparator.comparingDouble(node -> node.getValue().getSum("tidelog_controller_term")))
        .map(node -> node.getKey().id())
        .orElse(-1);
  }

  private void repeatTask(Runnable task, int intervalMs) {
    Runnable attempt =
        () -> {
          try {
            task.run();
          } catch (OperationException | UncheckedIOException expectedDuringFaults) {
            // The next attempt follows after intervalMs.
          }
        };
    var _ = scheduler.scheduleWithFixedDelay(attempt, 0, intervalMs, TimeUnit.MILLISECONDS);
  }

  private void pollStatus() {
    status = admin.describeCluster();
    events.addAll(status.events());
    listRunningBrokers()
        .forEach(
            broker ->
                watchNode(
                    new NodeId(Role.BROKER, broker.broker().brokerId()),
                    broker.broker().kafkaAddress().host()));
  }

  private void watchNode(NodeId node, String host) {
    if (httpAddressByNode.containsKey(node)) {
      return;
    }
    Address address =
        localCluster == null
            ? new Address(host, settings.getValue(NodeSettings.HTTP_PORT))
            : localCluster.getNode(node.role(), node.id()).getAddress(NodeSettings.HTTP_PORT);
    httpAddressByNode.put(node, address);
    repeatTask(
        () -> {
          try {
            recordMetrics(node, new NodeHttpClient(settings, address).scrapeMetrics());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        INTERVAL_MS);
  }

  /** Adds the increases of a broker's counters, which start at 0 again when it restarts. */
  private void recordMetrics(NodeId node, MetricSamples metrics) {
    MetricSamples previous = metricsByNode.put(node, metrics);
    if (node.role() != Role.BROKER) {
      return;
    }
    if (previous != null && metrics.getSum(CPU_SECONDS) < previous.getSum(CPU_SECONDS)) {
      previous = null;
    }
    for (String name : BROKER_COUNTERS) {
      double increase = metrics.getSum(name) - (previous == null ? 0 : previous.getSum(name));
      brokerCounters.merge(name, increase, Double::sum);
    }
  }

  /** The peer's kernel answers a handshake, so its time is the network's alone. */
  private void probeNetwork() {
    List<BrokerStatus> brokers = listRunningBrokers();
    if (brokers.isEmpty()) {
      return;
    }
    Address address =
        brokers.get(ThreadLocalRandom.current().nextInt(brokers.size())).broker().kafkaAddress();
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    try (var socket = new Socket()) {
      long startTimeNs = System.nanoTime();
      socket.connect(socketAddress, INTERVAL_MS);
      roundTripsMs.add(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startTimeNs) / 1e3);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void takeSample() {
    List<BrokerStatus> brokers = listRunningBrokers();
    var cpuSecondsByController = new TreeMap<Integer, Double>();
    metricsByNode.forEach(
        (node, metrics) -> {
          if (node.role() == Role.CONTROLLER) {
            cpuSecondsByController.put(node.id(), metrics.getSum(CPU_SECONDS));
          }
        });
    int leaderId = getLeaderId();
    var sample =
        new Sample(
            System.currentTimeMillis(),
            (int) brokers.stream().filter(BrokerStatus::hasOpenWal).count(),
            status.desiredBrokerCount(),
            status.unavailablePartitionCount(),
            status.movingPartitionCount(),
            findMax(brokers, BrokerStatus::unuploadedBytes),
            findMax(brokers, BrokerStatus::bytesInPerSecond),
            findMax(
                brokers,
                broker -> getResidentBytes(new NodeId(Role.BROKER, broker.broker().brokerId()))),
            new TreeMap<>(brokerCounters),
            leaderId,
            cpuSecondsByController,
            getResidentBytes(new NodeId(Role.CONTROLLER, leaderId)),
            objectUsage,
            Stream.generate(roundTripsMs::poll).takeWhile(Objects::nonNull).toList());
    samples.add(sample);
    if (samples.size() % PRINT_INTERVAL_SAMPLES == 0) {
      System.err.printf(
          Locale.ROOT,
          "%tT  %3d brokers (desired %3d)  in %6.0f MB/s (busiest %3.0f)  out %6.0f MB/s  unavailable %d  moving %d  largest backlog %.0f MB  stored %.1f GB%n",
          sample.wallTimeMs(),
          sample.brokerCount(),
          sample.desiredBrokerCount(),
          brokers.stream().mapToLong(BrokerStatus::bytesInPerSecond).sum() / 1e6,
          sample.maxBrokerBytesInPerSecond() / 1e6,
          brokers.stream().mapToLong(BrokerStatus::bytesOutPerSecond).sum() / 1e6,
          sample.unavailablePartitionCount(),
          sample.movingPartitionCount(),
          sample.maxUnuploadedBytes() / 1e6,
          sample.objectUsage().storedBytes() / 1e9);
    }
  }

  private List<BrokerStatus> listRunningBrokers() {
    return status.brokers().stream().filter(broker -> broker.broker().isRunning()).toList();
  }

  private long getResidentBytes(NodeId node) {
    MetricSamples metrics = metricsByNode.get(node);
    return metrics == null ? 0 : (long) metrics.getSum(RESIDENT_BYTES);
  }

  private static long findMax(List<BrokerStatus> brokers, ToLongFunction<BrokerStatus> getValue) {
    return brokers.stream().mapToLong(getValue).max().orElse(0);
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    objectAdmin.close();
    admin.close();
  }
}
