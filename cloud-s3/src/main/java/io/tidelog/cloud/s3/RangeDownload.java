package io.tidelog.cloud.s3;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A ranged GET, which accepts only exactly the requested bytes. */
final class RangeDownload extends Transfer<ByteBuf> {
  private final long position;
  private @Nullable ByteBuf content;
  private String entityTag = "";

  RangeDownload(ServerTraits server, String key, long position, int sizeBytes) {
    super(server, HttpMethod.GET, key, sizeBytes);
    this.position = position;
  }

  /** Returns the response's ETag without its quotes, with which Ceph's RGW refuses If-Match. */
  String getEntityTag() {
    return entityTag;
  }

  @Override
  void sendRequest(Channel channel, HttpRequest request) {
    request.headers().set("Range", "bytes=" + formatRange());
    var _ = channel.write(request);
    channel
        .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  @Override
  Set<Kind> getTestedStates() {
    return Set.of(Kind.NOT_FOUND, Kind.INVALID_RANGE);
  }

  @Override
  boolean isRequestSent() {
    return true;
  }

  @Override
  void readSuccess(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpResponse response) {
      readHead(context, response);
    }
    ByteBuf received = content;
    if (message instanceof HttpContent part && received != null) {
      received.writeBytes(part.content());
      if (part instanceof LastHttpContent && received.isWritable()) {
        failTransfer(Kind.UNAVAILABLE, "the body has only " + received.readableBytes() + " bytes");
      } else if (part instanceof LastHttpContent) {
        completeTransfer(received.retain());
      }
    }
  }

  @Override
  void releaseResources() {
    ReferenceCountUtil.release(content);
    content = null;
  }

  private void readHead(ChannelHandlerContext context, HttpResponse response) {
    String contentRange = response.headers().get("Content-Range", "");
    boolean hasRange = contentRange.startsWith("bytes " + formatRange() + "/");
    if (hasRange && HttpUtil.getContentLength(response, -1L) == sizeBytes) {
      server.recordVersionId(response.headers());
      entityTag = response.headers().get("ETag", "").replace("\"", "");
      content = context.alloc().directBuffer((int) sizeBytes, (int) sizeBytes);
    } else {
      boolean isClamped = !hasRange && contentRange.startsWith("bytes " + position + "-");
      failTransfer(
          isClamped ? Kind.INVALID_RANGE : Kind.UNAVAILABLE,
          "range=" + formatRange() + " returned Content-Range '" + contentRange + "'");
    }
  }

  private String formatRange() {
    return position + "-" + (position + sizeBytes - 1);
  }
}
