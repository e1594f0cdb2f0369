package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * One step of a ring, which each replica confirms after all earlier steps of that ring. One without
 * parts that changes no marker only checks the fence.
 *
 * @param parts of its frame, which all replicas share
 * @param markers the positions that a marker must have reached at its confirmation
 */
record RingWrite(Ring ring, List<Part> parts, WalMarkers markers) {
  /** A contiguous range of the volume. {@code data} is valid only during the submission. */
  record Part(long volumePosition, ByteBuf data) {}

  /** The parts of a larger frame are transferred and stored in parallel. */
  private static final int MAX_PART_SIZE_BYTES = 512 << 10;

  /** Returns slices of {@code frame}, without retaining it. */
  static List<Part> splitFrame(Ring ring, long position, ByteBuf frame) {
    List<Part> parts = new ArrayList<>(1);
    int index = 0;
    while (index < frame.writerIndex()) {
      int sizeBytes =
          ring.getContiguousBytes(
              position + index, Math.min(MAX_PART_SIZE_BYTES, frame.writerIndex() - index));
      parts.add(new Part(ring.toVolumePosition(position + index), frame.slice(index, sizeBytes)));
      index += sizeBytes;
    }
    return parts;
  }
}
