package io.tidelog.log.state;

/**
 * The fields of one tail that an append and its confirmation change, as consecutive words. Those of
 * an owned partition are in the log's table, so that a regular append follows no reference. The
 * objects that own the fields keep no copies of them. Not thread-safe.
 */
public final class TailRow {
  /** The appender whose regular appends may bypass the tail's objects, CONFIRMATION_ONLY, or 0. */
  public static final int ENABLED_APPENDER_ID = 0;

  /** Only confirmations may bypass the tail's objects. */
  public static final long CONFIRMATION_ONLY = -1;

  // Copies, which are valid while the row is enabled.
  public static final int PARTITION_ID = 1;
  public static final int LEADER_EPOCH = 2;
  public static final int LOG_START_OFFSET = 3;

  // Copies from the ProducerTable. The address is valid while there are slots.
  static final int PRODUCERS_ADDRESS = 4;
  static final int PRODUCER_SLOT_COUNT = 5;
  static final int TIME_SECONDS = 6;

  // PartitionState's.
  public static final int END_OFFSET = 7;
  public static final int HIGH_WATERMARK = 8;

  // WalTail's: the batches that are not yet in its list of runs.
  public static final int RUN_SEGMENT_NUMBER = 9;
  public static final int RUN_END_OFFSET = 10;
  public static final int RUN_MAX_TIMESTAMP = 11;
  public static final int RUN_SIZE_BYTES = 12;

  // OwnedPartition's.
  public static final int LAST_COMMIT_SEQUENCE = 13;
  public static final int APPENDED_BYTES = 14;
  public static final int APPENDED_BATCH_COUNT = 15;

  /** The first of the six fields of the tail's chain in the batch index. */
  public static final int CHAIN = 16;

  public static final int FIELD_COUNT = 22;

  private long[] words;
  private int start;

  public TailRow() {
    this(new long[FIELD_COUNT]);
  }

  /** Creates a view of a table's rows. */
  public TailRow(long[] table) {
    words = table;
  }

  /** Makes this a view of another row of the same table. */
  public void selectSlot(int slot) {
    start = slot * FIELD_COUNT;
  }

  /** Copies the fields to a row of {@code table}, which then holds them. */
  public void moveFields(long[] table, int slot) {
    System.arraycopy(words, start, table, slot * FIELD_COUNT, FIELD_COUNT);
    words = table;
    selectSlot(slot);
  }

  public long getField(int field) {
    return words[start + field];
  }

  public void setField(int field, long value) {
    words[start + field] = value;
  }

  public void addToField(int field, long delta) {
    words[start + field] += delta;
  }

  /** Sends the next append and the next confirmation through the tail's objects. */
  public void disableRow() {
    setField(ENABLED_APPENDER_ID, 0);
  }
}
