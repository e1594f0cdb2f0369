package io.tidelog.volumeservice;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.ServiceDisk;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where a {@link VolumeService} keeps its volumes. Futures complete on any thread. */
public interface VolumeStorage {
  /** The prefix that is allocated at creation, so that a full disk accepts a fence block. */
  int PREALLOCATED_BYTES = 3 * BlockVolume.BLOCK_SIZE_BYTES;

  /** Durably creates a volume that reads as zeros, or replaces the state of an existing one. */
  void saveState(VolumeState state) throws IOException;

  /** Like {@link #saveState} for a new volume, but may leave the allocation to another thread. */
  default CompletableFuture<Void> createVolume(VolumeState state) throws IOException {
    saveState(state);
    return CompletableFuture.completedFuture(null);
  }

  void deleteVolume(String volumeId) throws IOException;

  /** Durably writes the readable bytes of {@code data}, which the caller keeps until completion. */
  CompletableFuture<Void> writeBlocks(String volumeId, long position, ByteBuf data);

  /** The caller releases the result. */
  CompletableFuture<ByteBuf> readBlocks(String volumeId, long position, int sizeBytes);

  /** Returns null if the storage has no limit and no failures to report. */
  default @Nullable ServiceDisk describeDisk() {
    return null;
  }
}
