package io.tidelog.volumeservice;

import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.common.Scheduler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Executes admitted reads and writes at once. The emulator overrides the protected methods to add
 * delays and faults. Confined to the scheduler.
 */
public class IoExecutor {
  private static final int READ_ATTEMPT_COUNT = 3;
  private static final long READ_RETRY_DELAY_MS = 100;

  private final Scheduler scheduler;
  private final VolumeStorage storage;

  public IoExecutor(Scheduler scheduler, VolumeStorage storage) {
    this.scheduler = scheduler;
    this.storage = storage;
  }

  /** Is called once for each write or commit request, and returns the reply to use for it. */
  protected Consumer<VolumeResponse> admitRequest(
      IoTarget target, int sizeBytes, Consumer<VolumeResponse> reply) {
    return reply;
  }

  /** Runs {@code action} when a write may reach the storage. */
  protected void scheduleWrite(IoTarget target, Runnable action) {
    action.run();
  }

  /** The caller keeps the data until completion. */
  protected CompletableFuture<VolumeResponse> storeData(
      IoTarget target, DeviceCommand.Write write) {
    return storage
        .writeBlocks(target.volumeId(), write.position(), write.data())
        .thenApply(_ -> new VolumeResponse.Completed());
  }

  protected void executeRead(
      IoTarget target, DeviceCommand.Read read, Consumer<VolumeResponse> reply) {
    readStorage(target, read, 1, reply);
  }

  /** Takes over the data. {@code reply} runs once the write can no longer change the volume. */
  final void executeWrite(
      IoTarget target, DeviceCommand.Write write, Consumer<VolumeResponse> reply) {
    Consumer<VolumeResponse> admittedReply =
        admitRequest(target, write.data().readableBytes(), reply);
    scheduleWrite(target, () -> storeWrite(target, write, admittedReply));
  }

  /** Takes over the data of a write that has been scheduled. */
  final void storeWrite(
      IoTarget target, DeviceCommand.Write write, Consumer<VolumeResponse> reply) {
    Consumer<VolumeResponse> finish =
        response -> {
          write.data().release();
          reply.accept(response);
        };
    scheduler.onCompletion(
        storeData(target, write),
        finish,
        error -> finish.accept(createIoFailure(VolumeException.Kind.UNAVAILABLE, error)));
  }

  private void readStorage(
      IoTarget target, DeviceCommand.Read read, int attemptNumber, Consumer<VolumeResponse> reply) {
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
}
