package io.tidelog.cloud.device;

import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What one host has written to the catalog.
 *
 * @param sequenceNumber counts the writes of this slot
 * @param openSerials the devices that a process of this host may have open
 */
@Stored("device-catalog-slot")
record CatalogSlot(
    String hostId,
    long sequenceNumber,
    Map<String, Allocation> allocationsBySerial,
    Set<String> openSerials) {
  static final int SIZE_BYTES = 48 << 10;
  static final CatalogSlot EMPTY = new CatalogSlot("", 0, Map.of(), Set.of());

  /** A CRC32C of all that follows it, the format version and the payload's size. */
  private static final int HEADER_SIZE_BYTES = 12;

  private static final RecordCodec<CatalogSlot> CODEC = RecordCodec.of(CatalogSlot.class);

  /** Returns null if the copy is torn or damaged. */
  static @Nullable CatalogSlot decodeSlot(ByteBuffer copy) {
    int payloadSizeBytes = copy.getInt(8);
    if (copy.getLong(0) == 0 && payloadSizeBytes == 0) {
      return EMPTY;
    }
    if (payloadSizeBytes < 0
        || payloadSizeBytes > SIZE_BYTES - HEADER_SIZE_BYTES
        || copy.getInt(0) != computeChecksum(copy, payloadSizeBytes)) {
      return null;
    }
    if (!FormatVersion.isReadable(copy.getInt(4))) {
      throw new VolumeException(
          Kind.REJECTED, "The catalog has the unknown formatVersion=" + copy.getInt(4));
    }
    byte[] payload = new byte[payloadSizeBytes];
    copy.get(HEADER_SIZE_BYTES, payload);
    return CODEC.decodeValue(payload);
  }

  void encodeSlot(ByteBuffer copy) {
    byte[] payload = CODEC.encodeValue(this);
    if (payload.length > SIZE_BYTES - HEADER_SIZE_BYTES) {
      throw new VolumeException(
          Kind.REJECTED,
          "The catalog slot of hostId=%s exceeds %d bytes".formatted(hostId, SIZE_BYTES));
    }
    copy.putInt(4, FormatVersion.CURRENT).putInt(8, payload.length).put(HEADER_SIZE_BYTES, payload);
    copy.putInt(0, computeChecksum(copy, payload.length));
  }

  private static int computeChecksum(ByteBuffer copy, int payloadSizeBytes) {
    var checksum = new CRC32C();
    checksum.update(
        copy.slice(Integer.BYTES, HEADER_SIZE_BYTES - Integer.BYTES + payloadSizeBytes));
    return (int) checksum.getValue();
  }
}
