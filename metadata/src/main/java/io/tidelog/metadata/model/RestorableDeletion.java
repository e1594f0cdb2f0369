package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A deletion in one topic that can still be undone, or several consecutive ones. Times are readings
 * of the deletion clock, which advances only with a controller leader's monotonic clock.
 *
 * @param deletionId the version of its first command
 * @param lastVersion the version of its last command
 * @param startTimeMs the first reading after {@code deletionId}, or {@link #NO_TIME}
 * @param timeMs the first reading after {@code lastVersion}, or {@link #NO_TIME}. The grace period
 *     counts from it
 * @param endOffsets by partition index: it has hidden the offsets below. Missing ones are 0
 * @param previousRetention null unless it has shortened the retention
 * @param nextLeaderEpoch 0, unless it has deleted the topic: then the first leader epoch that a new
 *     topic of that name had
 * @param graceMs its grace period, or 0 until the clock's first reading after {@code deletionId}
 */
@Since(FeatureLevel.RESTORABLE_DELETIONS)
public record RestorableDeletion(
    long deletionId,
    long lastVersion,
    long startTimeMs,
    long timeMs,
    long[] endOffsets,
    @Nullable Retention previousRetention,
    int nextLeaderEpoch,
    long graceMs) {
  public static final long NO_TIME = -1;

  /** The limits of a topic, each Long.MAX_VALUE if it or the cleanup policy disables it. */
  public record Retention(long retentionMs, long retentionBytes) {
    /** Returns limits that keep what these or {@code later} keep. */
    public Retention mergeLimits(Retention later) {
      return new Retention(
          Math.max(retentionMs, later.retentionMs), Math.max(retentionBytes, later.retentionBytes));
    }
  }

  /** Returns a deletion that has hidden no offsets yet. */
  public static RestorableDeletion of(
      long version, @Nullable Retention previousRetention, int nextLeaderEpoch) {
    return new RestorableDeletion(
        version, version, NO_TIME, NO_TIME, new long[0], previousRetention, nextLeaderEpoch, 0);
  }

  public boolean deletesTopic() {
    return nextLeaderEpoch > 0;
  }

  public long getEndOffset(int partitionIndex) {
    return partitionIndex < endOffsets.length ? endOffsets[partitionIndex] : 0;
  }

  /** Raises each of {@link #endOffsets} to the corresponding one of {@code offsets}. */
  public RestorableDeletion withEndOffsets(long[] offsets) {
    long[] merged = Arrays.copyOf(offsets, Math.max(offsets.length, endOffsets.length));
    Arrays.setAll(merged, index -> Math.max(merged[index], getEndOffset(index)));
    return new RestorableDeletion(
        deletionId,
        lastVersion,
        startTimeMs,
        timeMs,
        merged,
        previousRetention,
        nextLeaderEpoch,
        graceMs);
  }

  /** Sets the times that are missing, and the grace period. */
  public RestorableDeletion withTimes(long clockMs, long newGraceMs) {
    return timeMs != NO_TIME && graceMs == newGraceMs
        ? this
        : new RestorableDeletion(
            deletionId,
            lastVersion,
            startTimeMs == NO_TIME ? clockMs : startTimeMs,
            timeMs == NO_TIME ? clockMs : timeMs,
            endOffsets,
            previousRetention,
            nextLeaderEpoch,
            newGraceMs);
  }

  /** Returns one deletion for this one and the next. Neither may delete the topic. */
  public RestorableDeletion mergeWith(RestorableDeletion next) {
    RestorableDeletion merged =
        new RestorableDeletion(
                deletionId,
                next.lastVersion,
                startTimeMs,
                next.timeMs,
                endOffsets,
                previousRetention,
                0,
                Math.max(graceMs, next.graceMs))
            .withEndOffsets(next.endOffsets);
    return next.previousRetention == null
        ? merged
        : merged.withPreviousRetention(next.previousRetention);
  }

  /** Adds the limits before a later change of the retention. */
  public RestorableDeletion withPreviousRetention(Retention later) {
    return new RestorableDeletion(
        deletionId,
        lastVersion,
        startTimeMs,
        timeMs,
        endOffsets,
        previousRetention == null ? later : previousRetention.mergeLimits(later),
        nextLeaderEpoch,
        graceMs);
  }
}
