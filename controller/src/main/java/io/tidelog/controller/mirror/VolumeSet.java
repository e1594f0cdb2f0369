package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.BlockVolume;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * The two or three volumes that each receive every frame. All but one confirm an entry.
 *
 * @param number counts the sets of one generation from 0
 */
record VolumeSet(long number, List<String> volumeIds, long capacityBytes) {
  /** Any two volumes together have every confirmed entry. */
  static final int READ_QUORUM = 2;

  /** A volume's token number, divided by this, is at most the {@code number} that includes it. */
  static final int TOKENS_PER_NUMBER = 2;

  /** Returns whether a restore can do without one volume. Such volumes also have frame copies. */
  boolean isRedundant() {
    return volumeIds.size() > READ_QUORUM;
  }

  /** Returns the end of the space for frames, which their copies and the claims follow. */
  long getFrameLimit() {
    long blockCount = FrameClaim.Slot.TAKEOVER.getPosition(this) / BlockVolume.BLOCK_SIZE_BYTES;
    return (isRedundant() ? blockCount / 2 : blockCount) * BlockVolume.BLOCK_SIZE_BYTES;
  }

  /** Returns the capacity without the half that holds the frames' copies. */
  long getUsableBytes() {
    return isRedundant() ? capacityBytes / 2 : capacityBytes;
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
