package io.tidelog.log.api;

import java.util.Arrays;

/// The batches of one request and their outcomes, in one array. One thread uses it at a time.
///
/// A batch is *regular* if it is valid, has no [BatchDigests] digest, and is stored as it is in the
/// request. [Log#appendBatches] takes only those, and marks the ones that it appends.
///
///     word  high 32 bits   low 32 bits
///        0  partitionId
///        1  position       sizeBytes
///        2  producerId
///        3  producerEpoch  baseSequence
///        4  recordCount    state
///        5  baseOffset, or before the append the partition's probable slot
///        6  logStartOffset
///        7  commitSequence
public final class AppendCommands {
  private static final int PARTITION_ID = 0;
  private static final int LOCATION = 1;
  private static final int PRODUCER_ID = 2;
  private static final int SEQUENCE = 3;
  private static final int STATE = 4;
  private static final int BASE_OFFSET = 5;
  private static final int LOG_START_OFFSET = 6;
  private static final int COMMIT_SEQUENCE = 7;
  private static final int WORD_COUNT = 8;

  // The states.
  private static final int PENDING = 0;
  private static final int APPENDED = 1;
  private static final int IRREGULAR = 2;

  private long[] words = new long[WORD_COUNT];
  private int count;

  public int getCount() {
    return count;
  }

  public int getCapacity() {
    return words.length / WORD_COUNT;
  }

  public void clearCommands() {
    count = 0;
  }

  /** Adds a pending command without a producer. {@code position} is relative to the request. */
  public void addCommand(long partitionId, int position, int sizeBytes) {
    int start = count++ * WORD_COUNT;
    if (start == words.length) {
      words = Arrays.copyOf(words, 2 * start);
    }
    words[start + PARTITION_ID] = partitionId;
    words[start + LOCATION] = joinInts(position, sizeBytes);
    words[start + PRODUCER_ID] = -1;
    words[start + STATE] = PENDING;
    words[start + BASE_OFFSET] = 0;
  }

  /** Records the header of a pending batch that is valid. */
  public void setHeader(
      int index, long producerId, short producerEpoch, int baseSequence, int recordCount) {
    int start = index * WORD_COUNT;
    words[start + PRODUCER_ID] = producerId;
    words[start + SEQUENCE] = joinInts(producerEpoch, baseSequence);
    words[start + STATE] = joinInts(recordCount, getState(index));
  }

  public void markAsAppended(int index, long baseOffset, long logStartOffset, long commitSequence) {
    int start = index * WORD_COUNT;
    words[start + STATE] = joinInts(getRecordCount(index), APPENDED);
    words[start + BASE_OFFSET] = baseOffset;
    words[start + LOG_START_OFFSET] = logStartOffset;
    words[start + COMMIT_SEQUENCE] = commitSequence;
  }

  /** The caller keeps the batch's outcome elsewhere. */
  public void markAsIrregular(int index) {
    words[index * WORD_COUNT + STATE] = joinInts(getRecordCount(index), IRREGULAR);
  }

  public boolean isPending(int index) {
    return getState(index) == PENDING;
  }

  public boolean isAppended(int index) {
    return getState(index) == APPENDED;
  }

  public boolean isIrregular(int index) {
    return getState(index) == IRREGULAR;
  }

  public long getPartitionId(int index) {
    return words[index * WORD_COUNT + PARTITION_ID];
  }

  public int getPosition(int index) {
    return getHighInt(index, LOCATION);
  }

  public int getSizeBytes(int index) {
    return (int) words[index * WORD_COUNT + LOCATION];
  }

  public long getProducerId(int index) {
    return words[index * WORD_COUNT + PRODUCER_ID];
  }

  public short getProducerEpoch(int index) {
    return (short) getHighInt(index, SEQUENCE);
  }

  public int getBaseSequence(int index) {
    return (int) words[index * WORD_COUNT + SEQUENCE];
  }

  public int getRecordCount(int index) {
    return getHighInt(index, STATE);
  }

  /** Of a pending command. */
  public int getSlotHint(int index) {
    return (int) words[index * WORD_COUNT + BASE_OFFSET];
  }

  public void setSlotHint(int index, int slot) {
    words[index * WORD_COUNT + BASE_OFFSET] = slot;
  }

  public long getBaseOffset(int index) {
    return words[index * WORD_COUNT + BASE_OFFSET];
  }

  public long getLogStartOffset(int index) {
    return words[index * WORD_COUNT + LOG_START_OFFSET];
  }

  public long getCommitSequence(int index) {
    return words[index * WORD_COUNT + COMMIT_SEQUENCE];
  }

  private int getState(int index) {
    return (int) words[index * WORD_COUNT + STATE];
  }

  private int getHighInt(int index, int word) {
    return (int) (words[index * WORD_COUNT + word] >>> Integer.SIZE);
  }

  /** Returns the word of two 32-bit fields. */
  public static long joinInts(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }
}
