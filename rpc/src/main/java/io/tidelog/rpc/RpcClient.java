package io.tidelog.rpc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Calls {@link RpcMethod}s over one connection per address, which the first call opens and the next
 * call reopens. Thread-safe; a call from the client's event loop is written at once. Futures
 * complete on that loop, possibly before {@code call} returns, and fail with {@link RpcException}.
 * Nothing is retried. Use a second client for traffic that must not queue behind large messages.
 */
public final class RpcClient implements AutoCloseable {
  /** The timeout of a call that fails only with its connection. It needs no timer. */
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final int CONNECT_TIMEOUT_MS = 2000;
  private static final long MAX_SUBMITTED_BYTES = 2L * Frame.MAX_SIZE_BYTES;

  /** Keeps blocking name lookups off the event loop. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("rpc-resolver").daemon().factory());

  private final EventLoop eventLoop;
  private final Settings settings;
  private final List<String> secrets;
  private final @Nullable ReloadingTlsContext tlsContext;
  private final AtomicLong nextCallId = new AtomicLong();
  private final Map<Address, ClientConnection> connections = new HashMap<>();

  /** The size of the calls from other threads that the event loop has not started yet. */
  private final AtomicLong submittedBytes = new AtomicLong();

  private volatile boolean closed;

  /** {@code eventLoop} belongs to a group from {@link Transport#createGroup}. */
  public RpcClient(EventLoop eventLoop, Settings settings) {
    this.eventLoop = eventLoop;
    this.settings = settings;
    secrets = RpcSecurity.listSecrets(settings);
    tlsContext = TlsContexts.loadClientContext(settings, RpcSettings.TLS_TRUST_FILE);
  }

  /** Sends {@code request}, which is encoded before this method returns. */
  public <Q, R> CompletableFuture<R> callMethod(
      Address address, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    long callId = nextCallId.getAndIncrement();
    Frame frame;
    try {
      frame = Frame.encodeMessage(callId, method.getId(), method.requestCodec(), request);
    } catch (RpcException e) {
      return CompletableFuture.failedFuture(e);
    }
    var call = new PendingCall<>(callId, address, method, frame);
    if (eventLoop.inEventLoop()) {
      startCall(address, call, timeoutMs);
    } else {
      submitCall(address, call, timeoutMs);
    }
    return call.getResult();
  }

  /**
   * Opens a new connection, calls a method that {@link RpcServer#addUpgradeHandler} serves, and
   * completes with the authenticated channel, which has only TLS in its pipeline. The caller closes
   * it, and must be the first to send. Runs on the client's event loop.
   */
  public <Q> CompletableFuture<Channel> openUpgradedChannel(
      Address address, RpcMethod<Q, Void> method, Q request, long timeoutMs) {
    var call =
        new PendingCall<>(
            0,
            address,
            method,
            Frame.encodeMessage(0, method.getId(), method.requestCodec(), request));
    ClientConnection connection = openConnection(address, () -> {});
    connection.startCall(call, timeoutMs);
    return call.getResult()
        .thenApply(_ -> connection.detachChannel())
        .whenComplete((_, _) -> connection.close());
  }

  /** Returns whether a connection to {@code address} is open. Runs on the client's event loop. */
  public boolean isConnected(Address address) {
    ClientConnection connection = connections.get(address);
    return connection != null && connection.isAuthenticated();
  }

  /** Closes the connection to {@code address}, which fails its calls. The next call reconnects. */
  public void closeConnection(Address address) {
    tryExecute(
        () -> Optional.ofNullable(connections.get(address)).ifPresent(ClientConnection::close));
  }

  /** Closes all connections asynchronously. The event loop keeps running. */
  @Override
  public void close() {
    closed = true;
    tryExecute(() -> List.copyOf(connections.values()).forEach(ClientConnection::close));
  }

  @CanIgnoreReturnValue
  private boolean tryExecute(Runnable task) {
    try {
      eventLoop.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  private void submitCall(Address address, PendingCall<?> call, long timeoutMs) {
    if (submittedBytes.get() > MAX_SUBMITTED_BYTES) {
      call.failCall(RpcException.Kind.LIMIT_EXCEEDED, "the event loop's queue is full");
      return;
    }
    long chargedBytes = call.getUnsentBytes() + RpcChannels.CALL_OVERHEAD_BYTES;
    submittedBytes.addAndGet(chargedBytes);
    if (!tryExecute(
        () -> {
          submittedBytes.addAndGet(-chargedBytes);
          startCall(address, call, timeoutMs);
        })) {
      submittedBytes.addAndGet(-chargedBytes);
      call.failCall(RpcException.Kind.UNREACHABLE, "the event loop has stopped");
    }
  }

  private void startCall(Address address, PendingCall<?> call, long timeoutMs) {
    if (closed) {
      call.failCall(RpcException.Kind.UNREACHABLE, "the client is closed");
      return;
    }
    connections
        .computeIfAbsent(address, _ -> openConnection(address, () -> connections.remove(address)))
        .startCall(call, timeoutMs);
  }

  private ClientConnection openConnection(Address address, Runnable closeListener) {
    var connection = new ClientConnection(eventLoop, closeListener);
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tlsContext != null) {
              channel
                  .pipeline()
                  .addLast(
                      tlsContext
                          .getContext()
                          .newHandler(channel.alloc(), address.host(), address.port()));
            }
            RpcChannels.configureChannel(
                channel,
                new Handshake(Handshake.Role.CLIENT, secrets),
                RpcChannels.MAX_CLIENT_QUEUED_BYTES);
            channel.pipeline().addLast(connection);
          }
        };
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(initializer);
    RESOLVER.execute(
        () -> {
          var socketAddress = new InetSocketAddress(address.host(), address.port());
          try {
            RpcSecurity.verifyConnectionIsProtected(settings, socketAddress);
            tryExecute(() -> connection.connectSocket(bootstrap, socketAddress));
          } catch (ConfigurationException e) {
            tryExecute(
                () ->
                    connection.closeWithError(
                        RpcException.Kind.HANDSHAKE_FAILED, String.valueOf(e.getMessage())));
          }
        });
    return connection;
  }
}
