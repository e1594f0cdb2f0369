package io.tidelog.metadata.history;

/**
 * The identity of a recurring job, of which at most one attempt runs.
 *
 * @param subject the shard, erasure group, partition id or broker id that the kind names
 */
public record JobKey(Kind kind, long subject) {
  /**
   * A broker runs one job in each slot, or several urgent erasures, so that a long job delays none
   * of another slot.
   */
  public enum Slot {
    SHORT,
    LONG,
    ERASURE
  }

  /** What a job does. */
  public enum Kind {
    DELETION("Deletion", "queue", Slot.SHORT),
    OBJECT_MERGE("Compaction", "writerBrokerId", Slot.SHORT),
    INDEX_UPDATE("IndexUpdate", "shard", Slot.SHORT),
    KEY_COMPACTION("KeyCompaction", "partitionId", Slot.LONG),
    ERASURE("Erasure", "group", Slot.ERASURE),
    ORPHAN_SCAN("OrphanScan", "shard", Slot.LONG);

    private final String metricLabel;
    private final String subjectName;
    private final Slot slot;

    Kind(String metricLabel, String subjectName, Slot slot) {
      this.metricLabel = metricLabel;
      this.subjectName = subjectName;
      this.slot = slot;
    }

    public String getMetricLabel() {
      return metricLabel;
    }

    public Slot getSlot() {
      return slot;
    }
  }

  @Override
  public String toString() {
    return kind + " of " + kind.subjectName + "=" + subject;
  }
}
