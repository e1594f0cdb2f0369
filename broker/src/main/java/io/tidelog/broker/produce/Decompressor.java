package io.tidelog.broker.produce;

import io.tidelog.broker.limits.HeapShare;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Opens compressed records with Kafka's codecs, in bounded memory. Not thread-safe. */
final class Decompressor {
  private static final long SNAPPY_STREAM_MAGIC = 0x82534e4150505900L;
  private static final int SNAPPY_STREAM_HEADER_BYTES = 16;

  /** A Snappy copy element of 3 bytes yields at most 64. */
  private static final int SNAPPY_MAX_RATIO = 22;

  /** The Snappy library holds a whole chunk on the heap, and a chunk may be a whole batch. */
  private static final long MAX_CHUNK_BYTES = Math.max(64 << 20, HeapShare.HEADROOM.getBytes());

  /** Above what a network loop can decompress from one request, so that only workers wait. */
  private static final int MAX_SMALL_CHUNK_BYTES = 4 << 20;

  /** Held by the one stream of this process that has a larger chunk. */
  private static final Semaphore LARGE_CHUNK_PERMIT = new Semaphore(1, /* fair= */ true);

  private final BufferSupplier buffers = BufferSupplier.create();

  /** Blocks if the records have a large Snappy chunk, until no other such stream is open. */
  InputStream openStream(CompressionType type, ByteBuffer compressed) {
    long chunkBytes =
        type == CompressionType.SNAPPY ? checkSnappyLengths(compressed.duplicate()) : 0;
    if (chunkBytes <= MAX_SMALL_CHUNK_BYTES) {
      return createStream(type, compressed);
    }
    if (chunkBytes > MAX_CHUNK_BYTES) {
      throw new BatchRejectedException(
          Errors.MESSAGE_TOO_LARGE,
          "A Snappy chunk of %d uncompressed bytes exceeds this broker's limit of %d bytes"
              .formatted(chunkBytes, MAX_CHUNK_BYTES));
    }
    LARGE_CHUNK_PERMIT.acquireUninterruptibly();
    try {
      return new LargeChunkStream(createStream(type, compressed));
    } catch (RuntimeException | Error e) {
      LARGE_CHUNK_PERMIT.release();
      throw e;
    }
  }

  private InputStream createStream(CompressionType type, ByteBuffer compressed) {
    return Compression.of(type)
        .build()
        .wrapForInput(compressed, RecordBatch.MAGIC_VALUE_V2, buffers);
  }

  /**
   * Returns the size of the largest chunk. The Snappy library allocates whatever a chunk declares,
   * before it reads the chunk.
   */
  private static long checkSnappyLengths(ByteBuffer input) {
    if (input.remaining() < SNAPPY_STREAM_HEADER_BYTES
        || input.getLong(input.position()) != SNAPPY_STREAM_MAGIC) {
      return checkSnappyChunk(input, input.remaining());
    }
    input.position(input.position() + SNAPPY_STREAM_HEADER_BYTES);
    long maxBytes = 0;
    while (input.hasRemaining()) {
      maxBytes = Math.max(maxBytes, checkSnappyChunk(input, input.getInt()));
    }
    return maxBytes;
  }

  /** Returns the larger of the compressed and the uncompressed size. */
  private static long checkSnappyChunk(ByteBuffer input, int chunkBytes) {
    if (chunkBytes <= 0 || chunkBytes > input.remaining()) {
      throw new BatchRejectedException(
          Errors.INVALID_RECORD,
          "Snappy chunk size "
              + chunkBytes
              + " is outside the remaining "
              + input.remaining()
              + " bytes");
    }
    int endPosition = input.position() + chunkBytes;
    long declaredBytes = Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(input));
    if (declaredBytes > (long) chunkBytes * SNAPPY_MAX_RATIO) {
      throw new BatchRejectedException(
          Errors.INVALID_RECORD,
          "A Snappy chunk of "
              + chunkBytes
              + " bytes declares "
              + declaredBytes
              + " uncompressed bytes");
    }
    input.position(endPosition);
    return Math.max(chunkBytes, declaredBytes);
  }

  /** Owns {@link #LARGE_CHUNK_PERMIT}, and must be closed exactly once. */
  private static final class LargeChunkStream extends FilterInputStream {
    LargeChunkStream(InputStream source) {
      super(source);
    }

    @Override
    public void close() throws IOException {
      try {
        super.close();
      } finally {
        // A RecordCursor keeps its closed stream, which must not keep the chunk.
        in = InputStream.nullInputStream();
        LARGE_CHUNK_PERMIT.release();
      }
    }
  }
}
