package io.tidelog.wal;

/**
 * A region of a volume that is written in a circle. Positions never wrap. A frame crosses a segment
 * boundary only if it is larger than a segment; it then starts one segment and ends another.
 *
 * @param checksumSeed binds the ring's frames to one volume and one WAL
 */
public record Ring(long volumeOffset, int segmentSizeBytes, int segmentCount, long checksumSeed) {
  public long getSizeBytes() {
    return (long) segmentSizeBytes * segmentCount;
  }

  public long getSegmentNumber(long position) {
    return position / segmentSizeBytes;
  }

  public long getSegmentPosition(long segmentNumber) {
    return segmentNumber * segmentSizeBytes;
  }

  /** Returns the bytes from {@code position} to the end of its segment. */
  public int getRemainingBytes(long position) {
    return segmentSizeBytes - (int) (position % segmentSizeBytes);
  }

  /** Returns the first segment boundary at or above {@code position}. */
  long alignToSegment(long position) {
    return getSegmentPosition(Math.ceilDiv(position, segmentSizeBytes));
  }

  /** Returns how many of {@code sizeBytes} from {@code position} precede the ring's wrap. */
  int getContiguousBytes(long position, int sizeBytes) {
    return (int) Math.min(sizeBytes, getSizeBytes() - position % getSizeBytes());
  }

  long toVolumePosition(long position) {
    return volumeOffset + position % getSizeBytes();
  }
}
