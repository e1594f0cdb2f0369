package io.tidelog.wal;

/**
 * A region of a volume that is written in a circle. Positions never wrap, and a frame never crosses
 * a segment boundary.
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

  long toVolumePosition(long position) {
    return volumeOffset + position % getSizeBytes();
  }
}
