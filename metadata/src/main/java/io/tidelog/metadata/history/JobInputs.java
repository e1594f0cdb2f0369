package io.tidelog.metadata.history;

import java.util.List;

/**
 * What the plan of a job depends on. Starting the job verifies and reserves it.
 *
 * @param shardRevision the {@link ShardHeader#revision} of the plan, for a job that replaces root
 *     pages
 * @param smallExtentObjectIds the staged objects whose extents the job merges or folds
 * @param endOffset key compaction reserves its partition's root and the recent extents below this
 *     offset
 * @param late whether erasure has used three quarters of its deadline
 */
public record JobInputs(
    JobKey key,
    long shardRevision,
    List<ObjectId> smallExtentObjectIds,
    long endOffset,
    boolean late) {

  public JobInputs(
      JobKey key, long shardRevision, List<ObjectId> smallExtentObjectIds, long endOffset) {
    this(key, shardRevision, smallExtentObjectIds, endOffset, false);
  }

  /** Returns the inputs of a job that reserves only its key. */
  public static JobInputs of(JobKey.Kind kind, long subject) {
    return new JobInputs(new JobKey(kind, subject), 0, List.of(), 0);
  }
}
