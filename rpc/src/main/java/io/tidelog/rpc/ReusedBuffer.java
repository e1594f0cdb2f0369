package io.tidelog.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;

/**
 * One small direct buffer for each event loop, which is used again once its last user has released
 * it. A loop that has slept finds none of the allocator's code and tables in the CPU's cache.
 */
final class ReusedBuffer extends FastThreadLocal<ByteBuf> {
  private final int capacity;

  ReusedBuffer(int capacity) {
    this.capacity = capacity;
  }

  /** Returns an empty buffer, which the caller releases. */
  ByteBuf retainBuffer() {
    if (!FastThreadLocalThread.currentThreadWillCleanupFastThreadLocals()) {
      return initialValue();
    }
    ByteBuf buffer = get();
    if (buffer.refCnt() > 1) {
      remove();
      buffer = get();
    }
    return buffer.clear().retain();
  }

  /** Follows the writes to a buffer from {@link #retainBuffer}, on the same thread. */
  void discardIfGrown(ByteBuf buffer) {
    if (buffer.capacity() > capacity) {
      remove();
    }
  }

  @Override
  protected ByteBuf initialValue() {
    return ByteBufAllocator.DEFAULT.directBuffer(capacity);
  }

  @Override
  protected void onRemoval(ByteBuf buffer) {
    buffer.release();
  }
}
