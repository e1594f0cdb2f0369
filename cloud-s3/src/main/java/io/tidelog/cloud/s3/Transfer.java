package io.tidelog.cloud.s3;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request with object content, and its response. This class classifies the failures. Confined
 * to the connection's event loop once it is in a pipeline.
 */
abstract class Transfer<T> extends SimpleChannelInboundHandler<HttpObject> {
  /** Called once, before the result completes. */
  interface FinishListener {
    void onFinish(boolean connectionReusable);
  }

  private static final int MAX_ERROR_LENGTH = 4096;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

  private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]{1,1000})");

  final ServerTraits server;
  final HttpMethod method;
  final String key;
  final long sizeBytes;
  final CompletableFuture<T> result = new CompletableFuture<>();
  private FinishListener finishListener = _ -> {};
  private String errorText = "";
  private int statusCode;
  private @Nullable Long serverTimeMs;
  private boolean keepAlive;
  private boolean finished;

  Transfer(ServerTraits server, HttpMethod method, String key, long sizeBytes) {
    this.server = server;
    this.method = method;
    this.key = key;
    this.sizeBytes = sizeBytes;
  }

  /** Returns the headers that the signature covers. Runs first, on a thread that may block. */
  Map<String, String> computeSignedHeaders() throws IOException {
    return Map.of();
  }

  /** Returns whether the body is sent in aws-chunked encoding with a trailing CRC32C. */
  boolean hasTrailer() {
    return false;
  }

  /** Completes the signed {@code request}, and sends it with its body. */
  abstract void sendRequest(Channel channel, HttpRequest request);

  abstract boolean isRequestSent();

  /**
   * Returns the kinds of failure with which the server can describe the object in response to this
   * request.
   */
  abstract Set<Kind> getTestedStates();

  /**
   * Receives the parts of a 2xx response, and ends with {@link #completeTransfer} or {@link
   * #failTransfer}.
   */
  abstract void readSuccess(ChannelHandlerContext context, HttpObject message);

  /** Releases the resources of a transfer that has finished. */
  abstract void releaseResources();

  final void setFinishListener(FinishListener finishListener) {
    this.finishListener = finishListener;
  }

  final boolean isFinished() {
    return finished;
  }

  final void completeTransfer(@Nullable T value) {
    finishTransfer(true);
    if (!result.complete(value)) {
      ReferenceCountUtil.release(value);
    }
  }

  /** Fails the request and closes its connection, unless it has finished. */
  final void failTransfer(Kind kind, String reason) {
    finishWithFailure(kind, reason, null, false);
  }

  final void failTransfer(Throwable cause) {
    finishWithFailure(Kind.UNAVAILABLE, cause.toString(), cause, false);
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      failTransfer(message.decoderResult().cause());
      return;
    }
    if (message instanceof HttpResponse response) {
      statusCode = response.status().code();
      keepAlive = HttpUtil.isKeepAlive(response);
      serverTimeMs =
          statusCode == HttpResponseStatus.FORBIDDEN.code()
              ? response.headers().getTimeMillis("Date")
              : null;
    }
    if (HttpStatusClass.SUCCESS.contains(statusCode)) {
      readSuccess(context, message);
    } else if (message instanceof HttpContent content) {
      readError(content);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    failTransfer(Kind.UNAVAILABLE, "the connection closed, or was idle for object.timeout.ms");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failTransfer(cause);
  }

  private void readError(HttpContent content) {
    if (errorText.length() < MAX_ERROR_LENGTH) {
      errorText += content.content().toString(StandardCharsets.UTF_8);
    }
    if (content instanceof LastHttpContent) {
      Matcher matcher = ERROR_CODE.matcher(errorText);
      String errorCode = matcher.find() ? matcher.group(1) : "";
      if (hasTrailer()
          && (HttpStatusClass.CLIENT_ERROR.contains(statusCode)
              || statusCode == HttpResponseStatus.NOT_IMPLEMENTED.code())) {
        server.recordRefusedTrailer();
      }
      Matcher message = ERROR_MESSAGE.matcher(errorText);
      if (errorCode.equals(S3Errors.CLOCK_SKEW_CODE) && serverTimeMs != null) {
        server.recordServerTime(serverTimeMs);
      }
      finishWithFailure(
          S3Errors.classifyError(statusCode, errorCode, getTestedStates()),
          "status "
              + statusCode
              + " "
              + errorCode
              + (message.find() ? ": " + message.group(1).replaceAll("\\p{Cntrl}", " ") : ""),
          null,
          statusCode >= HttpResponseStatus.OK.code());
    }
  }

  private void finishWithFailure(
      Kind kind, String reason, @Nullable Throwable cause, boolean responseComplete) {
    if (!finished) {
      finishTransfer(responseComplete);
      result.completeExceptionally(
          new ObjectStoreException(
              kind,
              method + " key=" + key + ", sizeBytes=" + sizeBytes + " failed: " + reason,
              cause));
    }
  }

  private void finishTransfer(boolean responseComplete) {
    finished = true;
    releaseResources();
    finishListener.onFinish(responseComplete && keepAlive && isRequestSent());
  }
}
