package io.tidelog.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tidelog.common.codec.CodecException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches the requests of one connection. Confined to its event loop. Stops reading while too
 * many request bytes are unanswered or too many response bytes are unsent.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing is idempotent, and callbacks do not throw.
final class ServerConnection extends SimpleChannelInboundHandler<ByteBuf> implements RpcConnection {
  /** A method and its handler. */
  record Endpoint<Q, R>(
      RpcMethod<Q, R> method, BiFunction<Q, RpcConnection, CompletableFuture<R>> handler) {}

  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final AtomicLong LAST_WARNING_SECOND = new AtomicLong();
  private static final int MIN_COUNTED_BODY_BYTES = 64 << 10;

  private final Channel channel;
  private final FrameWriter writer;
  private final Map<Integer, Endpoint<?, ?>> endpointsById;

  /** See {@link RpcServer#getUnsentBodyBytes}. */
  private final AtomicLong unsentBodyBytes;

  private long unansweredBytes;
  private boolean upgrading;

  ServerConnection(
      Channel channel, Map<Integer, Endpoint<?, ?>> endpointsById, AtomicLong unsentBodyBytes) {
    this.unsentBodyBytes = unsentBodyBytes;
    this.channel = channel;
    writer = new FrameWriter(channel);
    this.endpointsById = endpointsById;
  }

  @Override
  public void addCloseListener(Runnable listener) {
    channel.closeFuture().addListener(_ -> listener.run());
  }

  @Override
  public String getRemoteHost() {
    return Transport.getRemoteHost(channel);
  }

  @Override
  public void close() {
    channel.close();
  }

  /**
   * Passes the channel to {@code receiver} in a later task, which follows the response to the
   * current request. The client sends nothing until it has that response.
   */
  void upgradeChannel(Consumer<Channel> receiver) {
    upgrading = true;
    updateAutoRead();
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.isActive()) {
                RpcChannels.removeRpcHandlers(channel, this);
                receiver.accept(channel);
              }
            });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    int chargedBytes = frame.readableBytes() + RpcChannels.CALL_OVERHEAD_BYTES;
    var request = Frame.Received.parseFrame(frame);
    Endpoint<?, ?> endpoint = endpointsById.get(request.code());
    unansweredBytes += chargedBytes;
    updateAutoRead();
    if (endpoint == null) {
      sendResponse(encodeError(request.callId(), RpcException.UNKNOWN_METHOD), chargedBytes);
    } else {
      dispatchRequest(endpoint, request, chargedBytes);
    }
  }

  private <Q, R> void dispatchRequest(
      Endpoint<Q, R> endpoint, Frame.Received request, int chargedBytes) {
    long callId = request.callId();
    CompletableFuture<R> result;
    try {
      result = endpoint.handler().apply(request.decodeBody(endpoint.method().requestCodec()), this);
    } catch (CodecException e) {
      result = CompletableFuture.failedFuture(e);
    } catch (RuntimeException e) {
      LOG.warn("The handler of method={} failed", endpoint.method().name(), e);
      result = CompletableFuture.failedFuture(e);
    }
    result
        .thenApply(
            response ->
                Frame.encodeMessage(
                    callId, Frame.STATUS_SUCCESS, endpoint.method().responseCodec(), response))
        .whenComplete(
            (response, error) ->
                sendResponse(
                    error == null
                        ? response
                        : encodeError(callId, String.valueOf(error.getCause())),
                    chargedBytes));
  }

  private static Frame encodeError(long callId, String message) {
    return Frame.encodeMessage(callId, Frame.STATUS_ERROR, Frame.ERROR_CODEC, message);
  }

  private void sendResponse(Frame response, int chargedBytes) {
    int bodyBytes = response.head().readableBytes();
    if (bodyBytes < MIN_COUNTED_BODY_BYTES) {
      writeResponse(response, chargedBytes);
      return;
    }
    unsentBodyBytes.addAndGet(bodyBytes);
    writeResponse(response, chargedBytes);
    // Writes complete in order, and fail once the channel closes.
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> unsentBodyBytes.addAndGet(-bodyBytes));
  }

  private void writeResponse(Frame response, int chargedBytes) {
    if (!channel.isOpen()) {
      response.releaseBuffers();
    } else if (channel.eventLoop().inEventLoop()) {
      unansweredBytes -= chargedBytes;
      writer.writeFrame(response);
      updateAutoRead();
    } else {
      channel.eventLoop().execute(() -> writeResponse(response, chargedBytes));
    }
  }

  /** Keeps peers without credentials from filling the log. */
  private static boolean tryAcquireWarning() {
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    return LAST_WARNING_SECOND.getAndSet(second) != second;
  }

  private void updateAutoRead() {
    channel
        .config()
        .setAutoRead(
            !upgrading
                && unansweredBytes < RpcChannels.MAX_SERVER_QUEUED_BYTES
                && channel.isWritable());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof IOException || !tryAcquireWarning()) {
      LOG.debug("The RPC connection from {} failed", channel.remoteAddress(), error);
    } else {
      LOG.warn("Closing the RPC connection from {}: {}", channel.remoteAddress(), error.toString());
    }
    close();
  }
}
