package io.tidelog.link.source;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.jspecify.annotations.Nullable;

/**
 * The direct memory of the responses of all of a broker's links. At the limit, a connection with a
 * large response is not read, so the usage exceeds the limit by at most one of them. Up to as much
 * again is kept for reuse until a client ends. Thread-safe.
 */
public final class ResponseMemory {
  /** The most that a Fetch request should ask for. */
  public static final int MAX_RECORD_BYTES = 4 << 20;

  /** Smaller responses never wait, so that records cannot block metadata and acknowledgements. */
  private static final int MIN_LARGE_BYTES = 64 << 10;

  /** Netty maps and zeroes new memory for each larger buffer. */
  private static final int MAX_POOLED_BYTES = 1 << 20;

  /** Fits a backfill's usual response. */
  private static final int REUSED_BUFFER_BYTES = MAX_RECORD_BYTES + (256 << 10);

  private final Queue<ByteBuf> reusableBuffers = new ConcurrentLinkedQueue<>();
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ResponseMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  boolean isExhausted() {
    return usedBytes.get() >= limitBytes;
  }

  /** The bytes of one response. */
  private final class Allocation extends AbstractReferenceCounted {
    final ByteBuf bytes;

    Allocation(int sizeBytes) {
      boolean reusable = sizeBytes > MAX_POOLED_BYTES && sizeBytes <= REUSED_BUFFER_BYTES;
      int capacity = reusable ? REUSED_BUFFER_BYTES : sizeBytes;
      ByteBuf reused = reusable ? reusableBuffers.poll() : null;
      bytes = reused == null ? ByteBufAllocator.DEFAULT.directBuffer(capacity, capacity) : reused;
      usedBytes.addAndGet(capacity);
    }

    @Override
    protected void deallocate() {
      usedBytes.addAndGet(-bytes.capacity());
      if (bytes.capacity() == REUSED_BUFFER_BYTES) {
        reusableBuffers.add(bytes);
      } else {
        bytes.release();
      }
    }

    @Override
    public ReferenceCounted touch(Object hint) {
      return this;
    }
  }

  /** The allocator of one of Kafka's selectors. Confined to its thread. */
  final class Pool implements MemoryPool {
    private final IdentityHashMap<ByteBuffer, Allocation> allocations = new IdentityHashMap<>();
    private boolean hasRefusedSize;

    @Override
    public @Nullable ByteBuffer tryAllocate(int sizeBytes) {
      if (sizeBytes > SourceChannels.MAX_RESPONSE_BYTES) {
        hasRefusedSize = true;
        // The selector closes the connection, as for its own limit, whose cause it does not report.
        throw new InvalidReceiveException(
            "The response has sizeBytes=%d, and the maximum is %d"
                .formatted(sizeBytes, SourceChannels.MAX_RESPONSE_BYTES));
      }
      if (sizeBytes >= MIN_LARGE_BYTES && isExhausted()) {
        return null;
      }
      var allocation = new Allocation(sizeBytes);
      ByteBuffer buffer = allocation.bytes.nioBuffer(0, sizeBytes).slice();
      allocations.put(buffer, allocation);
      return buffer;
    }

    /** Returns whether a response has exceeded the maximum size since the previous call. */
    boolean takeSizeRefusal() {
      boolean result = hasRefusedSize;
      hasRefusedSize = false;
      return result;
    }

    /** Transfers the memory of a complete response to the caller. */
    ReferenceCounted takeAllocation(ByteBuffer buffer) {
      Allocation allocation = allocations.remove(buffer);
      return allocation == null ? Unpooled.EMPTY_BUFFER : allocation;
    }

    @Override
    public void release(ByteBuffer buffer) {
      takeAllocation(buffer).release();
    }

    void releaseAll() {
      allocations.values().forEach(Allocation::release);
      allocations.clear();
      for (ByteBuf buffer; (buffer = reusableBuffers.poll()) != null; ) {
        buffer.release();
      }
    }

    @Override
    public long size() {
      return limitBytes;
    }

    @Override
    public long availableMemory() {
      return Math.max(0, limitBytes - usedBytes.get());
    }

    @Override
    public boolean isOutOfMemory() {
      return isExhausted();
    }
  }
}
