package io.tidelog.cloud.object;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects the response to one ranged GET, and accepts only exactly the requested bytes. Confined
 * to the connection's event loop once it is in a pipeline.
 */
final class RangeResponse extends SimpleChannelInboundHandler<HttpObject> {
  /** Called once, before the result completes. */
  interface FinishListener {
    void onFinish(boolean connectionReusable);
  }

  private static final int MAX_ERROR_BYTES = 4096;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

  private final String key;
  private final long position;
  private final int sizeBytes;
  private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();
  private FinishListener finishListener = _ -> {};
  private @Nullable ByteBuf body;
  private int statusCode;
  private boolean keepAlive;
  private boolean finished;

  RangeResponse(String key, long position, int sizeBytes) {
    this.key = key;
    this.position = position;
    this.sizeBytes = sizeBytes;
  }

  String getKey() {
    return key;
  }

  String formatRange() {
    return position + "-" + (position + sizeBytes - 1);
  }

  CompletableFuture<ByteBuf> getResult() {
    return result;
  }

  void setFinishListener(FinishListener finishListener) {
    this.finishListener = finishListener;
  }

  /** Fails the request and closes its connection, unless it has finished. */
  void fail(Kind kind, String reason, @Nullable Throwable cause) {
    finishWithFailure(kind, reason, cause, false);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      exceptionCaught(context, message.decoderResult().cause());
      return;
    }
    if (message instanceof HttpResponse response) {
      readHead(context, response);
    }
    if (message instanceof HttpContent content && body != null) {
      body.writeBytes(
          content.content(), Math.min(content.content().readableBytes(), body.writableBytes()));
      if (content instanceof LastHttpContent) {
        finishBody(body);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(Kind.UNAVAILABLE, "the connection closed, or was idle for object.timeout.ms", null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(Kind.UNAVAILABLE, cause.toString(), cause);
  }

  private void readHead(ChannelHandlerContext context, HttpResponse response) {
    statusCode = response.status().code();
    keepAlive = HttpUtil.isKeepAlive(response);
    String contentRange = response.headers().get("Content-Range", "");
    boolean hasRange = contentRange.startsWith("bytes " + formatRange() + "/");
    if (statusCode >= HttpResponseStatus.MULTIPLE_CHOICES.code()) {
      body = Unpooled.buffer(MAX_ERROR_BYTES);
    } else if (hasRange && HttpUtil.getContentLength(response, -1L) == sizeBytes) {
      body = context.alloc().directBuffer(sizeBytes, sizeBytes);
    } else {
      boolean isClamped = !hasRange && contentRange.startsWith("bytes " + position + "-");
      fail(
          isClamped ? Kind.INVALID_RANGE : Kind.UNAVAILABLE,
          "status " + statusCode + " with Content-Range '" + contentRange + "'",
          null);
    }
  }

  private void finishBody(ByteBuf content) {
    if (statusCode >= HttpResponseStatus.MULTIPLE_CHOICES.code()) {
      Matcher matcher = ERROR_CODE.matcher(content.toString(StandardCharsets.UTF_8));
      String errorCode = matcher.find() ? matcher.group(1) : "";
      finishWithFailure(
          classifyError(errorCode), "status " + statusCode + " " + errorCode, null, keepAlive);
    } else if (content.isWritable()) {
      fail(Kind.UNAVAILABLE, "the body has only " + content.readableBytes() + " bytes", null);
    } else {
      body = null;
      finished = true;
      finishListener.onFinish(keepAlive);
      if (!result.complete(content)) {
        content.release();
      }
    }
  }

  private Kind classifyError(String errorCode) {
    if (errorCode.equals("NoSuchKey")) {
      return Kind.NOT_FOUND;
    }
    if (statusCode == HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE.code()) {
      return Kind.INVALID_RANGE;
    }
    return errorCode.startsWith("SlowDown")
            || statusCode == HttpResponseStatus.TOO_MANY_REQUESTS.code()
        ? Kind.THROTTLED
        : Kind.UNAVAILABLE;
  }

  private void finishWithFailure(
      Kind kind, String reason, @Nullable Throwable cause, boolean connectionReusable) {
    if (finished) {
      return;
    }
    finished = true;
    ReferenceCountUtil.release(body);
    body = null;
    finishListener.onFinish(connectionReusable);
    result.completeExceptionally(
        new ObjectStoreException(
            kind, "GET key=" + key + ", range=" + formatRange() + " failed: " + reason, cause));
  }
}
