package io.tidelog.broker.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.internal.PlatformDependent;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A direct buffer that reserves the addresses for its maximum capacity, and so grows without a
 * copy. A page takes memory once it is written. The JDK would zero the whole buffer in one call,
 * which can take 150 ms for 16 MiB and delays every safepoint meanwhile.
 */
public final class ReservedBuffer extends UnpooledUnsafeDirectByteBuf {
  private final long address;
  private int usableBytes;

  private ReservedBuffer(long address, int maxCapacity) {
    super(UnpooledByteBufAllocator.DEFAULT, wrapMemory(address, maxCapacity), maxCapacity);
    this.address = address;
    clear();
  }

  static ByteBuf allocateBuffer(int capacity, int maxCapacity) {
    return new ReservedBuffer(PlatformDependent.allocateMemory(maxCapacity), maxCapacity)
        .capacity(capacity);
  }

  /** Returns a direct buffer of fixed capacity, which is of this class only if it is large. */
  public static ByteBuf allocateResponse(int sizeBytes) {
    return sizeBytes > Connection.MAX_INLINE_REQUEST_BYTES
        ? allocateBuffer(sizeBytes, sizeBytes)
        : ByteBufAllocator.DEFAULT.directBuffer(sizeBytes, sizeBytes);
  }

  @Override
  public int capacity() {
    // The superclass's constructor calls this before usableBytes is set.
    return usableBytes == 0 ? super.capacity() : usableBytes;
  }

  @Override
  public ByteBuf capacity(int newCapacity) {
    checkNewCapacity(newCapacity);
    usableBytes = newCapacity;
    return this;
  }

  @Override
  protected void deallocate() {
    super.deallocate();
    PlatformDependent.freeMemory(address);
  }

  @SuppressWarnings("restricted") // The allocation has sizeBytes.
  private static ByteBuffer wrapMemory(long address, int sizeBytes) {
    return MemorySegment.ofAddress(address).reinterpret(sizeBytes).asByteBuffer();
  }
}
