package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The two or three volumes that each receive every frame.
 *
 * @param number counts the sets of one generation from 0
 * @param quorum null for a set of feature level 1: either of its two volumes confirms an entry, and
 *     they have no frame copies
 */
record VolumeSet(long number, List<String> volumeIds, long capacityBytes, @Nullable Quorum quorum) {
  /** {@code writeCount} volumes must confirm an entry. */
  @Since(FeatureLevel.THREE_VOLUME_MIRROR)
  record Quorum(int writeCount) {}

  /** In every set, any two volumes together have every confirmed entry. */
  static final int READ_QUORUM = 2;

  /** A volume's token number, divided by this, is at most the {@code number} that includes it. */
  static final int TOKENS_PER_NUMBER = 2;

  int getWriteQuorum() {
    return quorum == null ? 1 : quorum.writeCount();
  }

  /** Returns how many volumes a restore needs. */
  int getRestoreQuorum() {
    return volumeIds.size() - getWriteQuorum() + 1;
  }

  /** Returns whether a restore can do without one volume. */
  boolean isRedundant() {
    return getWriteQuorum() > 1;
  }

  boolean hasFrameCopies() {
    return quorum != null;
  }

  /** Returns the end of the space for frames, which their copies and the claims follow. */
  long getFrameLimit() {
    long blockCount = FrameClaim.Slot.TAKEOVER.getPosition(this) / BlockVolume.BLOCK_SIZE_BYTES;
    return (hasFrameCopies() ? blockCount / 2 : blockCount) * BlockVolume.BLOCK_SIZE_BYTES;
  }

  /** Returns the capacity without the half that holds the frames' copies. */
  long getUsableBytes() {
    return hasFrameCopies() ? capacityBytes / 2 : capacityBytes;
  }

  /** The volume ids start the hash chain, so no frame of another set is valid on this one. */
  MirrorCursor getStartCursor() {
    return new MirrorCursor(
        this,
        MirrorVolume.FIRST_FRAME_POSITION,
        UUID.nameUUIDFromBytes(String.join(",", volumeIds).getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits());
  }
}
