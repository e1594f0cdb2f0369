package io.tidelog.broker.produce;

import java.io.InputStream;
import java.nio.ByteBuffer;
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

  private final BufferSupplier buffers = BufferSupplier.create();

  InputStream openStream(CompressionType type, ByteBuffer compressed) {
    if (type == CompressionType.SNAPPY) {
      checkSnappyLengths(compressed.duplicate());
    }
    return Compression.of(type)
        .build()
        .wrapForInput(compressed, RecordBatch.MAGIC_VALUE_V2, buffers);
  }

  /** The Snappy library allocates whatever a chunk declares, before it reads the chunk. */
  private static void checkSnappyLengths(ByteBuffer input) {
    if (input.remaining() < SNAPPY_STREAM_HEADER_BYTES
        || input.getLong(input.position()) != SNAPPY_STREAM_MAGIC) {
      checkSnappyChunk(input, input.remaining());
      return;
    }
    input.position(input.position() + SNAPPY_STREAM_HEADER_BYTES);
    while (input.hasRemaining()) {
      checkSnappyChunk(input, input.getInt());
    }
  }

  private static void checkSnappyChunk(ByteBuffer input, int chunkBytes) {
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
  }
}
