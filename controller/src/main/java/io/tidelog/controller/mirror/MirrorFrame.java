package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.BlockVolume;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Optional;

/// One committed entry as the mirror stores it. The bytes and the position depend only on the Raft
/// log, so a former leader's late write changes nothing. Big-endian, padded to whole blocks.
///
///     offset  size  field
///          0     8  hash            the first bytes of the SHA-256 of [8, 28 + entrySizeBytes)
///          8     8  previousHash    the hash of the previous frame
///         16     8  index           the entry's Raft index
///         24     4  entrySizeBytes
///         28        the encoded LogEntry
record MirrorFrame(MirrorCursor start, long index, byte[] entry, long hash) {
  private static final int PREVIOUS_HASH_OFFSET = 8;
  private static final int INDEX_OFFSET = 16;
  private static final int ENTRY_SIZE_OFFSET = 24;
  private static final int HEADER_SIZE_BYTES = 28;

  static MirrorFrame of(MirrorCursor start, long index, byte[] entry) {
    byte[] bytes = new MirrorFrame(start, index, entry, 0).encodeFrame();
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(bytes, Long.BYTES, HEADER_SIZE_BYTES + entry.length - Long.BYTES);
      return new MirrorFrame(start, index, entry, ByteBuffer.wrap(digest.digest()).getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static int computeSizeBytes(int entrySizeBytes) {
    return Math.ceilDiv(HEADER_SIZE_BYTES + entrySizeBytes, BlockVolume.BLOCK_SIZE_BYTES)
        * BlockVolume.BLOCK_SIZE_BYTES;
  }

  /** Returns the size of the frame that starts with {@code block}, or 0 if it cannot be valid. */
  static int decodeSizeBytes(MirrorCursor start, byte[] block) {
    var header = ByteBuffer.wrap(block);
    int entrySizeBytes = header.getInt(ENTRY_SIZE_OFFSET);
    boolean plausible =
        header.getLong(PREVIOUS_HASH_OFFSET) == start.previousHash()
            && entrySizeBytes > 0
            && entrySizeBytes <= ConsensusLog.MAX_ENTRY_SIZE_BYTES
            && start.position() + computeSizeBytes(entrySizeBytes)
                <= start.volumeSet().capacityBytes();
    return plausible ? computeSizeBytes(entrySizeBytes) : 0;
  }

  /**
   * Returns the frame in {@code bytes} if it is intact and continues the chain at {@code start}.
   */
  static Optional<MirrorFrame> decodeFrame(MirrorCursor start, byte[] bytes) {
    if (decodeSizeBytes(start, bytes) != bytes.length) {
      return Optional.empty();
    }
    var buffer = ByteBuffer.wrap(bytes);
    byte[] entry = new byte[buffer.getInt(ENTRY_SIZE_OFFSET)];
    buffer.get(HEADER_SIZE_BYTES, entry);
    return Optional.of(of(start, buffer.getLong(INDEX_OFFSET), entry))
        .filter(frame -> frame.hash == buffer.getLong(0));
  }

  int getSizeBytes() {
    return computeSizeBytes(entry.length);
  }

  MirrorCursor getEnd() {
    return new MirrorCursor(start.volumeSet(), start.position() + getSizeBytes(), hash);
  }

  byte[] encodeFrame() {
    return ByteBuffer.allocate(getSizeBytes())
        .putLong(hash)
        .putLong(start.previousHash())
        .putLong(index)
        .putInt(entry.length)
        .put(entry)
        .array();
  }
}
