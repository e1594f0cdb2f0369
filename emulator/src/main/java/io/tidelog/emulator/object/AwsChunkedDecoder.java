package io.tidelog.emulator.object;

import io.tidelog.emulator.object.SignatureVerifier.SignatureChain;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the {@code aws-chunked} content encoding, and verifies its chunk and trailer signatures.
 */
final class AwsChunkedDecoder implements ReadableByteChannel {
  private static final Pattern CHUNK_HEADER =
      Pattern.compile("([0-9a-fA-F]{1,15})(?:;chunk-signature=([0-9a-f]{64}))?");
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
  private static final int MAX_LINE_BYTES = 256;
  private static final int MAX_TRAILER_COUNT = 8;

  private final ReadableByteChannel input;
  private final @Nullable SignatureChain signatures;
  private final MessageDigest chunkDigest = Digests.createSha256();
  private final ByteBuffer singleByte = ByteBuffer.allocate(1);
  private final Map<String, String> trailers = new TreeMap<>();
  private String chunkSignature = "";
  private long remainingChunkBytes;
  private boolean finished;

  /** With null {@code signatures}, the chunks are not authenticated. */
  AwsChunkedDecoder(ReadableByteChannel input, @Nullable SignatureChain signatures) {
    this.input = input;
    this.signatures = signatures;
  }

  /** Returns the trailers by lowercase name, once {@link #read} has returned -1. */
  Map<String, String> getTrailers() {
    return trailers;
  }

  @Override
  public int read(ByteBuffer output) throws IOException {
    if (remainingChunkBytes == 0 && !finished) {
      readChunkHeader();
    }
    if (finished) {
      return -1;
    }
    ByteBuffer slice =
        output.slice(output.position(), (int) Math.min(output.remaining(), remainingChunkBytes));
    int count = readInput(slice);
    output.position(output.position() + count);
    remainingChunkBytes -= count;
    if (signatures != null) {
      chunkDigest.update(slice.flip());
    }
    if (remainingChunkBytes == 0) {
      verifyChunk();
      if (!readLine().isEmpty()) {
        throw S3Error.ofInvalidRequest("A chunk is longer than its declared size");
      }
    }
    return count;
  }

  private void readChunkHeader() throws IOException {
    Matcher header = CHUNK_HEADER.matcher(readLine());
    if (!header.matches()) {
      throw S3Error.ofInvalidRequest("Malformed chunk header");
    }
    remainingChunkBytes = Long.parseLong(header.group(1), 16);
    chunkSignature = Objects.requireNonNullElse(header.group(2), "");
    if (remainingChunkBytes == 0) {
      verifyChunk();
      readTrailers();
      finished = true;
    }
  }

  private void verifyChunk() {
    if (signatures != null) {
      signatures.verifyChunk(HexFormat.of().formatHex(chunkDigest.digest()), chunkSignature);
    }
  }

  private void readTrailers() throws IOException {
    int lineCount = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] nameAndValue = line.split(":", 2);
      if (nameAndValue.length != 2 || ++lineCount > MAX_TRAILER_COUNT) {
        throw new S3Error(
            400,
            "MalformedTrailerError",
            "Expected at most " + MAX_TRAILER_COUNT + " trailers of the form name:value");
      }
      trailers.put(nameAndValue[0].toLowerCase(Locale.ROOT), nameAndValue[1].strip());
    }
    String signature = Objects.requireNonNullElse(trailers.remove(TRAILER_SIGNATURE), "");
    if (signatures != null && !trailers.isEmpty()) {
      signatures.verifyTrailer(
          trailers.entrySet().stream()
              .map(entry -> entry.getKey() + ":" + entry.getValue() + "\n")
              .collect(Collectors.joining()),
          signature);
    }
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    while (line.length() < MAX_LINE_BYTES) {
      if (readInput(singleByte.clear()) == 1) {
        if (singleByte.get(0) == '\n') {
          return line.toString().strip();
        }
        line.append((char) (singleByte.get(0) & 0xff));
      }
    }
    throw S3Error.ofInvalidRequest(
        "A chunk header or trailer exceeds " + MAX_LINE_BYTES + " bytes");
  }

  private int readInput(ByteBuffer output) throws IOException {
    int count = input.read(output);
    if (count < 0) {
      throw new S3Error(400, "IncompleteBody", "The body ends before its final chunk");
    }
    return count;
  }

  @Override
  public boolean isOpen() {
    return input.isOpen();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
