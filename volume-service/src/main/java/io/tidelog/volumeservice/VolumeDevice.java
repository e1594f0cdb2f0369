package io.tidelog.volumeservice;

import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One volume: its durable state and the writes that it has admitted. Confined to the scheduler. */
final class VolumeDevice {
  private record AdmittedWrite(String hostId, CompletableFuture<Void> completion) {}

  private final VolumeStorage storage;
  private final Set<AdmittedWrite> admittedWrites = new LinkedHashSet<>();
  private VolumeState state;

  /** Whether this process has loaded the volume from its disk, and no writer has started since. */
  private boolean restarted;

  private boolean hasAdmittedWrite;
  private @Nullable StreamSequencer stream;

  VolumeDevice(VolumeState state, VolumeStorage storage, boolean restarted) {
    this.restarted = restarted;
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

  boolean hasRestarted() {
    return restarted;
  }

  void startWriter() {
    restarted = false;
  }

  /**
   * Returns the id of the volume's only stream, or null if the volume is in use. A write that was
   * admitted earlier may be a fence that the writer's next read does not find yet.
   */
  @Nullable Long openStream(IoTarget opener, Supplier<StreamSequencer> streamFactory) {
    if (stream == null && !hasAdmittedWrite) {
      stream = streamFactory.get();
    }
    return stream != null && stream.isUnusedBy(opener) ? stream.getStreamId() : null;
  }

  StreamSequencer getStream(long streamId) {
    if (stream == null || stream.getStreamId() != streamId) {
      throw new VolumeException(
          Kind.UNAVAILABLE,
          "A restart of the service has ended the commit stream of volumeId=" + state.volumeId());
    }
    return stream;
  }

  /** Ends the stream, if any, and runs {@code action} once it can no longer change the volume. */
  void endStream(Kind kind, String cause, Runnable action) {
    if (stream == null) {
      action.run();
    } else {
      stream.endStream(
          new VolumeResponse.Failed(
              kind, cause + " has ended the commit stream of volumeId=" + state.volumeId()));
      stream.drainWrites(action);
    }
  }

  /** Admits a write outside the stream. The caller runs the result once the write has ended. */
  Runnable admitWrite(String hostId) {
    hasAdmittedWrite = true;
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
