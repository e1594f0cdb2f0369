package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.BlockVolume;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.zip.CRC32C;

/// A leader's announcement of a frame that it may write. Two leaders whose logs differ, because of
/// a copied or an older disk, would otherwise overwrite each other's frames.
///
/// A leader writes its [Slot#WRITE] claim, reads the other slot, and then writes frames. A leader
/// with an unverified log first writes its [Slot#TAKEOVER] claim and then reads the other slot. At
/// least one of the two therefore finds a frame that its log lacks, and stops. A delayed write of
/// an older claim can replace the newest one. Three volumes therefore also get a copy of each frame
/// with its claim, at a position that no other frame of that log uses.
///
/// Each 512-byte sector starts with the same big-endian record, so a damaged one hides no claim.
///
///     offset  size  field
///          0     8  position
///          8     8  hash
///         16     8  confirmedIndex
///         24     4  checksum        CRC32C of bytes [0, 24) and the UTF-8 of volumeId
///
/// @param confirmedIndex the last entry that had taken effect, which a restore must reach
record FrameClaim(long position, long hash, long confirmedIndex) {
  /** The blocks that hold a claim, counted from the end of the volume. */
  enum Slot {
    /** The last frame of the next write. */
    WRITE,
    /** The first frame of a leader that no majority has verified. */
    TAKEOVER;

    long getPosition(VolumeSet volumeSet) {
      return (volumeSet.capacityBytes() / BlockVolume.BLOCK_SIZE_BYTES
              - 1
              - (this == WRITE ? 0 : 1))
          * BlockVolume.BLOCK_SIZE_BYTES;
    }
  }

  private static final int SECTOR_SIZE_BYTES = 512;
  private static final int CHECKSUM_OFFSET = 24;

  static FrameClaim of(MirrorFrame frame, MirroredState state) {
    return new FrameClaim(frame.start().position(), frame.hash(), state.getAppliedIndex());
  }

  /** Returns empty for any other content, since a new volume's is arbitrary. */
  static Optional<FrameClaim> decodeClaim(String volumeId, byte[] block) {
    for (int index = 0; index < block.length; index += SECTOR_SIZE_BYTES) {
      ByteBuffer buffer = ByteBuffer.wrap(block).position(index);
      var claim = new FrameClaim(buffer.getLong(), buffer.getLong(), buffer.getLong());
      if (buffer.getInt() == computeChecksum(volumeId, block, index)) {
        return Optional.of(claim);
      }
    }
    return Optional.empty();
  }

  byte[] encodeClaim(String volumeId) {
    var buffer = ByteBuffer.allocate(BlockVolume.BLOCK_SIZE_BYTES);
    for (int index = 0; index < buffer.capacity(); index += SECTOR_SIZE_BYTES) {
      buffer.position(index).putLong(position).putLong(hash).putLong(confirmedIndex);
      buffer.putInt(computeChecksum(volumeId, buffer.array(), index));
    }
    return buffer.array();
  }

  /**
   * Returns whether the log of {@code state} lacks the frame. A claim of a position that is already
   * confirmed is obsolete, since its writer has found the confirmed frame or its claim.
   */
  boolean conflictsWith(MirroredState state) {
    return position >= state.getAppliedCursor().position()
        && state.getUnconfirmedFrames().stream().noneMatch(frame -> frame.hash() == hash);
  }

  private static int computeChecksum(String volumeId, byte[] block, int index) {
    var checksum = new CRC32C();
    checksum.update(block, index, CHECKSUM_OFFSET);
    checksum.update(volumeId.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }
}
