package io.tidelog.history.api;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Decompresses stored batches. The Snappy library allocates a block whole, and a block may be a
 * whole batch, so large blocks go to {@link SnappyBlockReader}. Thread-safe.
 */
public final class RecordStreams {
  private static final int MAX_SMALL_BUFFER_BYTES = 4 << 20;

  /** Held by the one stream of this process whose window exceeds MAX_SMALL_BUFFER_BYTES. */
  private static final Semaphore LARGE_WINDOW_PERMIT = new Semaphore(1, /* fair= */ true);

  private RecordStreams() {}

  /**
   * Opens the records of {@code batch}, whose bytes are {@code source}. It may block until another
   * stream is closed, so a thread must close one stream before it opens the next.
   *
   * @throws IOException if a Snappy copy element's distance exceeds {@code maxWindowBytes}
   */
  public static InputStream openStream(
      RecordBatch batch, ByteBuffer source, BufferSupplier buffers, int maxWindowBytes)
      throws IOException {
    ByteBuffer records =
        source.slice(
            RecordBatches.HEADER_SIZE_BYTES, source.limit() - RecordBatches.HEADER_SIZE_BYTES);
    if (batch.compressionType() != CompressionType.SNAPPY || !hasLargeBlock(records)) {
      return Compression.of(batch.compressionType())
          .build()
          .wrapForInput(records, batch.magic(), buffers);
    }
    int windowBytes = 0;
    for (var blocks = new SnappyBlocks(records); blocks.hasBlock(); ) {
      windowBytes = Math.max(windowBytes, SnappyBlockReader.measureWindowBytes(blocks.readBlock()));
    }
    if (windowBytes > maxWindowBytes) {
      throw new IOException(
          "The Snappy batch with baseOffset=%d needs windowBytes=%d, above the limit of %d"
              .formatted(batch.baseOffset(), windowBytes, maxWindowBytes));
    }
    return new BufferedInputStream(new WindowedStream(new SnappyBlocks(records), windowBytes));
  }

  private static boolean hasLargeBlock(ByteBuffer records) throws IOException {
    for (var blocks = new SnappyBlocks(records); blocks.hasBlock(); ) {
      if (SnappyBlockReader.getUncompressedBytes(blocks.readBlock()) > MAX_SMALL_BUFFER_BYTES) {
        return true;
      }
    }
    return false;
  }

  /** Iterates over one raw block, or over the blocks of snappy-java's stream format. */
  private static final class SnappyBlocks {
    private static final long STREAM_MAGIC = 0x82534e4150505900L;
    private static final int STREAM_HEADER_BYTES = 16;

    private final ByteBuffer input;
    private final boolean framed;

    SnappyBlocks(ByteBuffer records) {
      framed = records.limit() >= STREAM_HEADER_BYTES && records.getLong(0) == STREAM_MAGIC;
      input = records.duplicate().position(framed ? STREAM_HEADER_BYTES : 0);
    }

    boolean hasBlock() {
      return input.hasRemaining();
    }

    ByteBuffer readBlock() throws IOException {
      int sizeBytes = framed ? input.getInt() : input.remaining();
      if (sizeBytes <= 0 || sizeBytes > input.remaining()) {
        throw new IOException(
            "Invalid Snappy block with sizeBytes=%d and remainingBytes=%d"
                .formatted(sizeBytes, input.remaining()));
      }
      ByteBuffer block = input.slice(input.position(), sizeBytes);
      input.position(input.position() + sizeBytes);
      return block;
    }
  }

  /** Allocates its window at the first read, after it has the permit for a large one. */
  private static final class WindowedStream extends InputStream {
    private final SnappyBlocks blocks;
    private final int windowBytes;
    private SnappyBlockReader reader;
    private byte[] window = new byte[0];
    private boolean hasPermit;

    WindowedStream(SnappyBlocks blocks, int windowBytes) throws IOException {
      this.blocks = blocks;
      this.windowBytes = windowBytes;
      reader = new SnappyBlockReader(blocks.readBlock());
    }

    @Override
    public int read() throws IOException {
      var value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (window.length == 0) {
        if (windowBytes > MAX_SMALL_BUFFER_BYTES && !hasPermit) {
          LARGE_WINDOW_PERMIT.acquireUninterruptibly();
          hasPermit = true;
        }
        window = new byte[windowBytes];
      }
      int count = reader.readBytes(window, target, offset, length);
      while (count < length && blocks.hasBlock()) {
        reader = new SnappyBlockReader(blocks.readBlock());
        count += reader.readBytes(window, target, offset + count, length - count);
      }
      return count == 0 && length > 0 ? -1 : count;
    }

    @Override
    public void close() {
      window = new byte[0];
      if (hasPermit) {
        hasPermit = false;
        LARGE_WINDOW_PERMIT.release();
      }
    }
  }
}
