package io.tidelog.cli.health;

import io.netty.channel.EventLoopGroup;
import io.tidelog.broker.diagnostics.Diagnostics;
import io.tidelog.broker.diagnostics.DiagnosticsService;
import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.diagnosis.Finding;
import io.tidelog.cli.health.Problem.Kind;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.ReaderQuery;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Asks every node and the storage for a {@link HealthSample}. Thread-safe; calls block. */
public final class HealthSampler implements AutoCloseable {
  private static final long BROKER_TIMEOUT_MS = 2000;

  /** {@code arrivalTimeNs} is a value of {@link System#nanoTime}. */
  public record BrokerResponse<R>(R body, long arrivalTimeNs) {}

  private final EventLoopGroup group = Transport.createGroup("health", 1);
  private final ClusterAdmin admin;
  private final RpcClient client;
  private final ServiceProbes probes;

  /** {@code leaderTimeout} limits the wait for a controller leader. */
  public HealthSampler(Settings settings, Duration leaderTimeout) {
    admin = new ClusterAdmin(settings, leaderTimeout);
    client = new RpcClient(group.next(), settings);
    probes = new ServiceProbes(settings, client);
  }

  public RpcClient getClient() {
    return client;
  }

  public HealthSample takeSample() {
    var services = probes.startProbes();
    List<Problem> problems = new ArrayList<>();
    Map<Integer, MetricSamples> metrics = new HashMap<>();
    Map<Integer, Long> scrapeTimesNs = new HashMap<>();
    ClusterStatus cluster = null;
    try {
      for (String cause : admin.runQuery(new ClockQuery.ListClockProblems()).problems()) {
        problems.add(Problem.of(Kind.CLOCK_SKEW, cause));
      }

      for (String cause : admin.runQuery(new HistoryQuery.ListJobProblems()).problems()) {
        problems.add(Problem.of(Kind.MAINTENANCE_FAILING, TextFormats.formatCause(cause)));
      }
      List<Broker> nodes = new ArrayList<>();
      ReaderQuery.Readers readers = admin.describeReaders();
      readers.readers().forEach(reader -> nodes.add(reader.toBroker()));
      readers.impairedReaders().forEach(reader -> problems.add(describeImpairedReader(reader)));
      // This query is last, because a cluster without metrics means that no broker answered.
      cluster = admin.describeCluster();
      if (cluster.volumeServices() != null
          && probes.updateVolumeServices(cluster.volumeServices().list())) {
        services = probes.startProbes();
      }
      cluster.brokers().forEach(status -> nodes.add(status.broker()));
      callBrokers(nodes, BrokerInspection.GET_METRICS)
          .forEach(
              (brokerId, response) -> {
                metrics.put(brokerId, MetricSamples.parseSamples(response.body()));
                scrapeTimesNs.put(brokerId, response.arrivalTimeNs());
              });
    } catch (OperationException e) {
      problems.add(Problem.of(Kind.NO_CONTROLLER_LEADER, String.valueOf(e.getMessage())));
    }
    return new HealthSample(
        cluster,
        problems,
        services.stream().map(CompletableFuture::join).toList(),
        metrics,
        scrapeTimesNs);
  }

  private static Problem describeImpairedReader(Reader reader) {
    return Problem.of(
            Kind.NODE_NOT_READY,
            "Reader %d gets no answer from %s"
                .formatted(reader.readerId(), String.join(", ", reader.unreachableTargets())))
        .withAction(
            "Repair the network between them. Readers without such a fault take its partitions meanwhile.");
  }

  /** Asks every broker and reader. Throws OperationException if no controller leader answers. */
  public Diagnosis takeDiagnosis() {
    return takeDiagnosis(admin.describeCluster(), _ -> true);
  }

  /** As {@link #takeDiagnosis()}, without waiting again for a broker that {@code sample} lacks. */
  public Diagnosis takeDiagnosis(HealthSample sample) {
    ClusterStatus cluster = sample.cluster();
    return cluster == null
        ? Diagnosis.EMPTY
        : takeDiagnosis(
            cluster, broker -> sample.metricsByBrokerId().containsKey(broker.brokerId()));
  }

  /** Returns the latest changes that contain {@code text}, or none if the log cannot be read. */
  public List<AuditEvent> listChanges(String text, int maxCount) {
    try {
      return admin
          .runQuery(
              new ClusterQuery.ListAuditEvents(Set.of(AuditEvent.Category.CHANGE), text, maxCount))
          .events();
    } catch (OperationException e) {
      // A leader of release 0.3.0 rejects the query.
      return List.of();
    }
  }

  private Diagnosis takeDiagnosis(ClusterStatus cluster, Predicate<Broker> isAsked) {
    List<Broker> nodes =
        new ArrayList<>(
            cluster.brokers().stream()
                .map(ClusterStatus.BrokerStatus::broker)
                .filter(Broker::isRunning)
                .filter(isAsked)
                .toList());
    admin.listReaders().forEach(reader -> nodes.add(reader.toBroker()));
    Map<Integer, Diagnostics> answers = new TreeMap<>();
    callBrokers(nodes, DiagnosticsService.GET_DIAGNOSTICS)
        .forEach((nodeId, response) -> answers.put(nodeId, response.body()));
    return Diagnosis.combineNodes(
            answers,
            nodes.stream()
                .map(Broker::brokerId)
                .filter(nodeId -> !answers.containsKey(nodeId))
                .toList(),
            cluster.volumeServices() == null
                ? VolumeServiceList.EMPTY
                : cluster.volumeServices().list())
        .addFindings(probes.listSlowStores())
        .addFindings(
            Finding.describeRetentionChanges(
                listChanges("set retention", 3), System.currentTimeMillis()));
  }

  /** Returns the responses of the running {@code brokers} that answer in time, by broker id. */
  @SuppressWarnings("NullAway") // A request of type Void is null.
  public <R> Map<Integer, BrokerResponse<R>> callBrokers(
      Collection<Broker> brokers, RpcMethod<Void, R> method) {
    Map<Integer, BrokerResponse<R>> responses = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            brokers.stream()
                .filter(Broker::isRunning)
                .map(
                    broker ->
                        client
                            .callMethod(broker.rpcAddress(), method, null, BROKER_TIMEOUT_MS)
                            .thenAccept(
                                response ->
                                    responses.put(
                                        broker.brokerId(),
                                        new BrokerResponse<>(response, System.nanoTime()))))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
    return responses;
  }

  @Override
  public void close() {
    probes.close();
    admin.close();
    client.close();
    Transport.closeGroup(group);
  }
}
