package io.tidelog.log.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Zeroed, little-endian off-heap memory that starts on a cache line. It is freed by {@link #close}
 * or once the block is unreachable, so its buffer is valid only while the block is referenced.
 */
final class OffHeapBlock implements AutoCloseable {
  static final int CACHE_LINE_BYTES = 64;

  private static final Cleaner CLEANER = Cleaner.create();
  private static final PooledByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 0, 1, 8192, 9, 0, 0, false, CACHE_LINE_BYTES);

  static final OffHeapBlock EMPTY = new OffHeapBlock(0);

  private final ByteBuffer buffer;
  private final long address;
  private final Cleaner.Cleanable deallocation;

  OffHeapBlock(int sizeBytes) {
    if (sizeBytes == 0) {
      buffer = ByteBuffer.allocateDirect(0);
      address = 0;
      deallocation = () -> {};
    } else {
      ByteBuf memory = ALLOCATOR.directBuffer(sizeBytes, sizeBytes).setZero(0, sizeBytes);
      buffer = memory.nioBuffer(0, sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
      address = memory.memoryAddress();
      deallocation = CLEANER.register(this, memory::release);
    }
  }

  /** Rounds up to a size class of the allocator, which has four for each power of two. */
  static int roundUpSize(int sizeBytes) {
    int stepBytes = Math.max(CACHE_LINE_BYTES, Integer.highestOneBit(sizeBytes) / 4);
    return Math.multiplyExact(Math.ceilDiv(sizeBytes, stepBytes), stepBytes);
  }

  long getAddress() {
    return address;
  }

  ByteBuffer getBuffer() {
    return buffer;
  }

  @Override
  public void close() {
    deallocation.clean();
  }
}
