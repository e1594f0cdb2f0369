package io.tidelog.controller.mirror;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * Two volumes that each receive every frame.
 *
 * @param number counts the pairs of one generation from 0
 */
record MirrorPair(long number, List<String> volumeIds, long capacityBytes) {
  static final int VOLUME_COUNT = 2;

  /** Returns the end of the space for frames, which the blocks of the claims follow. */
  long getFrameLimit() {
    return FrameClaim.Slot.TAKEOVER.getPosition(this);
  }

  /** The volume ids start the hash chain, so no frame of another pair is valid on this one. */
  MirrorCursor getStartCursor() {
    return new MirrorCursor(
        this,
        MirrorVolume.FIRST_FRAME_POSITION,
        UUID.nameUUIDFromBytes(String.join(",", volumeIds).getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits());
  }
}
