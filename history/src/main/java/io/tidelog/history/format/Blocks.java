package io.tidelog.history.format;

import io.netty.buffer.ByteBuf;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/// The framing of every extent, index page, ledger and footer. Big-endian.
///
///     size  field
///        n  payload
///        1  version
///        4  checksum  CRC32C of writerEpoch (8), sequence (8), position (4), payload and version
///
/// The checksum includes the block's location, so a block from elsewhere does not pass.
public final class Blocks {
  static final byte VERSION = 1;

  private Blocks() {}

  /** Returns the checksum that the payload of the block at {@code location} continues. */
  static CRC32C startChecksum(BlockLocation location) {
    var checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(location.objectId().writerEpoch())
            .putLong(location.objectId().sequence())
            .putInt(location.position())
            .array());
    return checksum;
  }

  static byte[] createTrailer(CRC32C payloadChecksum) {
    payloadChecksum.update(VERSION);
    return ByteBuffer.allocate(BlockLocation.TRAILER_SIZE_BYTES)
        .put(VERSION)
        .putInt((int) payloadChecksum.getValue())
        .array();
  }

  /**
   * Returns the payload of the block that starts at {@code index}, as an unretained slice.
   *
   * @throws CorruptDataException if the checksum or the version is wrong
   */
  public static ByteBuf verifyBlock(ByteBuf buffer, int index, BlockLocation location) {
    int payloadSizeBytes = location.getPayloadSizeBytes();
    CRC32C checksum = startChecksum(location);
    checksum.update(buffer.nioBuffer(index, payloadSizeBytes + 1));
    if ((int) checksum.getValue() != buffer.getInt(index + payloadSizeBytes + 1)) {
      throw new CorruptDataException("Checksum mismatch in " + location);
    }
    byte version = buffer.getByte(index + payloadSizeBytes);
    if (version != VERSION) {
      throw new CorruptDataException("Unsupported version=" + version + " in " + location);
    }
    return buffer.slice(index, payloadSizeBytes);
  }
}
