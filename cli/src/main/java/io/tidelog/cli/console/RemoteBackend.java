package io.tidelog.cli.console;

import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.http.MetricSamples;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Reaches the controller leader and the brokers over RPC. It lives as long as its process. */
public final class RemoteBackend implements ConsoleBackend {
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(5);
  private static final long BROKER_TIMEOUT_MS = 1000;
  private final ClusterAdmin admin;
  private final RpcClient rpcClient;

  public RemoteBackend(Settings settings) {
    admin = new ClusterAdmin(settings, CONTROLLER_TIMEOUT);
    rpcClient = new RpcClient(Transport.createGroup("console", 1).next(), settings);
  }

  @Override
  public ClusterStatus describeCluster() {
    return admin.describeCluster();
  }

  @Override
  public ClusterView fetchView() {
    return admin.fetchView();
  }

  @Override
  public Map<Integer, MetricSamples> fetchMetrics(Collection<Broker> brokers) {
    return callBrokers(brokers, BrokerInspection.GET_METRICS).entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, entry -> MetricSamples.parseSamples(entry.getValue())));
  }

  @Override
  public Collection<BrokerInspection.Offsets> fetchOffsets(Collection<Broker> brokers) {
    return callBrokers(brokers, BrokerInspection.GET_OFFSETS).values();
  }

  @Override
  public void requestDrain(int brokerId) {
    admin.requestDrain(List.of(brokerId));
  }

  @Override
  public void requestMove(String topicName, int partitionIndex, int brokerId) {
    admin.requestMove(topicName, partitionIndex, brokerId);
  }

  @SuppressWarnings("NullAway") // A request of type Void is null.
  private <R> Map<Integer, R> callBrokers(Collection<Broker> brokers, RpcMethod<Void, R> method) {
    Map<Integer, R> responses = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            brokers.stream()
                .filter(
                    broker ->
                        broker.phase() == Broker.Phase.ACTIVE
                            || broker.phase() == Broker.Phase.DRAINING)
                .map(
                    broker ->
                        rpcClient
                            .callMethod(broker.rpcAddress(), method, null, BROKER_TIMEOUT_MS)
                            .thenAccept(response -> responses.put(broker.brokerId(), response)))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
    return responses;
  }
}
