package io.tidelog.metadata.history;

/**
 * The identity of a recurring job, of which at most one attempt runs.
 *
 * @param subject the shard, partition id or broker id that the kind names
 */
public record JobKey(Kind kind, long subject) {
  /** What a job does. */
  public enum Kind {
    DELETION("Deletion", "queue", false),
    OBJECT_MERGE("Compaction", "writerBrokerId", false),
    INDEX_UPDATE("IndexUpdate", "shard", false),
    KEY_COMPACTION("KeyCompaction", "partitionId", true),
    ERASURE("Erasure", "shard", true),
    ORPHAN_SCAN("OrphanScan", "shard", true);

    private final String metricLabel;
    private final String subjectName;
    private final boolean longRunning;

    Kind(String metricLabel, String subjectName, boolean longRunning) {
      this.metricLabel = metricLabel;
      this.subjectName = subjectName;
      this.longRunning = longRunning;
    }

    public String getMetricLabel() {
      return metricLabel;
    }

    /** Returns whether the job can take minutes. A broker runs one such job beside one other. */
    public boolean isLongRunning() {
      return longRunning;
    }
  }

  @Override
  public String toString() {
    return kind + " of " + kind.subjectName + "=" + subject;
  }
}
