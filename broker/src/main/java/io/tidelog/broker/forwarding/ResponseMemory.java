package io.tidelog.broker.forwarding;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.tidelog.broker.network.ResponseWindow.ReadSpeed;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the responses of peers, charged from a buffer's allocation to its release. A Fetch
 * may hold one owner's response while it needs those of the others, so one client connection at a
 * time may exceed the limit. The last sixteenths are for clients that read quickly. Thread-safe.
 */
final class ResponseMemory {
  /** A response up to this size is read even if memory is exhausted. */
  static final int SMALL_RESPONSE_BYTES = 32 << 10;

  /** While memory is exhausted, {@link OwnerResults} keeps one response. Another is being read. */
  private static final int MAX_OVERCOMMIT_COUNT = 2;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The client that has buffers beyond the limit. Changed only under the lock. */
  private volatile @Nullable Object overcommitClient;

  @GuardedBy("this")
  private int overcommitCount;

  ResponseMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  boolean isExhausted() {
    return usedBytes.get() >= limitBytes || overcommitClient != null;
  }

  /** As {@link Tunnel.ResponseAllocator#tryAllocateBuffer}, for a tunnel of {@code client}. */
  @Nullable ByteBuf tryAllocateBuffer(
      Object client, ReadSpeed speed, ByteBufAllocator allocator, int sizeBytes) {
    boolean overcommitted = !tryCharge(sizeBytes, speed.computeLimitBytes(limitBytes, sizeBytes));
    if (overcommitted && !tryOvercommit(client, sizeBytes)) {
      return null;
    }
    ByteBuf buffer;
    try {
      buffer = allocator.directBuffer(sizeBytes, sizeBytes).writerIndex(sizeBytes);
    } catch (OutOfMemoryError e) {
      releaseCharge(sizeBytes, overcommitted);
      throw e;
    }
    return new CompositeByteBuf(allocator, true, 2, buffer) {
      @Override
      protected void deallocate() {
        super.deallocate();
        releaseCharge(sizeBytes, overcommitted);
      }
    }.clear();
  }

  private boolean tryCharge(int sizeBytes, long maxBytes) {
    long previousBytes =
        usedBytes.getAndUpdate(
            bytes -> isAllowed(bytes, sizeBytes, maxBytes) ? bytes + sizeBytes : bytes);
    return isAllowed(previousBytes, sizeBytes, maxBytes);
  }

  private static boolean isAllowed(long previousBytes, int sizeBytes, long maxBytes) {
    return sizeBytes <= SMALL_RESPONSE_BYTES || previousBytes + sizeBytes <= maxBytes;
  }

  private synchronized boolean tryOvercommit(Object client, int sizeBytes) {
    if (overcommitCount == MAX_OVERCOMMIT_COUNT
        || (overcommitCount > 0 && !client.equals(overcommitClient))) {
      return false;
    }
    overcommitClient = client;
    overcommitCount++;
    usedBytes.addAndGet(sizeBytes);
    return true;
  }

  private void releaseCharge(int sizeBytes, boolean overcommitted) {
    usedBytes.addAndGet(-sizeBytes);
    if (overcommitted) {
      synchronized (this) {
        if (--overcommitCount == 0) {
          overcommitClient = null;
        }
      }
    }
  }
}
