package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.state.PartitionState;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.CorruptWalException;
import io.tidelog.wal.Ring;
import io.tidelog.wal.RingReader;
import io.tidelog.wal.WalLayout;
import io.tidelog.wal.WalMarkers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Rebuilds the tails of a fenced WAL from its state ring and from the data frames after the last
 * descriptors, which are about one segment whatever the backlog. Runs on the worker.
 */
final class WalRecovery {
  /** The end of the data ring, and every tail that has state in the WAL. */
  record Result(
      long endPosition, Collection<WalTail> tails, long stateReadBytes, long dataReadBytes) {}

  // On a busy broker a read takes tens of milliseconds, so the number of round trips matters more
  // than the bytes. See journal/takeover-time.md.
  private static final int READ_PARALLELISM = 16;
  private static final int STATE_READ_AHEAD_COUNT = 3;

  private final WalLayout layout;
  private final RingReader stateReader;
  private final RingReader dataReader;
  private final ClusterView view;
  private final Map<TailKey, StateRecord.TailSnapshot> snapshots = new LinkedHashMap<>();
  private final List<StateRecord.BatchDescriptors> descriptors = new ArrayList<>();
  private final Map<TailKey, WalTail> tails = new LinkedHashMap<>();

  private WalRecovery(BlockVolume volume, WalLayout layout, Executor worker, ClusterView view) {
    this.layout = layout;
    stateReader = new RingReader(volume, layout.stateRing(), worker, READ_PARALLELISM);
    dataReader = new RingReader(volume, layout.dataRing(), worker, READ_PARALLELISM);
    this.view = view;
  }

  /**
   * Recovers up to the WAL's committed end, or up to the first hole if it has none. A WAL that is
   * still written, which only an inspection reads, ends at the last position known to be durable.
   */
  static CompletableFuture<Result> recoverWal(
      BlockVolume volume, Wal wal, Executor worker, ClusterView view) {
    var recovery = new WalRecovery(volume, WalLayout.of(wal), worker, view);
    return WalMarkers.readMarkers(volume, recovery.layout)
        .thenCompose(
            markers ->
                recovery
                    .stateReader
                    .scanFrames(
                        markers.stateStartPosition(),
                        STATE_READ_AHEAD_COUNT,
                        new StateRecordReader(
                            recovery.layout.stateRing().getSizeBytes(), recovery::addRecord))
                    .thenCompose(
                        _ ->
                            wal.isWritable()
                                ? recovery.replayDurableBatches(volume)
                                : recovery.replayBatches(markers, wal.endPosition())));
  }

  private CompletableFuture<Result> replayDurableBatches(BlockVolume volume) {
    return WalMarkers.readMarkers(volume, layout)
        .thenCompose(
            markers ->
                replayBatches(markers, Math.max(markers.durablePosition(), getScanPosition())));
  }

  private long getScanPosition() {
    return descriptors.isEmpty() ? 0 : descriptors.getLast().scanPosition();
  }

  private void addRecord(StateRecord stateRecord) {
    switch (stateRecord) {
      case StateRecord.TailSnapshot snapshot -> snapshots.put(snapshot.key(), snapshot);
      case StateRecord.BatchDescriptors record -> descriptors.add(record);
    }
  }

  private CompletableFuture<Result> replayBatches(WalMarkers markers, long committedEndPosition) {
    if (markers.stateStartPosition() > 0 && descriptors.isEmpty()) {
      throw new CorruptWalException(
          "No state record at stateStartPosition=%d", markers.stateStartPosition());
    }
    snapshots.values().forEach(snapshot -> tails.put(snapshot.key(), WalTail.createOpen(snapshot)));
    snapshots.clear();
    descriptors.forEach(this::replayDescriptors);
    long scanPosition = getScanPosition();
    Ring ring = layout.dataRing();
    RingReader.FrameVisitor visitor =
        (position, frame, payloadIndex, payloadSizeBytes) ->
            DataEntries.visitEntries(
                frame,
                payloadIndex,
                payloadSizeBytes,
                (key, buffer, index) ->
                    replayBatch(key, ring.getSegmentNumber(position), buffer, index));
    CompletableFuture<Long> end =
        committedEndPosition == Wal.UNKNOWN_END
            ? dataReader.scanFrames(scanPosition, 1, visitor)
            : dataReader
                .readFrames(scanPosition, committedEndPosition, visitor)
                .thenApply(_ -> committedEndPosition);
    // The markers were read before the scan, so the scan found every intact frame that they cover.
    long durablePosition = committedEndPosition == Wal.UNKNOWN_END ? markers.durablePosition() : 0;
    return end.thenApply(
        endPosition -> {
          if (endPosition < Math.max(scanPosition, durablePosition)) {
            throw new CorruptWalException(
                "endPosition=%d is below scanPosition=%d or durablePosition=%d",
                endPosition, scanPosition, durablePosition);
          }
          tails.values().forEach(tail -> tail.state.confirmOffsets(tail.state.getEndOffset()));
          return new Result(
              endPosition, tails.values(), stateReader.getReadBytes(), dataReader.getReadBytes());
        });
  }

  private void replayDescriptors(StateRecord.BatchDescriptors record) {
    ByteBuf entries = Unpooled.wrappedBuffer(record.entries());
    for (int index = 0;
        index < entries.writerIndex();
        index += Integer.BYTES + entries.getInt(index)) {
      if (entries.getInt(index) < DataEntries.HEADER_SIZE_BYTES + RecordBatches.HEADER_SIZE_BYTES) {
        throw new CorruptWalException("Batch descriptor of sizeBytes=%d", entries.getInt(index));
      }
      int batchIndex = index + Integer.BYTES + DataEntries.HEADER_SIZE_BYTES;
      replayBatch(
          DataEntries.getKey(entries, batchIndex), record.segmentNumber(), entries, batchIndex);
    }
  }

  private void replayBatch(TailKey key, long segmentNumber, ByteBuf buffer, int index) {
    long baseOffset = RecordBatches.getBaseOffset(buffer, index);
    WalTail tail = tails.get(key);
    if (tail == null) {
      // Only a partition's first tail starts without a snapshot. Any other has been released.
      Topic topic = view.findTopic(key.partitionId());
      if (topic == null || key.leaderEpoch() != topic.firstLeaderEpoch() || baseOffset != 0) {
        return;
      }
      tail = WalTail.createOpen(key, PartitionState.createEmpty(topic));
      tails.put(key, tail);
    }
    if (baseOffset == tail.state.getEndOffset()) {
      tail.applyBatch(segmentNumber, buffer, index);
    } else if (baseOffset > tail.state.getEndOffset()) {
      throw new CorruptWalException(
          "Batch of %s has baseOffset=%d, expected %d", key, baseOffset, tail.state.getEndOffset());
    }
  }
}
