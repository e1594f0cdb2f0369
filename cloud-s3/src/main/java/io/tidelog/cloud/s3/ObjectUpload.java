package io.tidelog.cloud.s3;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.utils.IoUtils;

/** A PUT, which reads the next chunk of its body once the socket has accepted the last. */
final class ObjectUpload extends Transfer<Void> {
  /** Small enough to stay in the CPU's cache until the kernel has copied it. */
  private static final int CHUNK_BYTES = 128 << 10;

  private static final ThreadLocal<byte[]> CHUNK =
      ThreadLocal.withInitial(() -> new byte[CHUNK_BYTES]);

  private final ObjectStore.ObjectBody content;
  private final InputStream body;
  private final boolean onlyIfAbsent;
  private long remainingBytes;
  private boolean sendsMd5;

  ObjectUpload(ServerTraits server, String key, ObjectStore.ObjectBody body, boolean onlyIfAbsent) {
    super(server, HttpMethod.PUT, key, body.getSizeBytes());
    content = body;
    this.body = body.openStream();
    this.onlyIfAbsent = onlyIfAbsent;
    remainingBytes = sizeBytes;
  }

  /**
   * Adds Content-MD5, which every S3 server verifies but which costs 2 CPU seconds per GB, until
   * the server has shown that it verifies CRC32C.
   */
  @Override
  Map<String, String> computeSignedHeaders() throws IOException {
    Map<String, SdkChecksum> checksums = new HashMap<>();
    checksums.put(
        ServerTraits.CHECKSUM_HEADER, SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.CRC32C));
    sendsMd5 = !server.verifiesCrc32c();
    if (sendsMd5) {
      checksums.put("Content-MD5", SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.MD5));
    }
    byte[] chunk = CHUNK.get();
    try (InputStream stream = content.openStream()) {
      for (int count = stream.read(chunk); count >= 0; count = stream.read(chunk)) {
        for (SdkChecksum checksum : checksums.values()) {
          checksum.update(chunk, 0, count);
        }
      }
    }
    Map<String, String> headers = new HashMap<>();
    checksums.forEach(
        (name, checksum) ->
            headers.put(name, Base64.getEncoder().encodeToString(checksum.getChecksumBytes())));
    return headers;
  }

  @Override
  void sendRequest(Channel channel, HttpRequest request) {
    request.headers().set("Content-Type", "application/octet-stream");
    if (onlyIfAbsent) {
      request.headers().set("If-None-Match", "*");
    }
    HttpUtil.setContentLength(request, sizeBytes);
    var _ = channel.write(request);
    sendNextChunk(channel);
  }

  @Override
  boolean isRequestSent() {
    return remainingBytes == 0;
  }

  @Override
  void readSuccess(ChannelHandlerContext context, HttpObject message) {
    if (!isRequestSent()) {
      failTransfer(
          Kind.UNAVAILABLE, "the server reported success with remainingBytes=" + remainingBytes);
    } else if (message instanceof HttpResponse response) {
      server.recordPutResponse(response.headers());
      if (!sendsMd5 && !server.verifiesCrc32c()) {
        failTransfer(Kind.UNAVAILABLE, "the response has no " + ServerTraits.CHECKSUM_HEADER);
      }
    } else if (message instanceof LastHttpContent) {
      completeTransfer(null);
    }
  }

  @Override
  void releaseResources() {
    IoUtils.closeQuietly(body, null);
  }

  private void sendNextChunk(Channel channel) {
    if (isFinished()) {
      return;
    }
    try {
      ByteBuf chunk = readChunk(channel);
      channel
          .writeAndFlush(
              remainingBytes == 0
                  ? new DefaultLastHttpContent(chunk)
                  : new DefaultHttpContent(chunk))
          .addListener(
              write -> {
                if (!write.isSuccess()) {
                  failTransfer(write.cause());
                } else if (remainingBytes > 0) {
                  // A new task lets the other transfers of this event loop take turns.
                  channel.eventLoop().execute(() -> sendNextChunk(channel));
                }
              });
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      failTransfer(e);
    }
  }

  private ByteBuf readChunk(Channel channel) throws IOException {
    byte[] bytes = CHUNK.get();
    int count = (int) Math.min(CHUNK_BYTES, remainingBytes);
    if (body.readNBytes(bytes, 0, count) < count) {
      throw new EOFException("The body ends before sizeBytes=" + sizeBytes);
    }
    remainingBytes -= count;
    return channel.alloc().ioBuffer(count).writeBytes(bytes, 0, count);
  }
}
