package io.tidelog.cloud.rbd;

import io.tidelog.cloud.blocking.BlockingVolume;
import io.tidelog.cloud.volume.VolumeException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * An image on a connection of its own, so that a blocklist entry fences only this volume.
 *
 * <p>A holder stores its address under its epoch, and then blocklists the lower epochs. Of two
 * concurrent holders, at least one sees the other. RBD's own lock has no epoch, and both it and
 * image metadata notify the other clients, which waits for a paused one.
 */
final class RbdVolume extends BlockingVolume {
  private static final String HOLDER_PREFIX = "holder.";

  private final RadosPool pool;
  private final String stateObjectName;

  private RbdVolume(RadosPool pool, RbdImage image, String volumeId) {
    super(
        volumeId,
        image,
        RbdImage.LABEL_SIZE_BYTES,
        image.getCapacityBytes() - RbdImage.LABEL_SIZE_BYTES,
        () -> {
          image.close();
          pool.close();
        });
    this.pool = pool;
    stateObjectName = RbdManager.getStateObjectName(volumeId);
  }

  /** Takes over {@code pool}. Blocks. */
  static RbdVolume openVolume(RadosPool pool, String volumeId) {
    RbdImage image = null;
    try {
      image = new RbdImage(pool, volumeId);
      image.verifyLabel();
      return new RbdVolume(pool, image, volumeId);
    } catch (VolumeException e) {
      if (image != null) {
        image.close();
      }
      pool.close();
      throw e;
    }
  }

  @Override
  public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
    return executor.submitCall(
        () -> {
          String address = pool.getAddress();
          pool.setAttribute(stateObjectName, HOLDER_PREFIX + epoch, address);
          Map<String, String> addressByEpoch = pool.readAttributes(stateObjectName, HOLDER_PREFIX);
          if (addressByEpoch.keySet().stream().anyMatch(other -> Long.parseLong(other) > epoch)) {
            return ReservationOutcome.SUPERSEDED;
          }
          addressByEpoch.forEach(
              (otherEpoch, otherAddress) -> {
                if (!otherAddress.equals(address)) {
                  pool.blocklistAddress(otherAddress);
                  pool.removeAttribute(stateObjectName, HOLDER_PREFIX + otherEpoch);
                }
              });
          return ReservationOutcome.RESERVED;
        });
  }
}
