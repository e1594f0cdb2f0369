package io.tidelog.cloud.s3;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.IntegerUnixChannelOption;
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
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.utils.IoUtils;

/**
 * A PUT, which reads the next chunk of its body once the socket has accepted the last. The kernel
 * enforces the body's rate, so that packets leave evenly without a wake-up for each.
 */
final class ObjectUpload extends Transfer<Void> {
  /**
   * Small enough to stay in the CPU's cache until the kernel has copied it. The SDK's signer
   * assumes this chunk size when it computes Content-Length.
   */
  private static final int CHUNK_BYTES = 128 << 10;

  private static final ThreadLocal<byte[]> CHUNK =
      ThreadLocal.withInitial(() -> new byte[CHUNK_BYTES]);

  /** SOL_SOCKET and SO_MAX_PACING_RATE of socket(7), in bytes per second. */
  private static final IntegerUnixChannelOption MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);

  private static final int UNLIMITED_RATE = -1;

  private final long minBytesPerSecond;
  private final ObjectStore.ObjectBody content;
  private final InputStream body;
  private final Map<String, String> preconditions;
  private long remainingBytes;
  private int pacingRate;
  private @Nullable SdkChecksum trailerChecksum;

  /** {@code minBytesPerSecond} overrides a lower rate of {@code body}. */
  ObjectUpload(
      ServerTraits server,
      String key,
      ObjectStore.ObjectBody body,
      long minBytesPerSecond,
      Map<String, String> preconditions) {
    super(server, HttpMethod.PUT, key, body.getSizeBytes());
    this.minBytesPerSecond = minBytesPerSecond;
    content = body;
    this.body = body.openStream();
    this.preconditions = preconditions;
    remainingBytes = sizeBytes;
  }

  /**
   * A server that has shown that it verifies CRC32C gets it as a trailer, so that the body is read
   * once. Any other gets it as a header beside Content-MD5, which every S3 server verifies.
   */
  @Override
  Map<String, String> computeSignedHeaders() throws IOException {
    SdkChecksum crc32c = SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.CRC32C);
    if (server.verifiesCrc32c() && sizeBytes > 0) {
      trailerChecksum = crc32c;
      return Map.of("Content-Length", Long.toString(sizeBytes));
    }
    Map<String, SdkChecksum> checksums =
        Map.of(
            ServerTraits.CHECKSUM_HEADER,
            crc32c,
            "Content-MD5",
            SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.MD5));
    byte[] chunk = CHUNK.get();
    try (InputStream stream = content.openStream()) {
      for (int count = stream.read(chunk); count >= 0; count = stream.read(chunk)) {
        for (SdkChecksum checksum : checksums.values()) {
          checksum.update(chunk, 0, count);
        }
      }
    }
    Map<String, String> headers = new HashMap<>();
    checksums.forEach((name, checksum) -> headers.put(name, formatChecksum(checksum)));
    return headers;
  }

  @Override
  boolean hasTrailer() {
    return trailerChecksum != null;
  }

  @Override
  void sendRequest(Channel channel, HttpRequest request) {
    request.headers().set("Content-Type", "application/octet-stream");
    preconditions.forEach(request.headers()::set);
    if (!hasTrailer()) {
      HttpUtil.setContentLength(request, sizeBytes);
    }
    var _ = channel.write(request);
    sendNextChunk(channel);
  }

  @Override
  Set<Kind> getTestedStates() {
    if (preconditions.containsKey("If-Match")) {
      return Set.of(Kind.ALREADY_EXISTS, Kind.NOT_FOUND);
    }
    return preconditions.isEmpty() ? Set.of() : Set.of(Kind.ALREADY_EXISTS);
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
      if (hasTrailer() && !server.verifiesCrc32c()) {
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
      updatePacingRate(channel);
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

  /** The first call also replaces the rate of the connection's previous request. */
  private void updatePacingRate(Channel channel) {
    long bytesPerSecond = Math.max(minBytesPerSecond, content.getMaxBytesPerSecond());
    int rate = bytesPerSecond > Integer.MAX_VALUE ? UNLIMITED_RATE : (int) bytesPerSecond;
    if (rate != pacingRate) {
      pacingRate = rate;
      channel.config().setOption(MAX_PACING_RATE, rate);
    }
  }

  private ByteBuf readChunk(Channel channel) throws IOException {
    byte[] bytes = CHUNK.get();
    int count = (int) Math.min(CHUNK_BYTES, remainingBytes);
    if (body.readNBytes(bytes, 0, count) < count) {
      throw new EOFException("The body ends before sizeBytes=" + sizeBytes);
    }
    remainingBytes -= count;
    String prefix = "";
    String suffix = "";
    if (trailerChecksum != null) {
      trailerChecksum.update(bytes, 0, count);
      prefix = Integer.toHexString(count) + "\r\n";
      suffix =
          remainingBytes > 0
              ? "\r\n"
              : "\r\n0\r\n"
                  + ServerTraits.CHECKSUM_HEADER
                  + ":"
                  + formatChecksum(trailerChecksum)
                  + "\r\n\r\n";
    }
    return channel
        .alloc()
        .ioBuffer(prefix.length() + count + suffix.length())
        .writeBytes(prefix.getBytes(StandardCharsets.US_ASCII))
        .writeBytes(bytes, 0, count)
        .writeBytes(suffix.getBytes(StandardCharsets.US_ASCII));
  }

  private static String formatChecksum(SdkChecksum checksum) {
    return Base64.getEncoder().encodeToString(checksum.getChecksumBytes());
  }
}
