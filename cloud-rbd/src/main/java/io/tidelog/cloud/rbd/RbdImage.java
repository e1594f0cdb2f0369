package io.tidelog.cloud.rbd;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidelog.cloud.blocking.BlockingDevice;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * An open image, whose first block is a label with its name.
 *
 * <p>Ceph removes an image although a paused client has it open. That client's reads then succeed
 * and return zeros, which would look like a fence block without a fence. A read near the start
 * therefore includes the label, in the same atomic object read, and fails without it.
 */
final class RbdImage implements BlockingDevice {
  static final int LABEL_SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;

  /** A read that ends at or below this position includes the label. */
  private static final int VERIFIED_END_POSITION = 8 * BlockVolume.BLOCK_SIZE_BYTES;

  private final Ceph ceph;
  private final String name;
  private final MemorySegment label;
  private final MemorySegment image;

  RbdImage(RadosPool pool, String name) {
    this.name = name;
    ceph = pool.ceph;
    label = Arena.ofAuto().allocate(LABEL_SIZE_BYTES);
    label.setString(0, name);
    image =
        Ceph.receivePointer(
            output ->
                Ceph.checkResult(
                    "Opening the image " + name,
                    ceph.callUnchecked(
                        "rbd_open", pool.context, name, output, MemorySegment.NULL)));
  }

  /** The image's own configuration overrides that of the pool, which may enable a cache. */
  void initializeImage() {
    ceph.callChecked("rbd_metadata_set", image, "conf_rbd_cache", "false");
    ceph.callChecked("rbd_metadata_set", image, "conf_rbd_persistent_cache_mode", "disabled");
    ceph.callChecked("rbd_metadata_set", image, "conf_rbd_read_from_replica_policy", "default");
    writeBytes(0, label);
    ceph.callChecked("rbd_flush", image);
  }

  void verifyLabel() {
    readBytes(LABEL_SIZE_BYTES, MemorySegment.NULL);
  }

  @Override
  public long getCapacityBytes() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment sizeBytes = arena.allocate(JAVA_LONG);
      ceph.callChecked("rbd_get_size", image, sizeBytes);
      return sizeBytes.get(JAVA_LONG, 0);
    }
  }

  @Override
  public void writeBytes(long position, MemorySegment buffer) {
    ceph.transferBytes("rbd_write", image, position, buffer);
  }

  @Override
  public void readBytes(long position, MemorySegment buffer) {
    long endPosition = position + buffer.byteSize();
    if (endPosition > VERIFIED_END_POSITION) {
      ceph.transferBytes("rbd_read", image, position, buffer);
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment prefix = arena.allocate(endPosition);
      ceph.transferBytes("rbd_read", image, 0, prefix);
      if (prefix.asSlice(0, LABEL_SIZE_BYTES).mismatch(label) >= 0) {
        throw new VolumeException(
            Kind.NOT_FOUND,
            "The image " + name + " has been removed, or Tidelog did not create it");
      }
      buffer.copyFrom(prefix.asSlice(position));
    }
  }

  @Override
  public void close() {
    ceph.callVoid("rbd_close", image);
  }
}
