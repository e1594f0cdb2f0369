package io.tidelog.broker.network;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.Transport;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Accepts client connections and keeps track of them. Thread-safe. */
public final class SocketServer implements AutoCloseable {
  private static final IntegerUnixChannelOption SO_BINDTOIFINDEX =
      new IntegerUnixChannelOption("SO_BINDTOIFINDEX", /* level= */ 1, /* optname= */ 62);
  private static final int LOOPBACK_INTERFACE_INDEX = 1;

  private static final AttributeKey<ClientState> CLIENT =
      AttributeKey.valueOf(SocketServer.class, "client");
  private static final AttributeKey<String> LISTENER_NAME = AttributeKey.valueOf("listenerName");

  /**
   * For a channel's reads through its pipeline, whose handlers keep the buffers that they receive.
   */
  private static final RecvByteBufAllocator PIPELINE_READ_BUFFERS =
      new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 256 << 10);

  /** The accepted connections that wait for their loop, and that no other limit counts yet. */
  private static final int MAX_UNADMITTED_COUNT = 512;

  private static final long CLIENT_CLOSE_TIMEOUT_MS = 1000;

  /** Covers a move of the partitions whose batches a home holds at its exit. */
  private static final long FORWARDING_TIMEOUT_MS = 5000;

  /** A busy loop would accept only a few connections in each pass over its sockets. */
  private final EventLoopGroup acceptor = Transport.createGroup("kafka-acceptor", 1);

  private final NetworkLoops loops;
  private final List<NetworkLoop> servingLoops;

  private final ChannelGroup clientChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final ChannelGroup tunnelChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final NodeEpoch epoch =
      new NodeEpoch(reason -> forEachConnection(connection -> connection.closeChannel(reason)));
  private final ByteBufAllocator allocator;
  private final Map<ApiKeys, ApiEndpoint> endpoints;
  private final ConnectionAdmission admission;
  private final ListenerResources resources;

  private final String bindHost;
  private final int bootstrapPort;
  private final ServerBootstrap server;
  private final List<Channel> serverChannels;
  private volatile @Nullable Channel bootstrapChannel;

  /** Binds the port. Connections wait in the kernel's queue until {@link #startAccepting}. */
  public SocketServer(
      Settings settings,
      NetworkLoops loops,
      Map<ApiKeys, ApiEndpoint> endpoints,
      ConnectionAdmission admission,
      PrometheusRegistry metrics) {
    this.admission = admission;
    this.loops = loops;
    servingLoops = new CopyOnWriteArrayList<>(loops.getLoops());
    this.endpoints = endpoints;
    resources = ListenerResources.createFromSettings(settings, metrics);

    bindHost = settings.getValue(NodeSettings.BIND_HOST);
    bootstrapPort = settings.getValue(ListenerSettings.BOOTSTRAP_PORT);
    allocator = createAllocator(loops.getLoops().size());
    server =
        new ServerBootstrap()
            .group(acceptor, loops)
            .handler(new AcceptLimiter())
            .childOption(ChannelOption.ALLOCATOR, allocator)
            .childAttr(LISTENER_NAME, ClusterNodes.DEFAULT_LISTENER)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptChannel(channel);
                  }
                });
    serverChannels =
        ListenerDefinition.listListeners(settings).stream()
            .map(
                listener ->
                    Transport.bindListener(
                        server
                            .clone()
                            .option(ChannelOption.AUTO_READ, false)
                            .childAttr(LISTENER_NAME, listener.name()),
                        listener.bindHost(),
                        listener.port(),
                        (listener.name().equals(ClusterNodes.DEFAULT_LISTENER)
                                ? ListenerSettings.KAFKA_PORT
                                : ListenerAddressSettings.LISTENERS)
                            .key()))
            .toList();
  }

  /**
   * Accepts connections, on the bootstrap port too. Blocks, so it must not run on an event loop.
   */
  public void startAccepting() {
    serverChannels.forEach(channel -> channel.config().setAutoRead(true));
    if (bootstrapPort != 0) {
      bootstrapChannel =
          Transport.bindListener(
              server.clone().option(UnixChannelOption.SO_REUSEPORT, true),
              bindHost,
              bootstrapPort,
              ListenerSettings.BOOTSTRAP_PORT.key());
    }
  }

  /**
   * Takes the shared bootstrap port from the brokers that do not call this, until {@code release}
   * completes. The kernel would also give connections to a frozen broker's listener, but it prefers
   * a listener that is bound to the interface. Blocks, like {@link #startAccepting}.
   */
  public void claimBootstrapPort(CompletableFuture<Void> release) {
    if (bootstrapChannel != null) {
      Channel channel =
          Transport.bindListener(
              server
                  .clone()
                  .option(UnixChannelOption.SO_REUSEPORT, true)
                  .option(SO_BINDTOIFINDEX, LOOPBACK_INTERFACE_INDEX),
              // Linux examines dual-stack listeners last, and stops at the first that matches.
              NetUtil.isValidIpV6Address(bindHost) ? null : SocketProtocolFamily.INET,
              bindHost,
              bootstrapPort,
              ListenerSettings.BOOTSTRAP_PORT.key());
      var _ =
          release.thenRun(
              () -> {
                var _ = channel.close();
              });
    }
  }

  public ListenerResources getResources() {
    return resources;
  }

  public NodeEpoch getEpoch() {
    return epoch;
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannels.getFirst().localAddress()).getPort();
  }

  /** Returns a live view of the accepted connections. */
  public Collection<Channel> getClientChannels() {
    return Collections.unmodifiableCollection(clientChannels);
  }

  /**
   * Closes the bootstrap port, and each connection once it is idle, so that no client is left
   * without the outcome of a request. The advertised port stays open.
   */
  public void disconnectClients() {
    Optional.ofNullable(bootstrapChannel)
        .ifPresent(
            channel -> {
              var _ = channel.close();
            });
    forEachConnection(connection -> connection.getClient().requestCloseWhenIdle());
  }

  /**
   * Closes the ports, and lets the forwarded batches of homed producers complete before this node
   * exits. Their clients would repeat them at another home with new sequences, or with acks=0 not
   * at all. Blocks, so it must not run on an event loop.
   */
  public void closeHomedProducers() {
    closeHomedProducers(CLIENT_CLOSE_TIMEOUT_MS, FORWARDING_TIMEOUT_MS);
  }

  void closeHomedProducers(long clientCloseTimeoutMs, long forwardingTimeoutMs) {
    closeListeners();
    List<ClientState> producers =
        listClients().stream().filter(ClientState::hasForwardedProduce).toList();
    forEachConnection(
        connection -> {
          if (connection.getClient().awaitsForwardedProduce()) {
            connection.closeAfterResponses();
          } else if (connection.getClient().hasForwardedProduce()) {
            connection.closeOutput();
          }
        });
    awaitAll(producers.stream().map(client -> client.closure), clientCloseTimeoutMs);
    forEachConnection(
        connection -> {
          if (connection.getClient().hasForwardedProduce()) {
            connection.closeWithoutLogging();
          }
        });
    awaitAll(producers.stream().map(client -> client.lastRequestEnd), forwardingTimeoutMs);
  }

  private static void awaitAll(Stream<CompletableFuture<Void>> futures, long timeoutMs) {
    CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, timeoutMs, TimeUnit.MILLISECONDS)
        .join();
  }

  private void closeListeners() {
    Stream.concat(serverChannels.stream(), Stream.ofNullable(bootstrapChannel))
        .filter(Channel::isOpen)
        .forEach(channel -> channel.close().syncUninterruptibly());
  }

  /** Gives each client its notice before it returns, so that no later response precedes that. */
  public void requestMetadataRefresh() {
    listClients().forEach(ClientState::requestMetadataRefresh);
    forEachConnection(Connection::wakeUp);
  }

  /** Returns the clients that are connected to this broker itself. */
  public List<ClientState> listClients() {
    return clientChannels.stream()
        .map(channel -> channel.attr(CLIENT).get())
        .filter(Objects::nonNull)
        .toList();
  }

  /** Applies {@code action} to each connection, later and on its event loop. */
  public void forEachConnection(Consumer<Connection> action) {
    servingLoops.forEach(loop -> loop.forEachConnection(action));
  }

  /** Adds a loop to which connections may move, and that accepts none itself. */
  public void addLoop(NetworkLoop loop) {
    servingLoops.add(loop);
  }

  @Override
  public void close() {
    closeListeners();
    Transport.closeGroup(acceptor);
    loops.awaitRegistrations();
    clientChannels.close().awaitUninterruptibly();
    tunnelChannels.close().awaitUninterruptibly();
  }

  /**
   * Serves the Kafka requests that another broker forwards on {@code channel}, as if {@code origin}
   * had connected to this broker. Runs on the channel's event loop, which it then leaves.
   *
   * @param hasEnded runs before each request, and closes the tunnel by returning true
   */
  public void acceptTunnel(
      Channel channel,
      RequestOrigin origin,
      Map<ApiKeys, ApiEndpoint> tunnelEndpoints,
      BooleanSupplier hasEnded) {
    var client = new ClientState(origin, hasEnded);
    client.bindToEpoch(epoch);
    channel.closeFuture().addListener(_ -> client.closure.complete(null));
    tunnelChannels.add(channel);
    channel.config().setAllocator(allocator).setRecvByteBufAllocator(PIPELINE_READ_BUFFERS);
    channel
        .deregister()
        .addListener(
            _ ->
                loops
                    .register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess()) {
                            addConnection(channel, client, tunnelEndpoints);
                            admission.admitTunnel(channel, client);
                          }
                        }));
  }

  private void acceptChannel(Channel channel) {
    clientChannels.add(channel);

    var client =
        new ClientState(
            (InetSocketAddress) channel.remoteAddress(), channel.attr(LISTENER_NAME).get());
    client.bindToEpoch(epoch);
    channel.attr(CLIENT).set(client);
    channel.closeFuture().addListener(_ -> client.closure.complete(null));
    if (((InetSocketAddress) channel.localAddress()).getPort() == bootstrapPort) {
      client.markAsBootstrapConnection();
    }
    if (admission.requiresHandshake(client.getListenerName())) {
      channel.config().setRecvByteBufAllocator(PIPELINE_READ_BUFFERS);
    }
    admission.admitChannel(channel, client, () -> addConnection(channel, client, endpoints));
  }

  private void addConnection(Channel channel, ClientState client, Map<ApiKeys, ApiEndpoint> apis) {
    var connection =
        new Connection(channel, client, apis, resources, loops.getLoop(channel.eventLoop()));
    channel.pipeline().addLast(connection);
  }

  /**
   * Netty's default allocator zeroes new memory for each buffer that holds a large Fetch response.
   */
  public static ByteBufAllocator createAllocator(int loopCount) {
    return new PooledByteBufAllocator(
        /* preferDirect= */ true,
        /* nHeapArena= */ 0,
        /* nDirectArena= */ loopCount,
        /* pageSize= */ 8192,
        /* maxOrder= */ 11,
        PooledByteBufAllocator.defaultSmallCacheSize(),
        PooledByteBufAllocator.defaultNormalCacheSize(),
        /* useCacheForAllThreads= */ false);
  }

  /** Blocks the acceptor, so that further connections stay in the kernel's queue. */
  @ChannelHandler.Sharable
  private final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private int unadmittedCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object acceptedChannel) {
      context.fireChannelRead(acceptedChannel);
      if (++unadmittedCount == MAX_UNADMITTED_COUNT) {
        unadmittedCount = 0;
        loops.awaitRegistrations();
      }
    }
  }
}
