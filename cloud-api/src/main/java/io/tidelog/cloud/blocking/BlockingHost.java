package io.tidelog.cloud.blocking;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeHost;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A host whose {@code opener} blocks, and therefore runs on {@code executor}. */
public record BlockingHost(
    String hostId, BlockingExecutor executor, Function<String, BlockVolume> opener)
    implements VolumeHost {
  @Override
  public String getHostId() {
    return hostId;
  }

  @Override
  public CompletableFuture<BlockVolume> openVolume(String volumeId) {
    return executor.submitCall(() -> opener.apply(volumeId));
  }

  @Override
  public void close() {
    executor.close();
  }
}
