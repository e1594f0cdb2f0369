package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bytes that many responses contain without a copy. They are charged once, while any response has
 * them, and not to each connection. Thread-safe.
 */
public final class SharedResponsePart {
  private final ByteBuf bytes;
  private final int sizeBytes;
  private final AtomicInteger referenceCount = new AtomicInteger();

  /** Takes ownership of {@code bytes}, until {@link #releaseBytes}. */
  public SharedResponsePart(ByteBuf bytes) {
    this.bytes = bytes;
    sizeBytes = bytes.readableBytes();
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** The caller releases the result. Every call must pass the same {@code responseMemory}. */
  public ByteBuf createReference(MemoryBudget responseMemory) {
    if (referenceCount.getAndIncrement() == 0) {
      responseMemory.addUsage(sizeBytes);
    }
    return new CompositeByteBuf(ByteBufAllocator.DEFAULT, true, 2, bytes.retainedDuplicate()) {
      @Override
      protected void deallocate() {
        super.deallocate();
        if (referenceCount.decrementAndGet() == 0) {
          responseMemory.addUsage(-sizeBytes);
        }
      }
    };
  }

  /** The existing references stay valid. */
  public void releaseBytes() {
    bytes.release();
  }
}
