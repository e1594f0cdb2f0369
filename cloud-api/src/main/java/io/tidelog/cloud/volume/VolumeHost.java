package io.tidelog.cloud.volume;

import io.tidelog.common.VolumeServiceList;
import java.util.concurrent.CompletableFuture;

/** The volumes that are attached to one host. Thread-safe. */
public interface VolumeHost extends AutoCloseable {
  String getHostId();

  /** Opens an attached volume, which the caller closes. */
  CompletableFuture<BlockVolume> openVolume(String volumeId);

  /** Applies the list of volume services from the controllers' state. */
  default void updateRoutes(VolumeServiceList stored) {}

  @Override
  default void close() {}
}
