package io.tidelog.emulator.volume.model;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.volumeservice.IoExecutor;
import io.tidelog.volumeservice.IoTarget;
import io.tidelog.volumeservice.VolumeStorage;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Adds a cloud's latency and the injected faults to admitted I/O. Confined to the scheduler. */
final class CloudIoExecutor extends IoExecutor {
  private static final long MAX_REORDERING_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final FaultInjector faults;
  private final LatencyModel latencyModel;

  CloudIoExecutor(
      Scheduler scheduler,
      RandomGenerator random,
      VolumeStorage storage,
      FaultInjector faults,
      LatencyModel latencyModel) {
    super(scheduler, storage);
    this.scheduler = scheduler;
    this.random = random;
    this.faults = faults;
    this.latencyModel = latencyModel;
  }

  /** Charges one request, and returns a reply that waits for the rest of its modeled duration. */
  @Override
  protected Consumer<VolumeResponse> admitRequest(
      IoTarget target, int sizeBytes, Consumer<VolumeResponse> reply) {
    long timeNs = scheduler.getTimeNs();
    long deadlineNs = timeNs + latencyModel.reserveDurationNs(target, sizeBytes, timeNs);
    return response -> {
      long remainingNs = deadlineNs - scheduler.getTimeNs();
      if (remainingNs > 0) {
        scheduler.scheduleNs(remainingNs, () -> reply.accept(response));
      } else {
        reply.accept(response);
      }
    };
  }

  @Override
  protected void scheduleWrite(IoTarget target, Runnable action) {
    Runnable start = () -> faults.runUnlessHeld(VolumeFault.LATE_WRITE, target, action);
    if (faults.drawFault(VolumeFault.REORDERED_WRITE, target)) {
      scheduler.scheduleNs(random.nextLong(MAX_REORDERING_DELAY_NS), start);
    } else {
      start.run();
    }
  }

  @Override
  protected void executeRead(
      IoTarget target, DeviceCommand.Read read, Consumer<VolumeResponse> reply) {
    // The delay comes first, so that throttled reads hold no buffers.
    scheduler.scheduleNs(
        latencyModel.reserveDurationNs(target, read.sizeBytes(), scheduler.getTimeNs()),
        () -> {
          if (faults.drawFault(VolumeFault.READ_ERROR, target)) {
            reply.accept(FaultInjector.createResponse(VolumeFault.READ_ERROR));
          } else {
            super.executeRead(target, read, reply);
          }
        });
  }

  @Override
  protected CompletableFuture<VolumeResponse> storeData(
      IoTarget target, DeviceCommand.Write write) {
    ByteBuf data = write.data();
    if (write.position() + data.readableBytes() > VolumeStorage.PREALLOCATED_BYTES
        && faults.drawFault(VolumeFault.DISK_FULL, target)) {
      return CompletableFuture.completedFuture(FaultInjector.createResponse(VolumeFault.DISK_FULL));
    }
    if (!faults.drawFault(VolumeFault.TORN_WRITE, target)) {
      return super.storeData(target, write);
    }
    var blockWrites = new ArrayList<CompletableFuture<VolumeResponse>>();
    for (int offset = 0; offset < data.readableBytes(); offset += BlockVolume.BLOCK_SIZE_BYTES) {
      if (random.nextBoolean()) {
        ByteBuf block = data.slice(data.readerIndex() + offset, BlockVolume.BLOCK_SIZE_BYTES);
        blockWrites.add(
            super.storeData(target, new DeviceCommand.Write(write.position() + offset, block)));
      }
    }
    return Completions.awaitAll(blockWrites)
        .thenApply(_ -> FaultInjector.createResponse(VolumeFault.TORN_WRITE));
  }
}
