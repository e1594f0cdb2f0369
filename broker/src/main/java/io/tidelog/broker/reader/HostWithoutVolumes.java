package io.tidelog.broker.reader;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeHost;
import java.util.concurrent.CompletableFuture;

/** The host of a reader's empty log, which needs no access to the volume back end. */
public final class HostWithoutVolumes implements VolumeHost {
  @Override
  public String getHostId() {
    return "";
  }

  @Override
  public CompletableFuture<BlockVolume> openVolume(String volumeId) {
    return CompletableFuture.failedFuture(
        new IllegalStateException("A reader cannot open volumeId=" + volumeId));
  }
}
