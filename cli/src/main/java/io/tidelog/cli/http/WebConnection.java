package io.tidelog.cli.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidelog.rpc.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the requests of one connection, one at a time. Confined to its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // The timer closes the connection in every case.
final class WebConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final int REQUEST_TIMEOUT_SECONDS = 10;
  private static final int RESPONSE_TIMEOUT_SECONDS = 60;

  /** Exceeds the default scrape interval of Prometheus. */
  private static final int IDLE_TIMEOUT_SECONDS = 90;

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  private final Function<WebRequest, CompletableFuture<WebResponse>> dispatcher;
  private @Nullable Future<?> timer;
  private boolean isResponsePending;

  /** A pipelined request is not answered; closing the connection makes the client repeat it. */
  private boolean hasPipelinedRequest;

  WebConnection(Function<WebRequest, CompletableFuture<WebResponse>> dispatcher) {
    this.dispatcher = dispatcher;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    restartTimer(context, REQUEST_TIMEOUT_SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    cancelTimer();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
    if (isResponsePending) {
      hasPipelinedRequest = true;
      return;
    }
    isResponsePending = true;
    restartTimer(context, RESPONSE_TIMEOUT_SECONDS);
    try {
      dispatcher
          .apply(parseRequest(message, Transport.getRemoteHost(context.channel())))
          .thenAccept(response -> sendResponse(context, response));
    } catch (IllegalArgumentException e) {
      sendResponse(context, WebResponse.ofText(400, "The request is malformed or too large."));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    context.close();
  }

  private static WebRequest parseRequest(FullHttpRequest message, String remoteHost) {
    if (message.decoderResult().isFailure()) {
      throw new IllegalArgumentException(message.decoderResult().cause());
    }
    var uri = new QueryStringDecoder(message.uri());
    return new WebRequest(
        message.method().name(),
        uri.path(),
        uri.parameters(),
        message.headers(),
        ByteBufUtil.getBytes(message.content()),
        remoteHost);
  }

  private void sendResponse(ChannelHandlerContext context, WebResponse response) {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    message
        .headers()
        .set("Content-Type", response.contentType())
        .set("Content-Length", response.body().length)
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    if (response.isCompressed()) {
      message.headers().set("Content-Encoding", "gzip");
    }
    if (response.status() == 401) {
      message.headers().set("WWW-Authenticate", "Bearer");
    }
    context
        .writeAndFlush(message)
        .addListener(
            write -> {
              if (!write.isSuccess() || hasPipelinedRequest) {
                context.close();
              } else if (context.channel().isActive()) {
                isResponsePending = false;
                restartTimer(context, IDLE_TIMEOUT_SECONDS);
              }
            });
  }

  private void restartTimer(ChannelHandlerContext context, int timeoutSeconds) {
    cancelTimer();
    timer = context.executor().schedule(() -> context.close(), timeoutSeconds, TimeUnit.SECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
