package io.tidelog.broker.membership;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Scheduler;
import io.tidelog.common.StealMeter;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerSession;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.WriteDelay;
import io.tidelog.rpc.RpcServer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the {@link BrokerHealth} that heartbeats report. Confined to the heartbeats' scheduler,
 * whose wake-ups it shares.
 */
public final class BrokerMonitor implements AutoCloseable {
  private static final long CLIENT_PATH_INTERVAL_MS = 500;

  /** Without requests or delays, one tick in this many wakes the data path with a probe. */
  private static final int TICKS_PER_IDLE_PROBE = 5;

  private static final int PROBED_CONNECTION_COUNT = 16;

  /** A congested broker may complete no Produce request in several reports. */
  private static final int MAX_IDLE_REPORT_COUNT = 10;

  private final Scheduler scheduler;
  private final TaskDelayProbe taskDelays = new TaskDelayProbe();
  private final StealMeter stealMeter = new StealMeter();
  private final ClientPathSampler clientPaths =
      new ClientPathSampler(TcpStatistics::readStatistics);
  private final Executor logExecutor;
  private final WriteDelayProbe writeDelays;
  private final PeerPathProber peers;
  private final Collection<Channel> clientChannels;
  private final PrometheusRegistry metrics;
  private ClientPathSampler.ClientPaths latestPaths =
      new ClientPathSampler.ClientPaths(Map.of(), Map.of());
  private @Nullable CounterSample previousSample;
  private boolean hasRequests;
  private int idleReportCount = MAX_IDLE_REPORT_COUNT;
  private long tickCount;

  @GuardedBy("this")
  private boolean closed;

  /** {@code clientChannels} is a live, thread-safe view of the Kafka connections. */
  public BrokerMonitor(
      Settings settings,
      Scheduler scheduler,
      Executor logExecutor,
      Supplier<CompletableFuture<?>> awaitPendingCommits,
      EventLoop rpcLoop,
      RpcServer rpcServer,
      Supplier<ClusterView> viewSupplier,
      Collection<Channel> clientChannels,
      PrometheusRegistry metrics) {
    this.clientChannels = clientChannels;
    this.scheduler = scheduler;
    this.metrics = metrics;
    this.logExecutor = logExecutor;
    writeDelays =
        new WriteDelayProbe(
            System::nanoTime,
            awaitPendingCommits,
            WriteDelayProbe.createCpuWaitReader(logExecutor),
            CounterSample::readCpuTimePerCoreNs);
    peers = new PeerPathProber(settings, rpcLoop, rpcServer, viewSupplier);
  }

  /** Measures until {@link #close}. Thread-safe. */
  public void startMonitoring() {
    peers.startProbes();
    scheduler.execute(this::probeThreads);
    scheduler.execute(this::sampleClientPaths);
  }

  /**
   * Returns the health since the previous call. Requires that the metrics of the log, the history
   * and the listener are registered.
   */
  public BrokerHealth measureHealth() {
    CounterSample sample = CounterSample.takeSample(metrics);
    int stealPercent = stealMeter.takeTimes().computeStealPercent();
    BrokerHealth health =
        previousSample == null
            ? BrokerHealth.UNMEASURED
            : sample.computeHealth(
                previousSample,
                taskDelays.computeMeanDelayMs(),
                stealPercent,
                peers.getRoundTripMsByPeerId(),
                peers.getUnreachablePeerIds(),
                latestPaths);
    previousSample = sample;
    hasRequests = health.requestsPerSecond() > 0;
    idleReportCount =
        health.produceRequestsPerSecond() > 0
            ? 0
            : Math.min(MAX_IDLE_REPORT_COUNT, idleReportCount + 1);
    return health;
  }

  /** Returns the delay since the previous call, or null without recent Produce traffic. */
  public synchronized @Nullable WriteDelay measureWriteDelay() {
    if (closed || idleReportCount == MAX_IDLE_REPORT_COUNT) {
      writeDelays.discardProbes();
      return null;
    }
    return writeDelays.measureDelay();
  }

  /** See {@link PeerPathProber#checkHalfOpenConnection}. */
  public CompletableFuture<Boolean> checkHalfOpenConnection(Broker peer) {
    return peers.checkHalfOpenConnection(peer);
  }

  /** Must precede the end of the network threads, which would refuse its tasks. Thread-safe. */
  @Override
  public synchronized void close() {
    closed = true;
  }

  private synchronized void probeThreads() {
    if (closed) {
      return;
    }
    scheduler.scheduleTick(ControllerSession.HEARTBEAT_INTERVAL_MS, this::probeThreads);
    if (tickCount++ % TICKS_PER_IDLE_PROBE != 0
        && !hasRequests
        && taskDelays.computeMeanDelayMs() == 0) {
      return;
    }
    Set<Executor> executors = new HashSet<>();
    executors.add(logExecutor);
    Iterator<Channel> channels = clientChannels.iterator();
    for (int index = 0; index < PROBED_CONNECTION_COUNT && channels.hasNext(); index++) {
      executors.add(channels.next().eventLoop());
    }
    taskDelays.sendProbe(executors);
  }

  private synchronized void sampleClientPaths() {
    if (closed) {
      return;
    }
    scheduler.scheduleTick(CLIENT_PATH_INTERVAL_MS, this::sampleClientPaths);
    latestPaths = clientPaths.measureRoundTrips(clientChannels);
  }
}
