package io.tidelog.cloud.service;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.Scheduler;
import io.tidelog.volumeservice.VolumeState;
import io.tidelog.volumeservice.VolumeStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Sparse in-memory volumes. A write takes effect after a short random delay. */
public final class MemoryVolumeStorage implements VolumeStorage {
  private static final int BLOCK_SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;
  private static final long MAX_WRITE_DELAY_NS = 300_000;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<String, NavigableMap<Long, byte[]>> blocksByVolumeId = new HashMap<>();
  private final Map<String, VolumeState> statesByVolumeId = new TreeMap<>();
  private long readCount;
  private long readBytes;

  MemoryVolumeStorage(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  public long getReadCount() {
    return readCount;
  }

  public long getReadBytes() {
    return readBytes;
  }

  /** Returns the live blocks of a volume by position, which a test may inspect or corrupt. */
  public Map<Long, byte[]> getBlocks(String volumeId) {
    return blocksByVolumeId.getOrDefault(volumeId, new TreeMap<>());
  }

  public List<VolumeState> getStates() {
    return List.copyOf(statesByVolumeId.values());
  }

  @Override
  public void saveState(VolumeState state) {
    statesByVolumeId.put(state.volumeId(), state);
    blocksByVolumeId.putIfAbsent(state.volumeId(), new TreeMap<>());
  }

  @Override
  public void deleteVolume(String volumeId) {
    statesByVolumeId.remove(volumeId);
    blocksByVolumeId.remove(volumeId);
  }

  @Override
  public CompletableFuture<Void> writeBlocks(String volumeId, long position, ByteBuf data) {

    return CompletableFuture.runAsync(
        () -> {
          for (int offset = 0; offset < data.readableBytes(); offset += BLOCK_SIZE_BYTES) {
            byte[] block = new byte[BLOCK_SIZE_BYTES];
            data.getBytes(data.readerIndex() + offset, block);
            getExistingBlocks(volumeId).put(position + offset, block);
          }
        },
        task -> scheduler.scheduleNs(random.nextLong(MAX_WRITE_DELAY_NS), task));
  }

  @Override
  public CompletableFuture<ByteBuf> readBlocks(String volumeId, long position, int sizeBytes) {
    readCount++;
    readBytes += sizeBytes;
    return CompletableFuture.supplyAsync(
        () -> {
          ByteBuf data = Unpooled.wrappedBuffer(new byte[sizeBytes]);
          getExistingBlocks(volumeId)
              .subMap(position, position + sizeBytes)
              .forEach(
                  (blockPosition, block) -> data.setBytes((int) (blockPosition - position), block));
          return data;
        },
        scheduler);
  }

  private NavigableMap<Long, byte[]> getExistingBlocks(String volumeId) {
    return requireNonNull(blocksByVolumeId.get(volumeId), "The volume has been deleted");
  }
}
