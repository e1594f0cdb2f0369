package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The buffers into which one event loop reads its sockets; {@code small} is for when memory is
 * short.
 */
record ReadBuffers(ByteBuf large, ByteBuf small) {
  /**
   * Fits the L2 cache, so that validation and the copy to the WAL read what the kernel just wrote.
   */
  private static final int LARGE_BUFFER_BYTES = 256 << 10;

  static ReadBuffers allocateBuffers() {
    return new ReadBuffers(
        Unpooled.directBuffer(LARGE_BUFFER_BYTES),
        Unpooled.directBuffer(RequestInput.SMALL_BUFFER_BYTES));
  }

  void releaseBuffers() {
    large.release();
    small.release();
  }
}
