package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Scheduler;

/**
 * Tells a lost mirror from a wrong address, pool or region: the cluster's storage has other volumes
 * of the cluster. Confined to the scheduler.
 */
final class VolumeStorageCheck {
  private static final long INTERVAL_MS = 2_000;

  private final Scheduler scheduler;
  private final VolumeManager manager;
  private boolean listingDue = true;
  private boolean completed;
  private boolean verified;

  VolumeStorageCheck(Scheduler scheduler, VolumeManager manager) {
    this.scheduler = scheduler;
    this.manager = manager;
  }

  void listVolumesIfDue(String clusterId) {
    if (listingDue && !verified) {
      listingDue = false;
      scheduler.onCompletion(
          manager.listVolumes(),
          volumes ->
              recordResult(
                  volumes.stream().anyMatch(volume -> volume.clientToken().contains(clusterId))),
          _ -> recordResult(false));
    }
  }

  boolean hasResult() {
    return completed;
  }

  boolean isVerified() {
    return verified;
  }

  private void recordResult(boolean found) {
    completed = true;
    verified = found;
    scheduler.scheduleMs(INTERVAL_MS, () -> listingDue = true);
  }
}
