package io.tidelog.cloud.device;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The first block of every device of a pool: a line of text with the catalog's and the device's
 * serial number. It never changes, so concurrent and late writes of it are harmless. It also
 * exposes a device that is listed under two names.
 */
record DeviceLabel(String catalogSerial, String serial) {
  static final int SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;

  /** Covers the catalog's slots, and the signatures of partition tables and file systems. */
  private static final int BLANK_SIZE_BYTES = 8 << 20;

  /** Labels a blank device. Fails with REJECTED, and writes nothing, if it has other contents. */
  void claimDevice(SharedDevice device) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment label = arena.allocate(SIZE_BYTES, SIZE_BYTES);
      label.setString(
          0, "Tidelog device pool, catalog=" + catalogSerial + ", serial=" + serial + "\n");
      if (hasPrefix(device, label, arena)) {
        return;
      }
      if (hasPrefix(device, arena.allocate(BLANK_SIZE_BYTES), arena)) {
        device.writeBytes(0, label);
      }
      // Another host may have labeled the device between the two reads.
      if (!hasPrefix(device, label, arena)) {
        throw new VolumeException(
            Kind.REJECTED,
            "The device with serial=%s neither has the label of volume.device.catalog=%s nor starts with 8 MiB of zeros"
                .formatted(serial, catalogSerial));
      }
    }
  }

  private static boolean hasPrefix(SharedDevice device, MemorySegment expected, Arena arena) {
    if (device.getCapacityBytes() < expected.byteSize()) {
      return false;
    }
    MemorySegment actual = arena.allocate(expected.byteSize(), SIZE_BYTES);
    device.readBytes(0, actual);
    return actual.mismatch(expected) < 0;
  }
}
