package io.tidelog.history.format;

import io.tidelog.metadata.history.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/// Maps the positions in the index to those in a stored object. They are equal until blocks are
/// erased. The object then omits their ranges, and begins with this header. Big-endian.
///
///     size  field
///        8  magic       no block begins with its first byte
///        4  sizeBytes   of the stored object
///        4  holeCount
///       8n  holes       the position and size of each omitted range, in order
///        4  checksum    CRC32C of the above
public record ObjectLayout(int sizeBytes, List<Hole> holes) {
  /** A range of positions that the object omits. */
  public record Hole(int position, int sizeBytes) {}

  public static final ObjectLayout DENSE = new ObjectLayout(0, List.of());
  public static final int PREFIX_SIZE_BYTES = 16;
  private static final long MAGIC = 0xFF544C484F4C4553L; // 0xFF, "TLHOLES"
  private static final int MAX_HOLE_COUNT = 1 << 22;

  /** Returns the size of the header, or 0, from an object's first {@link #PREFIX_SIZE_BYTES}. */
  public static int readHeaderSize(ByteBuffer prefix) {
    if (prefix.remaining() < PREFIX_SIZE_BYTES || prefix.getLong(0) != MAGIC) {
      return 0;
    }
    int holeCount = prefix.getInt(PREFIX_SIZE_BYTES - Integer.BYTES);
    if (holeCount <= 0 || holeCount > MAX_HOLE_COUNT) {
      throw new CorruptDataException("The object's header has holeCount=" + holeCount);
    }
    return computeHeaderSize(holeCount);
  }

  /** Decodes the layout from the start of an object, or throws {@link CorruptDataException}. */
  public static ObjectLayout decodeHeader(ByteBuffer content) {
    int checksumIndex = readHeaderSize(content) - Integer.BYTES;
    if (checksumIndex < 0) {
      return DENSE;
    }
    if (checksumIndex + Integer.BYTES > content.remaining()
        || content.getInt(checksumIndex) != computeChecksum(content, checksumIndex)) {
      throw new CorruptDataException("Checksum mismatch in the object's header");
    }
    List<Hole> holes = new ArrayList<>();
    for (int index = PREFIX_SIZE_BYTES; index < checksumIndex; index += 2 * Integer.BYTES) {
      holes.add(new Hole(content.getInt(index), content.getInt(index + Integer.BYTES)));
    }
    return new ObjectLayout(content.getInt(Long.BYTES), holes);
  }

  /** Returns where the block at {@code position} is stored, or -1 if it was erased. */
  public int translatePosition(int position) {
    int storedPosition = position + computeHeaderSize(holes.size());
    for (Hole hole : holes) {
      if (position < hole.position) {
        break;
      }
      if (position - hole.position < hole.sizeBytes) {
        return -1;
      }
      storedPosition -= hole.sizeBytes;
    }
    return storedPosition;
  }

  /**
   * Returns the position, as the index counts it, of the end of an object of {@code storedBytes}.
   */
  public int computeEndPosition(int storedBytes) {
    return storedBytes
        - computeHeaderSize(holes.size())
        + holes.stream().mapToInt(Hole::sizeBytes).sum();
  }

  byte[] encodeHeader() {
    var header = ByteBuffer.allocate(computeHeaderSize(holes.size()));
    if (!holes.isEmpty()) {
      header.putLong(MAGIC).putInt(sizeBytes).putInt(holes.size());
      holes.forEach(hole -> header.putInt(hole.position).putInt(hole.sizeBytes));
      header.putInt(computeChecksum(header, header.position()));
    }
    return header.array();
  }

  private static int computeHeaderSize(int holeCount) {
    return holeCount == 0 ? 0 : PREFIX_SIZE_BYTES + (2 * holeCount + 1) * Integer.BYTES;
  }

  private static int computeChecksum(ByteBuffer content, int sizeBytes) {
    var checksum = new CRC32C();
    checksum.update(content.slice(0, sizeBytes));
    return (int) checksum.getValue();
  }
}
