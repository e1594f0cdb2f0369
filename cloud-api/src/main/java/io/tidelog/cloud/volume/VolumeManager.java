package io.tidelog.cloud.volume;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The cloud's volume management API. Thread-safe. Calls are idempotent, rate-limited, take seconds,
 * and fail with {@link VolumeException}.
 */
public interface VolumeManager {
  /** A volume and the hosts whose attachment has completed. */
  record VolumeDescription(String volumeId, long capacityBytes, List<String> attachedHostIds) {}

  /** Creates a volume and returns its id. The same {@code clientToken} yields the same volume. */
  CompletableFuture<String> createVolume(String clientToken, long capacityBytes);

  CompletableFuture<Void> attachVolume(String volumeId, String hostId);

  CompletableFuture<Void> detachVolume(String volumeId, String hostId);

  /** Deletes a volume that has no attachment. */
  CompletableFuture<Void> deleteVolume(String volumeId);

  CompletableFuture<List<VolumeDescription>> listVolumes();
}
