package io.tidelog.cloud.volume;

import java.util.concurrent.CompletableFuture;

/** The volumes that are attached to one host. Thread-safe. */
public interface VolumeHost extends AutoCloseable {
  String getHostId();

  /** Opens an attached volume, which the caller closes. */
  CompletableFuture<BlockVolume> openVolume(String volumeId);

  @Override
  default void close() {}
}
