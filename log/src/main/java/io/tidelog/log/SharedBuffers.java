package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;

/** Creates views of a buffer that report their last release. */
final class SharedBuffers {
  private SharedBuffers() {}

  /**
   * Returns the whole memory of {@code buffer} with its own reference count, whose last release
   * runs {@code onReleased} instead of releasing {@code buffer}.
   */
  static ByteBuf shareMemory(ByteBuf buffer, Runnable onReleased) {
    int sizeBytes = buffer.capacity();
    if (buffer.hasArray()) {
      return new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, buffer.array(), sizeBytes) {
        @Override
        protected void deallocate() {
          super.deallocate();
          onReleased.run();
        }
      };
    }
    return new UnpooledUnsafeDirectByteBuf(
        UnpooledByteBufAllocator.DEFAULT, buffer.nioBuffer(0, sizeBytes), sizeBytes) {
      @Override
      protected void deallocate() {
        super.deallocate();
        onReleased.run();
      }
    };
  }
}
