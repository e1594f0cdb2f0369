package io.tidelog.broker.network;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.util.concurrent.ScheduledFuture;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Accepts client connections and keeps track of them. Thread-safe. */
public final class SocketServer implements AutoCloseable {
  private static final long TIMEOUT_CHECK_INTERVAL_MS = 1000;

  /** The state of one event loop, which only that loop touches. */
  private static final class LoopState {
    final Set<Connection> connections = new LinkedHashSet<>();
    final ReadBuffers readBuffers = ReadBuffers.allocate();
    final ScheduledFuture<?> timeoutCheck;

    LoopState(EventLoop eventLoop) {
      timeoutCheck =
          eventLoop.scheduleWithFixedDelay(
              this::checkTimeouts,
              TIMEOUT_CHECK_INTERVAL_MS,
              TIMEOUT_CHECK_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }

    private void checkTimeouts() {
      long nowNs = System.nanoTime();
      connections.forEach(connection -> connection.checkTimeouts(nowNs));
    }
  }

  private final Map<EventLoop, LoopState> loopStates = new ConcurrentHashMap<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final Map<ApiKeys, ApiEndpoint> endpoints;
  private final ListenerResources resources;
  private final int maxConnectionCount;
  private final String bindHost;
  private final int bootstrapPort;
  private final ServerBootstrap server;
  private final Channel serverChannel;
  private volatile @Nullable Channel bootstrapChannel;

  /** Binds the port. Connections wait in the kernel's queue until {@link #start}. */
  public SocketServer(
      Settings settings,
      EventLoopGroup eventLoops,
      Map<ApiKeys, ApiEndpoint> endpoints,
      PrometheusRegistry metrics) {
    this.endpoints = endpoints;
    resources = ListenerResources.create(settings, metrics);
    maxConnectionCount = settings.get(ListenerSettings.MAX_CONNECTIONS);
    GaugeWithCallback.builder()
        .name("tidelog_kafka_connections")
        .help("Open client connections")
        .callback(callback -> callback.call(connectionCount.get()))
        .register(metrics);
    bindHost = settings.get(NodeSettings.BIND_HOST);
    bootstrapPort = settings.get(ListenerSettings.BOOTSTRAP_PORT);
    server =
        new ServerBootstrap()
            .group(eventLoops)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addConnection(channel);
                  }
                });
    serverChannel =
        Transport.bindListener(
            server.clone().option(ChannelOption.AUTO_READ, false),
            bindHost,
            settings.get(ListenerSettings.KAFKA_PORT),
            ListenerSettings.KAFKA_PORT.key());
  }

  /**
   * Accepts connections, on the bootstrap port too. Blocks, so it must not run on an event loop.
   */
  public void start() {
    serverChannel.config().setAutoRead(true);
    if (bootstrapPort != 0) {
      bootstrapChannel =
          Transport.bindListener(
              server.clone().option(UnixChannelOption.SO_REUSEPORT, true),
              bindHost,
              bootstrapPort,
              ListenerSettings.BOOTSTRAP_PORT.key());
    }
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /** Applies {@code action} to each connection, later and on its event loop. */
  public void forEachConnection(Consumer<Connection> action) {
    loopStates.forEach(
        (eventLoop, state) ->
            eventLoop.execute(() -> List.copyOf(state.connections).forEach(action)));
  }

  @Override
  public void close() {
    Stream.of(serverChannel, bootstrapChannel)
        .filter(Objects::nonNull)
        .forEach(channel -> channel.close().syncUninterruptibly());
    loopStates.forEach(
        (eventLoop, state) ->
            eventLoop
                .submit(
                    () -> {
                      state.timeoutCheck.cancel(false);
                      List.copyOf(state.connections)
                          .forEach(
                              connection -> {
                                var _ = connection.getChannel().close();
                              });
                      state.readBuffers.release();
                    })
                .syncUninterruptibly());
    loopStates.clear();
  }

  private void addConnection(Channel channel) {
    LoopState state = loopStates.computeIfAbsent(channel.eventLoop(), LoopState::new);
    var connection = new Connection(channel, endpoints, resources, state.readBuffers);
    state.connections.add(connection);
    channel.pipeline().addLast(connection);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              state.connections.remove(connection);
              connectionCount.decrementAndGet();
            });
    if (connectionCount.incrementAndGet() > maxConnectionCount) {
      connection.close(
          ListenerSettings.MAX_CONNECTIONS.key() + "=" + maxConnectionCount + " is reached");
    }
  }
}
