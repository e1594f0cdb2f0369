package io.tidelog.emulator.volume.model;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.emulator.volume.model.FaultInjector.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Executes admitted reads and writes with their latency and faults. Confined to the scheduler. */
final class IoExecutor {
  private static final long MAX_REORDERING_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int READ_ATTEMPT_COUNT = 3;
  private static final long READ_RETRY_DELAY_MS = 100;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final VolumeStorage storage;
  private final FaultInjector faults;
  private final LatencyModel latencyModel;

  IoExecutor(
      Scheduler scheduler,
      RandomGenerator random,
      VolumeStorage storage,
      FaultInjector faults,
      LatencyModel latencyModel) {
    this.scheduler = scheduler;
    this.random = random;
    this.storage = storage;
    this.faults = faults;
    this.latencyModel = latencyModel;
  }

  /** Takes over the data. {@code reply} runs once the write can no longer change the volume. */
  void executeWrite(Target target, DeviceCommand.Write write, Consumer<VolumeResponse> reply) {
    Consumer<VolumeResponse> delayedReply = delayReply(target, write.data().readableBytes(), reply);
    runAfterWriteFaults(target, () -> storeWrite(target, write, delayedReply));
  }

  /** Charges one request, and returns a reply that waits for the rest of its modeled duration. */
  Consumer<VolumeResponse> delayReply(
      Target target, int sizeBytes, Consumer<VolumeResponse> reply) {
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

  /** Takes over the data, and stores it without a modeled delay. */
  void storeWrite(Target target, DeviceCommand.Write write, Consumer<VolumeResponse> reply) {
    replyOnCompletion(
        storeData(target, write),
        response -> {
          write.data().release();
          reply.accept(response);
        });
  }

  /** Runs {@code action} after the injected faults that delay a write. */
  void runAfterWriteFaults(Target target, Runnable action) {
    Runnable start = () -> faults.runUnlessHeld(VolumeFault.LATE_WRITE, target, action);
    if (faults.drawFault(VolumeFault.REORDERED_WRITE, target)) {
      scheduler.scheduleNs(random.nextLong(MAX_REORDERING_DELAY_NS), start);
    } else {
      start.run();
    }
  }

  void executeRead(Target target, DeviceCommand.Read read, Consumer<VolumeResponse> reply) {
    // The delay comes first, so that throttled reads hold no buffers.
    scheduler.scheduleNs(
        latencyModel.reserveDurationNs(target, read.sizeBytes(), scheduler.getTimeNs()),
        () -> {
          if (faults.drawFault(VolumeFault.READ_ERROR, target)) {
            reply.accept(VolumeService.createFaultResponse(VolumeFault.READ_ERROR));
          } else {
            readStorage(target, read, 1, reply);
          }
        });
  }

  private void readStorage(
      Target target, DeviceCommand.Read read, int attemptNumber, Consumer<VolumeResponse> reply) {
    scheduler.onCompletion(
        storage.readBlocks(target.volumeId(), read.position(), read.sizeBytes()),
        data -> reply.accept(new VolumeResponse.DataRead(data)),
        error -> {
          if (!(error instanceof IOException)) {
            reply.accept(createIoFailure(VolumeException.Kind.UNAVAILABLE, error));
          } else if (attemptNumber == READ_ATTEMPT_COUNT) {
            reply.accept(createIoFailure(VolumeException.Kind.UNREADABLE, error));
          } else {
            scheduler.scheduleMs(
                READ_RETRY_DELAY_MS, () -> readStorage(target, read, attemptNumber + 1, reply));
          }
        });
  }

  private static VolumeResponse createIoFailure(VolumeException.Kind kind, Throwable error) {
    return new VolumeResponse.Failed(kind, "I/O failed: " + error);
  }

  private CompletableFuture<VolumeResponse> storeData(Target target, DeviceCommand.Write write) {
    if (write.position() + write.data().readableBytes() > VolumeStorage.PREALLOCATED_BYTES
        && faults.drawFault(VolumeFault.DISK_FULL, target)) {
      return CompletableFuture.completedFuture(
          VolumeService.createFaultResponse(VolumeFault.DISK_FULL));
    }
    ByteBuf data = write.data();
    if (!faults.drawFault(VolumeFault.TORN_WRITE, target)) {
      return storage
          .writeBlocks(target.volumeId(), write.position(), data)
          .thenApply(_ -> new VolumeResponse.Completed());
    }
    var blockWrites = new ArrayList<CompletableFuture<Void>>();
    for (int offset = 0; offset < data.readableBytes(); offset += BlockVolume.BLOCK_SIZE_BYTES) {
      if (random.nextBoolean()) {
        blockWrites.add(
            storage.writeBlocks(
                target.volumeId(),
                write.position() + offset,
                data.slice(data.readerIndex() + offset, BlockVolume.BLOCK_SIZE_BYTES)));
      }
    }
    return Completions.awaitAll(blockWrites)
        .thenApply(_ -> VolumeService.createFaultResponse(VolumeFault.TORN_WRITE));
  }

  private void replyOnCompletion(
      CompletableFuture<? extends VolumeResponse> result, Consumer<VolumeResponse> reply) {
    scheduler.onCompletion(
        result,
        reply,
        error -> reply.accept(createIoFailure(VolumeException.Kind.UNAVAILABLE, error)));
  }
}
