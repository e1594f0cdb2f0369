package io.tidelog.broker.membership;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures the {@link BrokerHealth} that heartbeats report, on its own thread. Thread-safe. */
public final class BrokerMonitor implements AutoCloseable {
  private static final long INTERVAL_MS = 500;
  private static final int PROBED_CONNECTION_COUNT = 16;

  private final EventLoopGroup monitorLoop = Transport.createGroup("monitor", 1);
  private final Scheduler scheduler = new EventLoopScheduler(monitorLoop.next(), new Object());
  private final TaskDelayProbe taskDelays = new TaskDelayProbe();
  private final ClientPathSampler clientPaths =
      new ClientPathSampler(TcpStatistics::readStatistics);
  private final Executor logExecutor;
  private final PeerPathProber peers;
  private final Collection<Channel> clientChannels;
  private final PrometheusRegistry metrics;
  private volatile BrokerHealth health = BrokerHealth.UNMEASURED;

  /** {@code clientChannels} is a live, thread-safe view of the Kafka connections. */
  public BrokerMonitor(
      Settings settings,
      Executor logExecutor,
      EventLoop rpcLoop,
      RpcServer rpcServer,
      Supplier<ClusterView> viewSupplier,
      Collection<Channel> clientChannels,
      PrometheusRegistry metrics) {
    this.clientChannels = clientChannels;
    this.metrics = metrics;
    this.logExecutor = logExecutor;
    peers = new PeerPathProber(settings, rpcLoop, rpcServer, viewSupplier);
  }

  /** Requires that the metrics of the log, the history and the listener are registered. */
  public void startMonitoring() {
    peers.startProbes();
    scheduler.execute(this::probeThreads);
    scheduler.execute(
        () -> {
          CounterSample first = CounterSample.takeSample(metrics);
          scheduleSample(first, first);
        });
  }

  /** Returns the latest measurement without blocking. */
  public BrokerHealth getHealth() {
    return health;
  }

  @Override
  public void close() {
    Transport.closeGroup(monitorLoop);
  }

  private void probeThreads() {
    scheduler.scheduleMs(TaskDelayProbe.INTERVAL_MS, this::probeThreads);
    taskDelays.sendProbe(
        Stream.concat(
            Stream.of(logExecutor),
            clientChannels.stream()
                .limit(PROBED_CONNECTION_COUNT)
                .map(Channel::eventLoop)
                .distinct()));
  }

  /** Each measurement covers two intervals, which is the time between two reports. */
  private void scheduleSample(CounterSample windowStart, CounterSample previous) {
    scheduler.scheduleMs(
        INTERVAL_MS,
        () -> {
          CounterSample sample = CounterSample.takeSample(metrics);
          health =
              sample.computeHealth(
                  windowStart,
                  taskDelays.computeMeanDelayMs(),
                  peers.getRoundTripMsByPeerId(),
                  peers.getUnreachablePeerIds(),
                  clientPaths.measureRoundTrips(clientChannels));
          scheduleSample(previous, sample);
        });
  }
}
