package io.tidelog.broker.fetch;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.limits.HeapPlan;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.network.ApiEndpoint;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.broker.network.NetworkLoop;
import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.partition.FenceCheck;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.broker.security.BrokerSecurity;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Fetch: what all connections share. Requests are answered on their network loops, from what the
 * log has published. The log's thread only wakes each loop after a change. Thread-safe.
 */
public final class FetchService implements Log.Listener {
  final PartitionDirectory directory;
  final FenceCheck fenceCheck;
  final Function<Connection, Executor> getWorker;
  final TrafficMetrics metrics;
  final int maxResponseBytes;
  final FetchEntryBudget entryBudget;
  private final List<FetchLoop> loops;
  private final AtomicInteger lastSessionId = new AtomicInteger();

  /** {@code getWorker} returns a connection's executor for decompressing a stored batch. */
  public FetchService(
      Settings settings,
      HeapPlan heap,
      PartitionDirectory directory,
      FenceCheck fenceCheck,
      List<NetworkLoop> networkLoops,
      Function<Connection, Executor> getWorker,
      TrafficMetrics metrics,
      Pacer pacer) {
    entryBudget =
        new FetchEntryBudget(
            HeapShare.FETCH_SESSIONS.getBytes(), heap.openAccount(HeapShare.FETCH_SESSIONS));
    this.directory = directory;
    this.fenceCheck = fenceCheck;
    this.getWorker = getWorker;
    this.metrics = metrics;
    maxResponseBytes = settings.getValue(ListenerSettings.FETCH_MAX_BYTES);
    loops =
        networkLoops.stream()
            .map(loop -> new FetchLoop(loop.getScheduler(), directory, pacer))
            .toList();
    directory.getFetchSource().addListener(this);
  }

  public void registerMetrics(PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("tidelog_fetch_session_bytes")
        .help("Memory charged to the partitions of fetch sessions")
        .callback(callback -> callback.call((double) entryBudget.getUsedBytes()))
        .register(registry);
  }

  public FetchEntryBudget getEntryBudget() {
    return entryBudget;
  }

  public ApiEndpoint getEndpoint(BrokerSecurity security) {
    return new ApiEndpoint(
        FetchRequest.MIN_VERSION,
        FetchRequest.MAX_VERSION,
        connection ->
            new FetchProcessor(
                this, connection, security.createDataAuthorizer(connection, ApiKeys.FETCH)));
  }

  @Override
  public void onCommitsResolved() {
    signalChanges(false);
  }

  @Override
  public void onPartitionsChanged(List<? extends LeaderPartition> partitions) {
    signalChanges(true);
  }

  private void signalChanges(boolean urgent) {
    VarHandle.fullFence();
    for (int index = 0; index < loops.size(); index++) {
      loops.get(index).signalChanges(urgent);
    }
  }

  FetchLoop getLoop(Connection connection) {
    return loops.get(connection.getLoop().getIndex());
  }

  int allocateSessionId() {
    return lastSessionId.updateAndGet(sessionId -> sessionId % Integer.MAX_VALUE + 1);
  }
}
