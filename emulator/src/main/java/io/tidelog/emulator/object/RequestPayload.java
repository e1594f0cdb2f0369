package io.tidelog.emulator.object;

import io.tidelog.emulator.object.SignatureVerifier.SignatureChain;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;

/**
 * The decoded content of a request. Before it reports the end, it verifies every checksum that the
 * request declares in a header or a trailer.
 */
final class RequestPayload implements ReadableByteChannel {
  private static final String CONTENT_HASH = "x-amz-content-sha256";
  private static final Map<String, ChecksumAlgorithm> ALGORITHM_BY_HEADER =
      Map.of(
          "content-md5", DefaultChecksumAlgorithm.MD5,
          "x-amz-checksum-crc32", DefaultChecksumAlgorithm.CRC32,
          "x-amz-checksum-crc32c", DefaultChecksumAlgorithm.CRC32C,
          "x-amz-checksum-sha1", DefaultChecksumAlgorithm.SHA1,
          "x-amz-checksum-sha256", DefaultChecksumAlgorithm.SHA256);

  private final S3Request request;
  private final ReadableByteChannel content;
  private final long declaredBytes;
  private final Map<String, SdkChecksum> checksumByHeader = new HashMap<>();

  private final Map<String, String> verifiedChecksums = new HashMap<>();
  private long position;
  private long corruptPosition = -1;

  RequestPayload(S3Request request, ReadableByteChannel body, @Nullable SignatureChain signatures) {
    this.request = request;
    String contentHash = request.headers().get(CONTENT_HASH, "UNSIGNED-PAYLOAD");
    content =
        switch (contentHash) {
          case "UNSIGNED-PAYLOAD" -> body;
          case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> new AwsChunkedDecoder(body, null);
          case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
              new AwsChunkedDecoder(body, signatures);
          default -> {
            checksumByHeader.put(
                CONTENT_HASH, SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.SHA256));
            yield body;
          }
        };
    String lengthHeader =
        content instanceof AwsChunkedDecoder ? "x-amz-decoded-content-length" : "content-length";
    if (!request.headers().contains(lengthHeader)) {
      throw new S3Error(
          411, "MissingContentLength", "The request needs the header " + lengthHeader);
    }
    declaredBytes = S3Request.parseCount(lengthHeader, request.getHeader(lengthHeader));
    if (declaresChecksum("x-amz-checksum-crc64nvme")) {
      throw S3Error.ofNotImplemented("CRC64NVME checksums");
    }
    ALGORITHM_BY_HEADER.forEach(
        (header, algorithm) -> {
          if (declaresChecksum(header)) {
            checksumByHeader.put(header, SdkChecksum.forAlgorithm(algorithm));
          }
        });
  }

  /** Returns the declared size of the content, unless it exceeds {@code maxBytes}. */
  long getDeclaredBytes(long maxBytes) {
    if (declaredBytes > maxBytes) {
      throw new S3Error(400, "EntityTooLarge", "The body exceeds " + maxBytes + " bytes");
    }
    return declaredBytes;
  }

  /** Inverts one bit of the content at {@code contentPosition}, before any checksum covers it. */
  void corruptByte(long contentPosition) {
    corruptPosition = contentPosition;
  }

  /** Returns the x-amz-checksum headers, which S3 repeats in its response. */
  Map<String, String> getVerifiedChecksums() {
    return verifiedChecksums;
  }

  boolean hasChecksum() {
    return ALGORITHM_BY_HEADER.keySet().stream().anyMatch(checksumByHeader::containsKey);
  }

  byte[] readAllBytes(int maxBytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) getDeclaredBytes(maxBytes) + 1);
    while (buffer.hasRemaining() && read(buffer) >= 0) {}
    if (buffer.position() != declaredBytes) {
      throw S3Error.ofWrongBodyLength(declaredBytes);
    }
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  @Override
  public int read(ByteBuffer output) throws IOException {
    int startIndex = output.position();
    int count = content.read(output);
    if (count < 0) {
      checksumByHeader.forEach(this::verifyChecksum);
      return count;
    }
    if (corruptPosition >= position && corruptPosition < position + count) {
      int index = startIndex + (int) (corruptPosition - position);
      output.put(index, (byte) (output.get(index) ^ 1));
    }
    position += count;
    if (!checksumByHeader.isEmpty()) {
      byte[] bytes = new byte[count];
      output.get(startIndex, bytes);
      checksumByHeader.values().forEach(checksum -> checksum.update(bytes, 0, count));
    }
    return count;
  }

  private boolean declaresChecksum(String header) {
    return request.headers().contains(header)
        || request.getHeader("x-amz-trailer").equalsIgnoreCase(header);
  }

  private void verifyChecksum(String header, SdkChecksum checksum) {
    String expected = request.getHeader(header);
    if (expected.isEmpty() && content instanceof AwsChunkedDecoder decoder) {
      expected = decoder.getTrailers().getOrDefault(header, "");
    }
    boolean isContentHash = header.equals(CONTENT_HASH);
    byte[] value = checksum.getChecksumBytes();
    if (!expected.equals(
        isContentHash
            ? HexFormat.of().formatHex(value)
            : Base64.getEncoder().encodeToString(value))) {
      throw new S3Error(
          400,
          isContentHash ? "XAmzContentSHA256Mismatch" : "BadDigest",
          "The content does not match " + header);
    }
    if (header.startsWith("x-amz-checksum-")) {
      verifiedChecksums.put(header, expected);
    }
  }

  @Override
  public boolean isOpen() {
    return content.isOpen();
  }

  @Override
  public void close() throws IOException {
    content.close();
  }
}
