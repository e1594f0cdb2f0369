package io.tidelog.rpc;

import static io.tidelog.common.Invariants.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.tidelog.common.Address;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Serves {@link RpcMethod}s. Thread-safe. A handler runs on its connection's event loop, in the
 * order of the requests, and must not block; its future may complete on any thread.
 */
public final class RpcServer implements AutoCloseable {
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

  /** Listens on bind.host and rpc.port, or throws ConfigurationException. */
  public void startListening() {
    startListening(settings.getValue(NodeSettings.RPC_PORT));
  }

  /** Listens on bind.host and {@code port}, where 0 selects a free one, and returns the address. */
  @CanIgnoreReturnValue
  public Address startListening(int port) {
    RpcSecurity.verifyListenerIsProtected(settings);
    SslContext tlsContext = RpcSecurity.createServerContext(settings);
    String secret = settings.getValue(RpcSettings.CLUSTER_SECRET);
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tlsContext != null) {
              channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
            }
            RpcChannels.configureChannel(channel, new Handshake(Handshake.Role.SERVER, secret));
            channel.pipeline().addLast(new ServerConnection(channel, endpointsById));
            channels.add(channel);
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
}
