package io.tidelog.cloud.volume;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/// The block with which a recoverer fences a writer, using only reads and writes.
///
/// The recoverer awaits [#writeFence] before its first read. The writer never writes the block, and
/// relies on a completed write only after a later [#readFence] has found no fence. That read
/// precedes the fence's completion, so the recoverer sees the write.
///
/// Each 512-byte sector starts with the same big-endian record, so a torn rewrite changes nothing
/// and a damaged sector does not hide the fence. Any other content means that there is no fence.
///
///     offset  size  field
///          0     8  magic     "TIDEFENC"
///          8     8  epoch
///         16     4  checksum  CRC32C of bytes [0, 16) and the UTF-8 of volumeId
///
/// @param epoch the writer's epoch; a fence of this or any higher epoch fences it
public record FenceBlock(String volumeId, long position, long epoch) {
  private static final long MAGIC = 0x5449444546454e43L;
  private static final int SECTOR_SIZE_BYTES = 512;
  private static final int EPOCH_OFFSET = 8;
  private static final int CHECKSUM_OFFSET = 16;

  public CompletableFuture<Void> writeFence(BlockVolume volume) {
    ByteBuf block =
        ByteBufAllocator.DEFAULT
            .directBuffer(BlockVolume.BLOCK_SIZE_BYTES)
            .writeZero(BlockVolume.BLOCK_SIZE_BYTES);
    for (int index = 0; index < block.writerIndex(); index += SECTOR_SIZE_BYTES) {
      block.setLong(index, MAGIC).setLong(index + EPOCH_OFFSET, epoch);
      block.setInt(index + CHECKSUM_OFFSET, computeChecksum(block, index));
    }
    return volume.writeBlocks(position, block);
  }

  /** Returns whether the writer is fenced. A failed read confirms nothing. */
  public CompletableFuture<Boolean> readFence(BlockVolume volume) {
    return volume
        .readBlocks(position, BlockVolume.BLOCK_SIZE_BYTES)
        .thenApply(
            block -> {
              try {
                return containsFence(block);
              } finally {
                block.release();
              }
            });
  }

  private boolean containsFence(ByteBuf block) {
    for (int index = block.readerIndex(); index < block.writerIndex(); index += SECTOR_SIZE_BYTES) {
      if (block.getLong(index) == MAGIC
          && block.getLong(index + EPOCH_OFFSET) >= epoch
          && block.getInt(index + CHECKSUM_OFFSET) == computeChecksum(block, index)) {
        return true;
      }
    }
    return false;
  }

  private int computeChecksum(ByteBuf block, int index) {
    var checksum = new CRC32C();
    checksum.update(block.nioBuffer(index, CHECKSUM_OFFSET));
    checksum.update(volumeId.getBytes(UTF_8));
    return (int) checksum.getValue();
  }
}
