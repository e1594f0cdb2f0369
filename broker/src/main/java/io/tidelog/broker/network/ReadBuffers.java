package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The memory into which one network loop reads its sockets. A Produce request retains the buffer
 * until the log has copied its batches, and later reads meanwhile fill the rest of it. Confined to
 * the loop.
 */
final class ReadBuffers {
  /**
   * Fits the L2 cache, so that validation and the copy to the WAL read what the kernel just wrote.
   */
  private static final int BUFFER_BYTES = 256 << 10;

  private @Nullable ByteBuf sharedBuffer;

  /** Returns a retained buffer that has no readable bytes. */
  ByteBuf retainBuffer(ByteBufAllocator allocator) {
    ByteBuf buffer = sharedBuffer;
    if (buffer != null && buffer.refCnt() == 1) {
      buffer.clear();
    } else if (buffer == null || buffer.writableBytes() < RequestInput.SMALL_BUFFER_BYTES) {
      releaseBuffer();
      buffer = allocator.directBuffer(BUFFER_BYTES, BUFFER_BYTES);
      sharedBuffer = buffer;
    }
    return buffer.readerIndex(buffer.writerIndex()).retain();
  }

  void releaseBuffer() {
    if (sharedBuffer != null) {
      sharedBuffer.release();
      sharedBuffer = null;
    }
  }
}
