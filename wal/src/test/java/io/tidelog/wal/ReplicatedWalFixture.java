package io.tidelog.wal;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A WAL on three volumes without reservations, with its writer and another host. */
final class ReplicatedWalFixture implements WalWriter.Listener, GroupCommitter.Listener<String> {
  static final int ENTRY_SIZE_BYTES = 100;

  private static final int CAPACITY_BYTES = 1 << 20;
  private static final List<String> VOLUME_IDS = List.of("0", "1", "2");

  final ManualScheduler scheduler = new ManualScheduler();
  final Wal wal =
      new Wal(
          1,
          "0",
          CAPACITY_BYTES,
          Wal.Phase.OPEN,
          0,
          1,
          Wal.UNKNOWN_END,
          Wal.NO_FOLLOWER,
          new Wal.Replicas(VOLUME_IDS));
  final WalLayout layout = WalLayout.of(wal);
  final List<byte[]> contents = Stream.generate(() -> new byte[CAPACITY_BYTES]).limit(3).toList();
  final List<SteppedVolume> writerVolumes = contents.stream().map(SteppedVolume::new).toList();
  final List<SteppedVolume> readerVolumes = contents.stream().map(SteppedVolume::new).toList();
  final List<String> droppedVolumeIds = new ArrayList<>();
  final List<Throwable> failures = new ArrayList<>();
  final WalWriter writer;
  final GroupCommitter<String> committer;

  ReplicatedWalFixture() {
    this(0, 1, 2);
  }

  /** Only the replicas {@code openingIndexes} answer while the writer opens the WAL. */
  ReplicatedWalFixture(int... openingIndexes) {
    var opening = createStore(writerVolumes).openWriter(this);
    runReplicas(openingIndexes);
    writer = opening.resultNow();
    committer = new GroupCommitter<>(writer, scheduler, 1_000, 1, this);
  }

  WalStore createReaderStore() {
    return createStore(readerVolumes);
  }

  /** Writes a frame of one block, while only the given replicas answer. */
  void appendFrame(int... replicaIndexes) {
    assertTrue(committer.allocateEntry(ENTRY_SIZE_BYTES) >= 0);
    runReplicas(replicaIndexes);
  }

  /** Runs two seconds in which only the given replicas answer. A stopped writer's writes hang. */
  void runReplicas(int... replicaIndexes) {
    for (int step = 0; step < 200; step++) {
      scheduler.runFor(10);
      for (int index : replicaIndexes) {
        if (writer == null || !writer.isStopped()) {
          writerVolumes.get(index).completeWrites();
          writerVolumes.get(index).completeReads();
        }
        readerVolumes.get(index).completeWrites();
        readerVolumes.get(index).completeReads();
      }
    }
  }

  @Override
  public void onReplicaDropped(String volumeId, Throwable cause) {
    droppedVolumeIds.add(volumeId);
  }

  @Override
  public void onFailure(Throwable error) {
    failures.add(error);
  }

  @Override
  public ByteBuf openSegment(long segmentNumber, int sizeBytes) {
    return Unpooled.wrappedBuffer(new byte[sizeBytes]);
  }

  @Override
  public String onCommitSubmitted() {
    return "";
  }

  @Override
  public void onCommitConfirmed(String attachment) {}

  private WalStore createStore(List<SteppedVolume> volumes) {
    return new WalStore(
        wal, (String volumeId) -> volumes.get(VOLUME_IDS.indexOf(volumeId)), scheduler);
  }
}
