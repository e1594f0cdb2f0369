package io.tidelog.cloud.blocking;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidelog.cloud.volume.BlockVolume;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;

/** The reads and writes of a {@link BlockVolume}, on a {@link BlockingDevice} that it owns. */
public abstract class BlockingVolume implements BlockVolume {
  protected final BlockingExecutor executor;
  private final BlockingDevice device;
  private final long startPosition;
  private final long capacityBytes;

  /**
   * The volume is {@code capacityBytes} of the device, from {@code startPosition}. {@code
   * closeDevice} runs after the last call.
   */
  protected BlockingVolume(
      String volumeId,
      BlockingDevice device,
      long startPosition,
      long capacityBytes,
      Runnable closeDevice) {
    this.device = device;
    this.startPosition = startPosition;
    this.capacityBytes = capacityBytes;
    executor = new BlockingExecutor("volumeId=" + volumeId, closeDevice);
  }

  @Override
  public final CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
    return executor
        .submitTask(
            () -> {
              verifyRange(position, data.readableBytes());
              ByteBuf aligned =
                  isAligned(data)
                      ? data.retain()
                      : allocateAligned(data.readableBytes())
                          .setBytes(0, data, data.readerIndex(), data.readableBytes());
              try {
                device.writeBytes(startPosition + position, toSegment(aligned));
              } finally {
                aligned.release();
              }
            })
        .whenComplete((_, _) -> data.release());
  }

  @Override
  public final CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    return executor.submitCall(
        () -> {
          verifyRange(position, sizeBytes);
          ByteBuf data = allocateAligned(sizeBytes);
          try {
            device.readBytes(startPosition + position, toSegment(data));
            return data.retain();
          } finally {
            data.release();
          }
        });
  }

  @Override
  public final void close() {
    executor.close();
  }

  private void verifyRange(long position, int sizeBytes) {
    BlockVolume.verifyRange(position, sizeBytes, capacityBytes);
  }

  private static boolean isAligned(ByteBuf buffer) {
    return buffer.isDirect()
        && buffer.nioBufferCount() == 1
        && toSegment(buffer).address() % BLOCK_SIZE_BYTES == 0;
  }

  private static ByteBuf allocateAligned(int sizeBytes) {
    int paddedBytes = sizeBytes + BLOCK_SIZE_BYTES;
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(paddedBytes).writerIndex(paddedBytes);
    return buffer.slice(Math.floorMod(-toSegment(buffer).address(), BLOCK_SIZE_BYTES), sizeBytes);
  }

  private static MemorySegment toSegment(ByteBuf buffer) {
    return MemorySegment.ofBuffer(buffer.nioBuffer());
  }
}
