package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The same range of a ring, as one or more replicas have it. A complete frame of any copy counts.
 * Complete frames that differ were damaged under a valid checksum, and the majority decides.
 *
 * @param buffers each starts at {@code startPosition}
 */
record FrameCopies(Ring ring, long startPosition, Collection<ByteBuf> buffers) {
  private static final Logger LOG = LoggerFactory.getLogger(FrameCopies.class);

  long getEndPosition() {
    return startPosition + getLongestBuffer().writerIndex();
  }

  /**
   * Visits the consecutive frames that start below {@code endPosition}, all in the same buffer, and
   * returns the position after them.
   */
  @SuppressWarnings("ReferenceEquality") // The equals method compares contents.
  long visitFrames(long endPosition, RingReader.FrameVisitor visitor) {
    ByteBuf merged = getLongestBuffer();
    long position = startPosition;
    ByteBuf source;
    while (position < endPosition && (source = selectCopy(position)) != null) {
      int index = (int) (position - startPosition);
      Frames.verifyVersion(source, index);
      int payloadSizeBytes = Frames.getPayloadSizeBytes(source, index);
      if (source != merged) {
        merged.setBytes(index, source, index, Frames.HEADER_SIZE_BYTES + payloadSizeBytes);
      }
      visitor.visitFrame(position, merged, index + Frames.HEADER_SIZE_BYTES, payloadSizeBytes);
      position = Frames.getNextPosition(merged, index, ring);
    }
    return position;
  }

  /** Returns whether some copy has each frame that starts below {@code endPosition}. */
  boolean coversRange(long endPosition) {
    long position = startPosition;
    while (position < endPosition) {
      List<ByteBuf> copies = listCompleteCopies(position);
      if (copies.isEmpty()) {
        return false;
      }
      position = Frames.getNextPosition(copies.getFirst(), (int) (position - startPosition), ring);
    }
    return true;
  }

  /** Returns whether any block of any copy starts the frame of its position, complete or not. */
  boolean hasAnyHeader() {
    for (ByteBuf buffer : buffers) {
      for (int index = 0; index < buffer.writerIndex(); index += BlockVolume.BLOCK_SIZE_BYTES) {
        if (Frames.hasHeader(buffer, index, ring, startPosition + index)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Throws if a frame states that the one at {@code holePosition} was confirmed. */
  void checkNoFrameCoversHole(long holePosition) {
    for (ByteBuf buffer : buffers) {
      for (int index = (int) Math.max(0, holePosition - startPosition);
          index < buffer.writerIndex();
          index += BlockVolume.BLOCK_SIZE_BYTES) {
        if (Frames.isValid(buffer, index, ring, startPosition + index)
            && Frames.getConfirmedPosition(buffer, index) > holePosition) {
          throw new CorruptWalException(
              "Invalid frame at position=%d, below confirmedPosition=%d",
              holePosition, Frames.getConfirmedPosition(buffer, index));
        }
      }
    }
  }

  private ByteBuf getLongestBuffer() {
    return Collections.max(buffers, Comparator.comparingInt(ByteBuf::writerIndex));
  }

  private List<ByteBuf> listCompleteCopies(long position) {
    long index = position - startPosition;
    return buffers.stream()
        .filter(
            buffer ->
                index < buffer.writerIndex()
                    && Frames.isComplete(buffer, (int) index, ring, position))
        .toList();
  }

  private @Nullable ByteBuf selectCopy(long position) {
    List<ByteBuf> copies = listCompleteCopies(position);
    if (copies.size() <= 1) {
      return copies.isEmpty() ? null : copies.getFirst();
    }
    int index = (int) (position - startPosition);
    List<ByteBuf> frames = copies.stream().map(copy -> Frames.sliceFrame(copy, index)).toList();
    for (int copyIndex = 0; copyIndex < frames.size(); copyIndex++) {
      int equalCount = Collections.frequency(frames, frames.get(copyIndex));
      if (2 * equalCount > frames.size()) {
        if (equalCount < frames.size()) {
          LOG.warn("Ignoring a replica's changed frame at position={} of {}", position, ring);
        }
        return copies.get(copyIndex);
      }
    }
    throw new CorruptWalException(
        "The %d copies of the frame at position=%d differ", copies.size(), position);
  }
}
