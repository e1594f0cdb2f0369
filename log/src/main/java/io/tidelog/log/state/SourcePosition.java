package io.tidelog.log.state;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;

/**
 * How far a partition has copied its link's source.
 *
 * @param leaderEpoch the source's epoch of the last copied batch, or -1. After a truncation of
 *     unconfirmed batches it may be a later one, whose leader also had all remaining batches
 * @param endOffset the batches below it are the link's, and all later ones are local
 * @param completeTimeSeconds the {@link PartitionState#getTimeSeconds} at which the copy was last
 *     complete. Only snapshots store it, so a recovered value may be older
 * @param completeWallTimeMs the same instant on its owner's wall clock, or 0
 */
@Since(FeatureLevel.LINKS)
public record SourcePosition(
    int leaderEpoch, long endOffset, int completeTimeSeconds, long completeWallTimeMs) {
  public static final SourcePosition NONE = new SourcePosition(-1, 0, 0, 0);

  /** A negative {@code batchEpoch} keeps the epoch. */
  SourcePosition withBatch(int batchEpoch, long batchEndOffset) {
    return new SourcePosition(
        batchEpoch < 0 ? leaderEpoch : batchEpoch,
        batchEndOffset,
        completeTimeSeconds,
        completeWallTimeMs);
  }

  SourcePosition withCompleteTime(int timeSeconds, long wallTimeMs) {
    return new SourcePosition(leaderEpoch, endOffset, timeSeconds, wallTimeMs);
  }
}
