package io.tidelog.log;

import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import io.tidelog.common.codec.Tag;
import java.util.List;

/** A record of the state ring. The frames that carry it have the format version. */
@Stored("wal-state-record")
sealed interface StateRecord {
  RecordCodec<StateRecord> CODEC = RecordCodec.of(StateRecord.class);

  /** A tail as of its state's end offset. {@code runs} follow {@code earlierRuns}. */
  @Tag(1)
  record TailSnapshot(
      TailKey key, List<SegmentRun> runs, byte[] state, SegmentRunList.PackedRuns earlierRuns)
      implements StateRecord {}

  /**
   * The batches appended to one segment since the previous record of this type, as {@link
   * Descriptors}.
   *
   * @param scanPosition the data frame from which later batches are found
   * @param timeSeconds the WAL's age as its producer tables count it, which is also the time of the
   *     snapshots before the next record of this type. Earlier releases store 0
   */
  @Tag(2)
  record BatchDescriptors(long segmentNumber, long scanPosition, byte[] entries, int timeSeconds)
      implements StateRecord {}
}
