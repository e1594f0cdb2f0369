package io.tidelog.volumeservice;

import io.netty.buffer.Unpooled;
import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.CommitStream;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The service's side of one {@link CommitStream}. Data is stored concurrently, as it arrives. One
 * marker at a time follows the stored prefix of the sequence, so a power loss tears at most one
 * marker block. Confined to the scheduler.
 */
final class StreamSequencer {
  private static final class Request {
    final List<byte[]> markerVariants;
    final Consumer<VolumeResponse> reply;
    boolean dataStored;

    Request(List<byte[]> markerVariants, Consumer<VolumeResponse> reply) {
      this.markerVariants = markerVariants;
      this.reply = reply;
    }
  }

  private final long streamId;
  private final IoTarget target;
  private final IoExecutor ioExecutor;
  private final TreeMap<Long, Request> unansweredRequestsBySequence = new TreeMap<>();
  private final List<Runnable> drainActions = new ArrayList<>();

  /** The first request that is neither answered nor covered by the marker being written. */
  private long uncoveredSequence;

  private long markerCount;
  private boolean writingMarker;
  private int storageWriteCount;
  private VolumeResponse.@Nullable Failed endCause;

  StreamSequencer(long streamId, IoTarget target, IoExecutor ioExecutor) {
    this.streamId = streamId;
    this.target = target;
    this.ioExecutor = ioExecutor;
  }

  long getStreamId() {
    return streamId;
  }

  /** Returns whether {@code opener} only repeats the call that has opened this stream. */
  boolean isUnusedBy(IoTarget opener) {
    return target.equals(opener)
        && endCause == null
        && uncoveredSequence == 0
        && unansweredRequestsBySequence.isEmpty();
  }

  /** Takes over the data, unless it throws. */
  void executeCommit(DeviceCommand.Commit commit, Consumer<VolumeResponse> reply) {
    if (endCause != null) {
      throw new VolumeException(endCause.kind(), endCause.message());
    }
    verifyCommit(commit);
    var request =
        new Request(
            commit.markerVariants(), ioExecutor.admitRequest(target, commit.getSizeBytes(), reply));
    unansweredRequestsBySequence.put(commit.sequence(), request);
    Runnable onStored =
        () -> {
          request.dataStored = true;
          advanceMarker();
        };
    if (commit.data().isReadable()) {
      storeWrite(new DeviceCommand.Write(commit.position(), commit.data()), onStored);
    } else {
      commit.data().release();
      onStored.run();
    }
  }

  /** Fails the unanswered and all later requests. Only the first cause counts. */
  void endStream(VolumeResponse.Failed cause) {
    if (endCause == null) {
      endCause = cause;
      answerRequests(Long.MAX_VALUE, cause);
    }
  }

  /** Runs {@code action} once the ended stream can no longer change the volume. */
  void drainWrites(Runnable action) {
    if (storageWriteCount == 0) {
      action.run();
    } else {
      drainActions.add(action);
    }
  }

  private void verifyCommit(DeviceCommand.Commit commit) {
    if (commit.sequence() < uncoveredSequence
        || unansweredRequestsBySequence.containsKey(commit.sequence())) {
      throw new VolumeException(Kind.REJECTED, "sequence=" + commit.sequence() + " is repeated");
    }
    List<byte[]> variants = commit.markerVariants();
    boolean valid = variants.isEmpty() || variants.size() == CommitStream.MARKER_BLOCK_COUNT;
    for (byte[] variant : variants) {
      valid &= variant.length <= BlockVolume.BLOCK_SIZE_BYTES;
    }
    if (!valid) {
      throw new VolumeException(
          Kind.REJECTED, "markerVariants must be empty, or have at most one block for each marker");
    }
  }

  private void advanceMarker() {
    if (writingMarker) {
      return;
    }
    List<byte[]> variants = List.of();
    Request request = unansweredRequestsBySequence.get(uncoveredSequence);
    while (request != null && request.dataStored) {
      variants = request.markerVariants.isEmpty() ? variants : request.markerVariants;
      request = unansweredRequestsBySequence.get(++uncoveredSequence);
    }
    if (variants.isEmpty()) {
      answerRequests(uncoveredSequence, new VolumeResponse.Completed());
      return;
    }
    writingMarker = true;
    int blockIndex = (int) (markerCount++ % CommitStream.MARKER_BLOCK_COUNT);
    storeWrite(
        new DeviceCommand.Write(
            (long) blockIndex * BlockVolume.BLOCK_SIZE_BYTES,
            Unpooled.wrappedBuffer(
                Arrays.copyOf(variants.get(blockIndex), BlockVolume.BLOCK_SIZE_BYTES))),
        () -> {
          answerRequests(uncoveredSequence, new VolumeResponse.Completed());
          writingMarker = false;
          advanceMarker();
        });
  }

  private void answerRequests(long endSequence, VolumeResponse response) {
    while (!unansweredRequestsBySequence.isEmpty()
        && unansweredRequestsBySequence.firstKey() < endSequence) {
      unansweredRequestsBySequence.pollFirstEntry().getValue().reply.accept(response);
    }
  }

  /** A write that has not reached the storage when the stream ends is discarded. */
  private void storeWrite(DeviceCommand.Write write, Runnable onStored) {
    ioExecutor.scheduleWrite(
        target,
        () -> {
          if (endCause != null) {
            write.data().release();
            return;
          }
          storageWriteCount++;
          ioExecutor.storeWrite(target, write, response -> completeWrite(response, onStored));
        });
  }

  private void completeWrite(VolumeResponse response, Runnable onStored) {
    storageWriteCount--;
    if (response instanceof VolumeResponse.Failed failure) {
      endStream(failure);
    }
    if (endCause == null) {
      onStored.run();
    }
    while (storageWriteCount == 0 && !drainActions.isEmpty()) {
      drainActions.removeFirst().run();
    }
  }
}
