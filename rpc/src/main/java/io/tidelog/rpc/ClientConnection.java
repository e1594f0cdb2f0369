package io.tidelog.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tidelog.rpc.RpcException.Kind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The calls of one connection. Confined to the client's event loop, and never reopened. */
final class ClientConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private enum Phase {
    CONNECTING,
    AUTHENTICATED,
    CLOSED
  }

  private static final int MAX_PENDING_CALL_COUNT = 65_536;

  private final EventLoop eventLoop;
  private final Runnable closeListener;
  private final Map<Long, PendingCall<?>> callsById = new LinkedHashMap<>();
  private @Nullable Channel channel;
  private @Nullable FrameWriter writer;
  private Phase phase = Phase.CONNECTING;

  /** The size of the requests that wait for the handshake. */
  private long unsentBytes;

  ClientConnection(EventLoop eventLoop, Runnable closeListener) {
    this.eventLoop = eventLoop;
    this.closeListener = closeListener;
  }

  void connectSocket(Bootstrap bootstrap, InetSocketAddress address) {
    if (address.isUnresolved()) {
      closeWithError(Kind.UNREACHABLE, "unknown host");
    } else if (phase == Phase.CONNECTING) {
      ChannelFuture attempt = bootstrap.connect(address);
      channel = attempt.channel();
      attempt.addListener(
          result -> {
            if (!result.isSuccess()) {
              closeWithError(Kind.UNREACHABLE, String.valueOf(result.cause().getMessage()));
            }
          });
    }
  }

  void startCall(PendingCall<?> call, long timeoutMs) {
    boolean authenticated = phase == Phase.AUTHENTICATED;
    boolean queueFull =
        authenticated
            ? !requireNonNull(channel).isWritable()
            : unsentBytes > RpcChannels.MAX_CLIENT_QUEUED_BYTES;
    if (queueFull || callsById.size() >= MAX_PENDING_CALL_COUNT) {
      call.failCall(Kind.LIMIT_EXCEEDED, "the queue is full with callCount=" + callsById.size());
      return;
    }
    callsById.put(call.getCallId(), call);
    if (timeoutMs != RpcClient.NO_TIMEOUT) {
      call.setTimer(
          eventLoop.schedule(() -> expireCall(call, timeoutMs), timeoutMs, TimeUnit.MILLISECONDS));
    }
    if (authenticated) {
      requireNonNull(writer).writeFrame(call.takeFrame());
    } else {
      unsentBytes += call.getUnsentBytes();
    }
  }

  boolean isAuthenticated() {
    return phase == Phase.AUTHENTICATED;
  }

  void close() {
    closeWithError(getDisconnectionKind(), "the connection was closed");
  }

  /** Ends this connection, which has no pending call, without closing its channel. */
  Channel detachChannel() {
    phase = Phase.CLOSED;
    RpcChannels.removeRpcHandlers(requireNonNull(channel), this);
    return channel;
  }

  private void expireCall(PendingCall<?> call, long timeoutMs) {
    callsById.remove(call.getCallId());
    unsentBytes -= call.getUnsentBytes();
    call.failCall(Kind.TIMEOUT, "no response within timeoutMs=" + timeoutMs);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Handshake.Completion && phase == Phase.CONNECTING) {
      phase = Phase.AUTHENTICATED;
      writer = new FrameWriter(context.channel());
      callsById.values().stream().map(PendingCall::takeFrame).toList().forEach(writer::writeFrame);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    var response = Frame.Received.parseFrame(frame);
    PendingCall<?> call = callsById.remove(response.callId());
    if (call != null) {
      call.completeCall(response);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    boolean networkError = error instanceof IOException && !(error instanceof SSLException);
    closeWithError(
        phase == Phase.CONNECTING && !networkError ? Kind.HANDSHAKE_FAILED : getDisconnectionKind(),
        String.valueOf(error.getMessage()));
  }

  private Kind getDisconnectionKind() {
    return phase == Phase.CONNECTING ? Kind.UNREACHABLE : Kind.DISCONNECTED;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when the socket closes.
  void closeWithError(Kind kind, String reason) {
    if (phase == Phase.CLOSED) {
      return;
    }
    phase = Phase.CLOSED;
    closeListener.run();
    if (channel != null && channel.isRegistered()) {
      channel.close();
    }
    List<PendingCall<?>> calls = List.copyOf(callsById.values());
    callsById.clear();
    calls.forEach(call -> call.failCall(kind, reason));
  }
}
