package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.protocol.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that the connections of one network loop share, and that therefore stay in the CPU's
 * cache. A Produce request retains the read buffer until the log has copied its batches, and later
 * reads meanwhile fill the rest of it. Confined to the loop.
 */
final class SharedBuffers {
  /**
   * Fits the L2 cache, so that validation and the copy to the WAL read what the kernel just wrote.
   */
  private static final int BUFFER_BYTES = 256 << 10;

  /**
   * A larger response grows the buffer by copying. Only the part in use occupies the CPU's cache.
   */
  private static final int WRITE_BUFFER_BYTES = 1 << 20;

  /** Twice the highest value of fetch.max.bytes. */
  private static final int MAX_RESPONSE_BYTES = 256 << 20;

  final WireReader reader = new WireReader();
  final WireWriter writer = new WireWriter();
  private @Nullable ByteBuf readBuffer;
  private @Nullable ByteBuf writeBuffer;
  private boolean expectsLargeResponses;

  /** Makes responses grow in place, instead of through ever larger buffers that the JDK zeroes. */
  void expectLargeResponses() {
    expectsLargeResponses = true;
  }

  /** Returns a retained buffer that has no readable bytes. */
  ByteBuf retainReadBuffer(ByteBufAllocator allocator) {
    ByteBuf buffer = readBuffer;
    if (buffer != null && buffer.refCnt() == 1) {
      buffer.clear();
    } else if (buffer == null || buffer.writableBytes() < RequestInput.SMALL_BUFFER_BYTES) {
      ReferenceCountUtil.release(buffer);
      buffer = allocator.directBuffer(BUFFER_BYTES, BUFFER_BYTES);
      readBuffer = buffer;
    }
    return buffer.readerIndex(buffer.writerIndex()).retain();
  }

  /**
   * Returns an empty buffer for responses, which the caller passes to {@link #recycleWriteBuffer}
   * or releases.
   */
  ByteBuf takeWriteBuffer(ByteBufAllocator allocator) {
    ByteBuf buffer = writeBuffer == null ? allocateWriteBuffer(allocator) : writeBuffer.clear();
    writeBuffer = null;
    return buffer;
  }

  void recycleWriteBuffer(ByteBuf buffer) {
    if (writeBuffer == null && buffer.capacity() == WRITE_BUFFER_BYTES) {
      writeBuffer = buffer;
    } else {
      buffer.release();
    }
  }

  private ByteBuf allocateWriteBuffer(ByteBufAllocator allocator) {
    return expectsLargeResponses
        ? ReservedBuffer.allocateBuffer(WRITE_BUFFER_BYTES, MAX_RESPONSE_BYTES)
        : allocator.directBuffer(WRITE_BUFFER_BYTES);
  }

  void releaseBuffers() {
    ReferenceCountUtil.release(readBuffer);
    ReferenceCountUtil.release(writeBuffer);
    readBuffer = null;
    writeBuffer = null;
  }
}
