package io.tidelog.history.format;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/// The framing of every extent, index page, usage table and footer. Big-endian.
///
///     size  field
///        n  payload
///        1  encoding  1 for plain bytes, 2 for a zstd frame
///        4  checksum  CRC32C of writerEpoch (8), sequence (8), position (4), payload and encoding
///
/// The checksum includes the block's location, so a block from elsewhere does not pass.
public final class Blocks {
  private static final byte PLAIN_ENCODING = 1;
  private static final byte ZSTD_ENCODING = 2;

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

  static byte[] createTrailer(BlockPayload payload, CRC32C payloadChecksum) {
    byte encoding =
        payload.getDataSizeBytes() == payload.getSizeBytes() ? PLAIN_ENCODING : ZSTD_ENCODING;
    payloadChecksum.update(encoding);
    return ByteBuffer.allocate(BlockLocation.TRAILER_SIZE_BYTES)
        .put(encoding)
        .putInt((int) payloadChecksum.getValue())
        .array();
  }

  /**
   * Returns the stored payload of the block that starts at {@code index}, as an unretained slice.
   *
   * @throws CorruptDataException if the checksum or the encoding is wrong
   */
  public static ByteBuf verifyBlock(ByteBuf buffer, int index, BlockLocation location) {
    int payloadSizeBytes = location.getPayloadSizeBytes();
    CRC32C checksum = startChecksum(location);
    checksum.update(buffer.nioBuffer(index, payloadSizeBytes + 1));
    if ((int) checksum.getValue() != buffer.getInt(index + payloadSizeBytes + 1)) {
      throw new CorruptDataException("Checksum mismatch in " + location);
    }
    byte encoding = buffer.getByte(index + payloadSizeBytes);
    if (encoding != PLAIN_ENCODING && encoding != ZSTD_ENCODING) {
      throw new CorruptDataException("Unsupported encoding=" + encoding + " in " + location);
    }
    return buffer.slice(index, payloadSizeBytes);
  }

  /** Like {@link #verifyBlock}, but returns the decompressed payload, which the caller releases. */
  public static ByteBuf decodeBlock(ByteBuf buffer, int index, BlockLocation location) {
    ByteBuf stored = verifyBlock(buffer, index, location);
    return buffer.getByte(index + stored.readableBytes()) == PLAIN_ENCODING
        ? stored.retain()
        : decompressPayload(stored, location);
  }

  /** Returns the content of a verified zstd payload, which the caller releases. */
  public static ByteBuf decompressPayload(ByteBuf stored, BlockLocation location) {
    try {
      return stored.isDirect()
          ? decompressDirectBuffer(stored)
          : Unpooled.wrappedBuffer(decompressArray(ByteBufUtil.getBytes(stored)));
    } catch (ZstdException | IllegalArgumentException e) {
      throw new CorruptDataException("Invalid zstd frame in " + location + ": " + e.getMessage());
    }
  }

  /** Streams the content of a verified payload. Closing the stream releases {@code payload}. */
  public static InputStream openPayload(ByteBuf payload, long dataSizeBytes) throws IOException {
    var input = new ByteBufInputStream(payload, /* releaseOnClose= */ true);
    return payload.readableBytes() == dataSizeBytes
        ? input
        : new BufferedInputStream(
            new ZstdInputStreamNoFinalizer(input, RecyclingBufferPool.INSTANCE));
  }

  private static byte[] decompressArray(byte[] frame) {
    return Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame));
  }

  private static ByteBuf decompressDirectBuffer(ByteBuf frame) {
    int sizeBytes = (int) Zstd.getFrameContentSize(frame.nioBuffer());
    ByteBuf data = frame.alloc().directBuffer(sizeBytes, sizeBytes);
    try {
      return data.writerIndex(Zstd.decompress(data.nioBuffer(0, sizeBytes), frame.nioBuffer()))
          .retain();
    } finally {
      data.release();
    }
  }
}
