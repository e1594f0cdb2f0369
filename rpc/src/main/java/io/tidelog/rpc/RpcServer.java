package io.tidelog.rpc;

import static io.tidelog.common.Invariants.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.tidelog.common.Address;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Serves {@link RpcMethod}s. Thread-safe. A handler runs on its connection's event loop, in the
 * order of the requests, and must not block; its future may complete on any thread.
 */
public final class RpcServer implements AutoCloseable {
  /** Served by every node: returns the highest {@link FeatureLevel} of its release. */
  public static final RpcMethod<Void, Integer> GET_SUPPORTED_FEATURE_LEVEL =
      new RpcMethod<>("node.getSupportedFeatureLevel.v1", Void.class, Integer.class);

  /** Above the connections that a fleet opens at once to a restarted node. */
  static final int MAX_UNAUTHENTICATED_CONNECTION_COUNT = 1024;

  private static final int MAX_AUTHENTICATED_CONNECTION_COUNT = 16_384;

  private final ConnectionLimiter unauthenticatedConnections =
      new ConnectionLimiter(MAX_UNAUTHENTICATED_CONNECTION_COUNT);
  private final ConnectionLimiter authenticatedConnections =
      new ConnectionLimiter(MAX_AUTHENTICATED_CONNECTION_COUNT);
  private final AtomicLong unsentBodyBytes = new AtomicLong();
  private final EventLoopGroup group;
  private final Settings settings;
  private final ChannelGroup channels;
  private final Map<Integer, ServerConnection.Endpoint<?, ?>> endpointsById =
      new ConcurrentHashMap<>();

  /** {@code group} comes from {@link Transport#createGroup}, and may be one loop of a group. */
  public RpcServer(EventLoopGroup group, Settings settings) {
    this.group = group;
    this.settings = settings;
    channels = new DefaultChannelGroup(group.iterator().next(), true);
    addHandler(
        GET_SUPPORTED_FEATURE_LEVEL,
        _ -> CompletableFuture.completedFuture(FeatureLevel.getSupportedLevel()));
  }

  public <Q, R> void addHandler(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    addHandler(method, (request, _) -> handler.apply(request));
  }

  public <Q, R> void addHandler(
      RpcMethod<Q, R> method, BiFunction<Q, RpcConnection, CompletableFuture<R>> handler) {
    var endpoint = new ServerConnection.Endpoint<>(method, handler);
    checkState(
        endpointsById.putIfAbsent(method.getId(), endpoint) == null,
        "The id of method=%s already has a handler",
        method.name());
  }

  /**
   * Serves {@link RpcClient#openUpgradedChannel}. {@code handler} takes over the authenticated
   * channel, which has only TLS in its pipeline and is not being read.
   */
  public <Q> void addUpgradeHandler(RpcMethod<Q, Void> method, BiConsumer<Q, Channel> handler) {
    addHandler(
        method,
        (request, connection) -> {
          ((ServerConnection) connection)
              .upgradeChannel(
                  channel -> {
                    authenticatedConnections.removeChannel(channel);
                    handler.accept(request, channel);
                  });
          return CompletableFuture.completedFuture(null);
        });
  }

  /**
   * Returns the size of the large responses that are encoded and not yet sent, on all connections
   * and without their ByteBuf components.
   */
  public long getUnsentBodyBytes() {
    return unsentBodyBytes.get();
  }

  /** Listens on bind.host and rpc.port, or throws ConfigurationException. */
  public void startListening() {
    startListening(settings.getValue(NodeSettings.RPC_PORT));
  }

  /** Listens on bind.host and {@code port}, where 0 selects a free one, and returns the address. */
  @CanIgnoreReturnValue
  public Address startListening(int port) {
    RpcSecurity.verifyListenerIsProtected(settings);
    ReloadingTlsContext tlsContext = RpcSecurity.createServerContext(settings);
    List<String> secrets = RpcSecurity.listSecrets(settings);
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tlsContext != null) {
              channel.pipeline().addLast(tlsContext.getContext().newHandler(channel.alloc()));
            }
            RpcChannels.configureChannel(
                channel,
                new Handshake(Handshake.Role.SERVER, secrets),
                RpcChannels.MAX_SERVER_QUEUED_BYTES);
            channel
                .pipeline()
                .addLast(
                    new AuthenticationListener(),
                    new ServerConnection(channel, endpointsById, unsentBodyBytes));
            channels.add(channel);
            unauthenticatedConnections.addChannel(channel);
          }
        };
    String host = settings.getValue(NodeSettings.BIND_HOST);
    Channel listener =
        Transport.bindListener(
            new ServerBootstrap().group(group).childHandler(initializer),
            host,
            port,
            NodeSettings.RPC_PORT.key());
    channels.add(listener);
    return new Address(host, ((InetSocketAddress) listener.localAddress()).getPort());
  }

  /** Closes the listener and all connections. Must not be called from one of the group's loops. */
  @Override
  public void close() {
    if (!channels.isEmpty()) {
      channels.close().awaitUninterruptibly();
    }
  }

  private final class AuthenticationListener extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof Handshake.Completion) {
        unauthenticatedConnections.removeChannel(context.channel());
        authenticatedConnections.addChannel(context.channel());
        context.pipeline().remove(this);
      }
    }
  }
}
