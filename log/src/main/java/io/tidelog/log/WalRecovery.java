package io.tidelog.log;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.CorruptWalException;
import io.tidelog.wal.FrameReplicator;
import io.tidelog.wal.GroupCommitter;
import io.tidelog.wal.Ring;
import io.tidelog.wal.RingReader;
import io.tidelog.wal.WalLayout;
import io.tidelog.wal.WalMarkerLossCheck;
import io.tidelog.wal.WalMarkerSet;
import io.tidelog.wal.WalStore;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/**
 * Rebuilds the tails of a fenced WAL from its state ring and from the data frames after the last
 * descriptors, which are about one segment whatever the backlog.
 *
 * <p>A follower reads most of the state ring before the fence. That is safe because no position is
 * written twice, and a state record describes only confirmed data. Only reads after the fence
 * decide where each ring ends.
 *
 * <p>Runs on the worker. Each call must follow the completion of the previous one, and after a
 * failure only {@link #releaseTails} may be called.
 */
final class WalRecovery {
  /**
   * The end of the data ring, every tail that has state in the WAL, and the reads after the fence.
   */
  record Result(
      long endPosition, Collection<WalTail> tails, long stateReadBytes, long dataReadBytes) {}

  // On a busy broker a read takes tens of milliseconds, so the number of round trips matters more
  // than the bytes. See journal/decisions/takeover-time.md.
  private static final int READ_PARALLELISM = 16;
  private static final int STATE_READ_AHEAD_COUNT = 3;

  /** Queued records are on the heap, which may be smaller than the used part of the state ring. */
  private static final long MAX_QUEUED_RECORD_BYTES = 32 << 20;

  private final WalStore store;
  private final WalLayout layout;
  private final Executor worker;
  private final WalMarkerLossCheck markerLossCheck;
  private TailReplay replay = new TailReplay();
  private StateRecordReader recordReader;

  /** The next state frame. */
  private long statePosition;

  private long stateStartPosition;

  private long firstDurablePosition = Long.MAX_VALUE;

  /**
   * Whether durablePosition has risen during the following. Such a writer records every
   * acknowledged frame in a marker, which one of format version 1 did not, so short scans suffice.
   */
  private boolean writerObserved;

  private LongConsumer onProgress = _ -> {};
  private long recoveredBytes;

  WalRecovery(WalStore store, Executor worker) {
    this.store = store;
    this.layout = store.getLayout();
    this.worker = worker;
    markerLossCheck = new WalMarkerLossCheck(layout);
    recordReader = new StateRecordReader(layout.stateRing().getSizeBytes(), replay::addRecord);
  }

  /** Reads the markers, and discards the state that precedes the ring's start. */
  CompletableFuture<Void> followMarkers(ClusterView view) {
    return applyMarkers(store.pollMarkers(), view)
        .thenAccept(
            markers -> {
              long durablePosition = markers.getHighestMarkers().durablePosition();
              writerObserved |= durablePosition > firstDurablePosition;
              firstDurablePosition = Math.min(firstDurablePosition, durablePosition);
            });
  }

  private CompletableFuture<WalMarkerSet> applyMarkers(
      CompletableFuture<WalMarkerSet> markerRead, ClusterView view) {
    return markerRead.thenApplyAsync(
        markers -> {
          moveStart(
              Math.max(stateStartPosition, markers.getHighestMarkers().stateStartPosition()), view);
          return markers;
        },
        worker);
  }

  /** Applies the next state frame, or about {@code windowBytes}, and returns the bytes found. */
  CompletableFuture<Long> followFrames(int windowBytes, ClusterView view) {
    return new RingReader(store, layout.stateRing(), worker, 1)
        .pollFrames(statePosition, windowBytes, recordReader)
        .thenApplyAsync(
            position -> {
              long foundBytes = position - statePosition;
              statePosition = position;
              replay.applyRecords(view);
              return foundBytes;
            },
            worker);
  }

  /**
   * Recovers up to the WAL's committed end, or else to the end for which its replicas vote. A WAL
   * that is still written, which only an inspection reads, ends at the last position known to be
   * durable.
   *
   * @param reserveMemory completes once the scan of the data ring may take the given bytes of heap
   * @param onProgress receives the bytes of all frames that this call has read so far
   */
  CompletableFuture<Result> recoverWal(
      Wal wal,
      ClusterView view,
      LongFunction<CompletableFuture<Void>> reserveMemory,
      LongConsumer onProgress) {
    this.onProgress = onProgress;
    long scanBytes =
        store.getReplicaCount()
            * (2L * layout.dataRing().segmentSizeBytes()
                + GroupCommitter.getMaxEntrySizeBytes(layout.dataRing()));
    var stateReader = new RingReader(store, layout.stateRing(), worker, READ_PARALLELISM);
    var dataReader = new RingReader(store, layout.dataRing(), worker, READ_PARALLELISM);
    return applyMarkers(store.readMarkers(), view)
        .thenCompose(
            markers ->
                replayState(stateReader, markers, view)
                    .thenCompose(_ -> reserveMemory.apply(scanBytes))
                    .thenCompose(
                        _ ->
                            wal.isWritable()
                                ? replayDurableBatches(dataReader, view)
                                : replayFinalBatches(stateReader, dataReader, markers, wal, view)))
        .thenApply(
            endPosition ->
                new Result(
                    endPosition,
                    replay.listTails(),
                    stateReader.getReadBytes(),
                    dataReader.getReadBytes()));
  }

