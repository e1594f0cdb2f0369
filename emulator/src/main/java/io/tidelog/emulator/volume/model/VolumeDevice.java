package io.tidelog.emulator.volume.model;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One volume: its durable state and the writes that it has admitted. Confined to the scheduler. */
final class VolumeDevice {
  private record AdmittedWrite(String hostId, CompletableFuture<Void> completion) {}

  private final VolumeStorage storage;
  private final Set<AdmittedWrite> admittedWrites = new LinkedHashSet<>();
  private VolumeState state;

  VolumeDevice(VolumeState state, VolumeStorage storage) {
    this.state = state;
    this.storage = storage;
  }

  VolumeState getState() {
    return state;
  }

  /** Makes {@code newState} durable before any request can observe it. */
  void saveState(VolumeState newState) throws IOException {
    storage.saveState(newState);
    state = newState;
  }

  long getHandleId(String hostId) {
    Long handleId = state.handleIdsByHostId().get(hostId);
    if (handleId == null) {
      throw new VolumeException(
          Kind.NOT_ATTACHED,
          "volumeId=%s is not attached to hostId=%s".formatted(state.volumeId(), hostId));
    }
    return handleId;
  }

  void verifyHandle(String hostId, long handleId) {
    if (getHandleId(hostId) != handleId) {
      throw new VolumeException(
          Kind.NOT_ATTACHED,
          "volumeId=%s was opened before its current attachment to hostId=%s"
              .formatted(state.volumeId(), hostId));
    }
  }

  void verifyRange(long position, int sizeBytes) {
    BlockVolume.verifyRange(position, sizeBytes, state.capacityBytes());
  }

  /** The caller runs the result once the write has ended. */
  Runnable admitWrite(String hostId) {

    var write = new AdmittedWrite(hostId, new CompletableFuture<>());
    admittedWrites.add(write);
    return () -> {
      admittedWrites.remove(write);
      write.completion().complete(null);
    };
  }

  /** Runs {@code action} once the writes admitted so far from the matching hosts have ended. */
  @SuppressWarnings("FutureReturnValueIgnored") // A write's completion never fails.
  void drainWrites(Predicate<String> hostFilter, Runnable action) {
    CompletableFuture.allOf(
            admittedWrites.stream()
                .filter(write -> hostFilter.test(write.hostId()))
                .map(AdmittedWrite::completion)
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(action);
  }
}
