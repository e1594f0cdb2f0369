package io.tidelog.broker;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.tidelog.cloud.volume.BlockVolume;

/** A direct buffer of fixed capacity that a device or Ceph writes without a copy. */
final class PageAlignedBuffer extends UnpooledUnsafeDirectByteBuf {
  private final ByteBuf allocation;

  private PageAlignedBuffer(ByteBuf allocation, int sizeBytes) {
    super(
        allocation.alloc(),
        allocation.nioBuffer(
            Math.floorMod(-allocation.memoryAddress(), BlockVolume.BLOCK_SIZE_BYTES), sizeBytes),
        sizeBytes);
    this.allocation = allocation;
  }

  /** Returns an empty buffer. */
  static ByteBuf allocateBuffer(int sizeBytes) {
    return new PageAlignedBuffer(
            Unpooled.directBuffer(sizeBytes + BlockVolume.BLOCK_SIZE_BYTES), sizeBytes)
        .clear();
  }

  @Override
  protected void deallocate() {
    super.deallocate();
    allocation.release();
  }
}