  long computeMemoryBytes() {
    return replay.computeMemoryBytes();
  }

  void releaseTails() {
    replay.removeTailsBefore(Long.MAX_VALUE);
  }

  private void recordProgress(int sizeBytes) {
    recoveredBytes += sizeBytes;
    onProgress.accept(recoveredBytes);
  }

  private void moveStart(long startPosition, ClusterView view) {
    // The frames below startPosition may have been overwritten, which would look like the end.
    if (statePosition < startPosition || replay.hasSkippedBatch(view)) {
      releaseTails();
      replay = new TailReplay();
      recordReader = new StateRecordReader(layout.stateRing().getSizeBytes(), replay::addRecord);
      statePosition = startPosition;
    } else if (startPosition > stateStartPosition) {
      replay.removeTailsBefore(startPosition);
    }
    stateStartPosition = startPosition;
  }

  private CompletableFuture<Void> replayState(
      RingReader stateReader, WalMarkerSet markers, ClusterView view) {
    RingReader.FrameVisitor visitor =
        (position, frame, payloadIndex, payloadSizeBytes) -> {
          recordProgress(payloadSizeBytes);
          recordReader.visitFrame(position, frame, payloadIndex, payloadSizeBytes);
          if (replay.getQueuedBytes() > MAX_QUEUED_RECORD_BYTES) {
            replay.applyRecords(view);
          }
        };
    CompletableFuture<Long> end =
        writerObserved
            ? stateReader.scanLastFrames(statePosition, 0, markers, visitor)
            : stateReader.scanFrames(statePosition, STATE_READ_AHEAD_COUNT, markers, visitor);
    return end.thenRunAsync(
        () -> {
          replay.applyRecords(view);
          if (stateStartPosition > 0 && replay.getLastDescriptorsPosition() < stateStartPosition) {
            throw new CorruptWalException(
                "No state record at stateStartPosition=%d", stateStartPosition);
          }
        },
        worker);
  }

  private CompletableFuture<Long> replayDurableBatches(RingReader dataReader, ClusterView view) {
    return store
        .pollMarkers()
        .thenCompose(
            markers ->
                replayBatches(
                    dataReader,
                    markers,
                    Math.max(
                        markers.getHighestMarkers().durablePosition(), replay.getScanPosition()),
                    view));
  }

  /** Returns the end of a WAL whose writer can confirm nothing more. */
  private CompletableFuture<Long> replayFinalBatches(
      RingReader stateReader,
      RingReader dataReader,
      WalMarkerSet markers,
      Wal wal,
      ClusterView view) {
    CompletableFuture<Long> end = replayBatches(dataReader, markers, wal.endPosition(), view);
    return !store.hasInitialMarkers() && markers.getHighestMarkers().isInitial()
        ? end.thenCompose(
            endPosition ->
                markerLossCheck
                    .verifyNoMarkerWasWritten(stateReader, replay.getScanPosition())
                    .thenApply(_ -> endPosition))
        : end;
  }

  /** Returns the end of the data ring. */
  private CompletableFuture<Long> replayBatches(
      RingReader dataReader, WalMarkerSet markers, long committedEndPosition, ClusterView view) {
    long scanPosition = replay.getScanPosition();
    Ring ring = layout.dataRing();
    RingReader.FrameVisitor visitor =
        (position, frame, payloadIndex, payloadSizeBytes) -> {
          recordProgress(payloadSizeBytes);
          markerLossCheck.visitDataFrame(frame, payloadIndex);
          DataEntries.visitEntries(
              frame,
              payloadIndex,
              payloadSizeBytes,
              (key, buffer, index, digest) -> {
                DataEntries.verifyBatch(buffer, index);
                replay.replayBatch(
                    key, ring.getSegmentNumber(position), buffer, index, digest, view);
              });
        };
    CompletableFuture<Long> end =
        committedEndPosition == Wal.UNKNOWN_END
            ? findDataEnd(dataReader, markers, visitor)
            : dataReader
                .readFrames(
                    scanPosition,
                    committedEndPosition,
                    RingReader.CopySelection.COMPARE_ALL,
                    visitor)
                .thenApply(_ -> committedEndPosition);
    return end.thenApply(
        endPosition -> {
          if (endPosition < scanPosition) {
            throw new CorruptWalException(
                "endPosition=%d is below scanPosition=%d", endPosition, scanPosition);
          }
          return endPosition;
        });
  }

  /** Returns the end of the data ring, once a write quorum has had every frame below it. */
  private CompletableFuture<Long> findDataEnd(
      RingReader dataReader, WalMarkerSet markers, RingReader.FrameVisitor replayFrame) {
    long scanPosition = replay.getScanPosition();
    long expectedBytes = markers.getHighestMarkers().durablePosition() - scanPosition;
    var replicator = new FrameReplicator(store, worker);
    RingReader.FrameVisitor visitor =
        (position, frame, payloadIndex, payloadSizeBytes) -> {
          replayFrame.visitFrame(position, frame, payloadIndex, payloadSizeBytes);
          replicator.visitFrame(position, frame, payloadIndex, payloadSizeBytes);
        };
    CompletableFuture<Long> end =
        writerObserved
            ? dataReader.scanLastFrames(scanPosition, expectedBytes, markers, visitor)
            : dataReader.scanFrames(scanPosition, 1, markers, visitor);
    return end.thenCompose(
        endPosition -> replicator.replicateFrames(markers).thenApply(_ -> endPosition));
  }
}
