package io.tidelog.emulator.object;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ReadableByteChannel;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A blocking view of one HTTP connection, for the thread that serves it. Reading from it yields the
 * body of the current request. The socket is read only when the queue is empty, which bounds the
 * queue to one receive buffer.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ReadableByteChannel {
  private static final long IDLE_TIMEOUT_SECONDS = 30;
  private static final int MAX_DISCARDED_BYTES = 1 << 20;
  private static final Object END_OF_STREAM = new Object();

  private final Channel channel;
  private final BlockingQueue<Object> messages = new LinkedBlockingQueue<>();
  private @Nullable HttpContent content;
  private boolean bodyPending;
  private boolean continuePending;
  private boolean keepAlive;
  private boolean responseStarted;

  HttpConnection(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    messages.add(message);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    messages.add(END_OF_STREAM);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  HttpRequest readRequest() throws IOException {
    if (!(takeMessage() instanceof HttpRequest request)) {
      throw new ClosedChannelException();
    }
    // The decoder reports a malformed head as a complete request.
    ReferenceCountUtil.release(request);
    bodyPending = request.decoderResult().isSuccess();
    keepAlive = bodyPending && HttpUtil.isKeepAlive(request);
    continuePending = HttpUtil.is100ContinueExpected(request);
    responseStarted = false;
    return request;
  }

  @Override
  public int read(ByteBuffer output) throws IOException {
    if (continuePending) {
      continuePending = false;
      writeMessage(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    if (!bodyPending) {
      return -1;
    }
    if (content == null) {
      if (!(takeMessage() instanceof HttpContent nextContent)) {
        throw new ClosedChannelException();
      }
      content = nextContent;
    }
    if (content.decoderResult().isFailure()) {
      throw new ClosedChannelException();
    }
    ByteBuf bytes = content.content();
    int count = Math.min(bytes.readableBytes(), output.remaining());
    bytes.readBytes(output.slice(output.position(), count));
    output.position(output.position() + count);
    if (!bytes.isReadable()) {
      bodyPending = !(content instanceof LastHttpContent);
      content.release();
      content = null;
    }
    return count;
  }

  /** Sends the status and headers; the body follows through {@link #writeMessage}. */
  void startResponse(HttpResponseStatus status, HttpHeaders headers, long contentLength)
      throws IOException {
    discardBody();
    var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers);
    headers.set("Server", ObjectServiceAdmin.SERVER_NAME);
    headers.set("Date", formatDate(System.currentTimeMillis()));
    HttpUtil.setContentLength(response, contentLength);
    HttpUtil.setKeepAlive(response, keepAlive);
    responseStarted = true;
    var _ = channel.write(response);
  }

  void finishResponse() throws IOException {
    writeMessage(LastHttpContent.EMPTY_LAST_CONTENT);
    if (!keepAlive) {
      throw new ClosedChannelException();
    }
  }

  void sendResponse(HttpResponseStatus status, HttpHeaders headers, byte[] body)
      throws IOException {
    startResponse(status, headers, body.length);
    var _ = channel.write(new DefaultHttpContent(Unpooled.wrappedBuffer(body)));
    finishResponse();
  }

  void sendEmptyResponse(HttpResponseStatus status) throws IOException {
    sendResponse(status, new DefaultHttpHeaders(), new byte[0]);
  }

  void sendXml(HttpResponseStatus status, String document) throws IOException {
    sendResponse(
        status,
        new DefaultHttpHeaders().set("Content-Type", "application/xml"),
        document.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns once the socket has accepted {@code message}. */
  void writeMessage(Object message) throws IOException {
    ChannelFuture write = channel.writeAndFlush(message);
    if (!write.awaitUninterruptibly(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS) || !write.isSuccess()) {
      throw new ClosedChannelException();
    }
  }

  /** Discards input until the client disconnects or the idle timeout expires, then throws. */
  void waitForDisconnect() throws IOException {
    while (true) {
      ReferenceCountUtil.release(takeMessage());
    }
  }

  boolean hasStartedResponse() {
    return responseStarted;
  }

  boolean isEncrypted() {
    return channel.pipeline().get(SslHandler.class) != null;
  }

  static String formatDate(long timeMs) {
    return DateFormatter.format(Date.from(Instant.ofEpochMilli(timeMs)));
  }

  @Override
  public boolean isOpen() {
    return channel.isActive();
  }

  @Override
  public void close() {
    channel.close().awaitUninterruptibly();
    ReferenceCountUtil.release(content);
    content = null;
    for (Object message = messages.poll(); message != null; message = messages.poll()) {
      ReferenceCountUtil.release(message);
    }
  }

  /**
   * Consumes a short unread body, so that the connection is reusable and closes without a reset.
   */
  private void discardBody() throws IOException {
    if (bodyPending && !continuePending) {
      ByteBuffer scratch = ByteBuffer.allocate(1024);
      for (long discardedBytes = 0; bodyPending && discardedBytes < MAX_DISCARDED_BYTES; ) {
        discardedBytes += read(scratch.clear());
      }
    }
    keepAlive &= !bodyPending;
  }

  private Object takeMessage() throws IOException {
    if (messages.isEmpty()) {
      channel.read();
    }
    try {
      Object message = messages.poll(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (message == null || message.equals(END_OF_STREAM)) {
        throw new ClosedChannelException();
      }
      return message;
    } catch (InterruptedException e) {
      throw new ClosedChannelException();
    }
  }
}
