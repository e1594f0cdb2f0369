package io.tidelog.emulator.object;

import io.tidelog.common.codec.CodecException;
import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import io.tidelog.common.files.DirectIo;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.UUID;

/**
 * Writes the file of one object, and reads its trailer. Direct I/O keeps uploads out of the page
 * cache, whose write-back bursts would delay volumes on the same disk.
 *
 * <pre>
 * content | zeros | Metadata (RecordCodec) | metadata size, int32 | format version, int32
 * </pre>
 */
final class ObjectFile {
  /** The attributes of a stored object. */
  @Stored("object-metadata")
  record Metadata(String key, long sizeBytes, String etag, long modifiedTimeMs) {}

  /** Observes the progress of an upload, and may delay it. */
  interface ProgressListener {
    void onProgress(long receivedBytes) throws InterruptedException;
  }

  private static final int BLOCK_BYTES = 4096;

  /** A volume's write on the same disk may wait for one chunk of each upload. */
  private static final int CHUNK_BYTES = 512 << 10;

  private static final int SUFFIX_BYTES = 2 * Integer.BYTES;
  private static final RecordCodec<Metadata> METADATA_CODEC = RecordCodec.of(Metadata.class);

  private ObjectFile() {}

  /** Copies {@code body} to a new file and makes it durable. */
  static Metadata writeObject(
      Path file,
      String key,
      ReadableByteChannel body,
      long expectedBytes,
      ProgressListener listener)
      throws IOException, InterruptedException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel =
            FileChannel.open(
                file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, DirectIo.OPTION)) {
      int chunkBytes = roundUpToBlock((int) Math.min(expectedBytes + 1, CHUNK_BYTES));
      ByteBuffer buffer =
          arena.allocate(chunkBytes + BLOCK_BYTES, BLOCK_BYTES).asByteBuffer().limit(chunkBytes);
      long sizeBytes = 0;
      for (int count = body.read(buffer); count >= 0; count = body.read(buffer)) {
        sizeBytes += count;
        if (sizeBytes > expectedBytes) {
          break;
        }
        if (!buffer.hasRemaining()) {
          writeBuffer(channel, buffer);
          buffer.clear().limit(chunkBytes);
          listener.onProgress(sizeBytes);
        }
      }
      if (sizeBytes != expectedBytes) {
        throw S3Error.ofWrongBodyLength(expectedBytes);
      }
      listener.onProgress(sizeBytes);
      var metadata =
          new Metadata(
              key,
              sizeBytes,
              '"' + UUID.randomUUID().toString().replace("-", "") + '"',
              System.currentTimeMillis());
      byte[] encoded = METADATA_CODEC.encodeValue(metadata);
      buffer.limit(roundUpToBlock(buffer.position() + encoded.length + SUFFIX_BYTES));
      buffer
          .put(new byte[buffer.remaining() - encoded.length - SUFFIX_BYTES])
          .put(encoded)
          .putInt(encoded.length)
          .putInt(FormatVersion.CURRENT);
      writeBuffer(channel, buffer);
      channel.force(false);
      return metadata;
    }
  }

  static Metadata readMetadata(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      long position = Math.max(0, channel.size() - BLOCK_BYTES);
      byte[] bytes = readFully(channel, position, BLOCK_BYTES);
      ByteBuffer block = ByteBuffer.wrap(bytes);
      int endIndex = BLOCK_BYTES - SUFFIX_BYTES;
      int metadataBytes = block.getInt(endIndex);
      int version = block.getInt(endIndex + Integer.BYTES);
      if (!FormatVersion.isReadable(version) || metadataBytes < 0 || metadataBytes > endIndex) {
        throw new IOException(
            "Invalid trailer in %s: version=%d, metadataBytes=%d"
                .formatted(file, version, metadataBytes));
      }
      return METADATA_CODEC.decodeValue(
          Arrays.copyOfRange(bytes, endIndex - metadataBytes, endIndex));
    } catch (CodecException | EOFException e) {
      throw new IOException("Invalid trailer in " + file + ": " + e.getMessage(), e);
    }
  }

  static byte[] readFully(FileChannel channel, long position, int sizeBytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw new EOFException("Object file ends before position=" + (position + sizeBytes));
      }
    }
    return buffer.array();
  }

  private static void writeBuffer(FileChannel channel, ByteBuffer buffer) throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }

  private static int roundUpToBlock(int sizeBytes) {
    return Math.ceilDiv(sizeBytes, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
