package io.tidelog.cloud.volume;

import java.util.concurrent.CompletableFuture;

/** The volumes that are attached to one host. Thread-safe. */
public interface VolumeHost {
  String getHostId();

  /** Opens an attached volume under a host-local exclusive lock, held until close or exit. */
  CompletableFuture<BlockVolume> openVolume(String volumeId);
}
