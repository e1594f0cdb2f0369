package io.tidelog.log.state;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A partition's aborted transactions in the order of their markers, at 24 to 48 bytes each. An
 * object store outage can accumulate millions. One thread changes it, and any may read it.
 */
final class AbortedTransactions {
  private static final int PRODUCER_ID = 0;
  private static final int FIRST_OFFSET = 1;
  private static final int MARKER_OFFSET = 2;
  private static final int FIELD_COUNT = 3;

  /** The transactions in [startIndex, endIndex) of an array. No published one is overwritten. */
  @SuppressWarnings("ArrayRecordComponent") // Ranges share the array, and are never compared.
  private record Range(long[] fields, int startIndex, int endIndex) {
    static final Range EMPTY = new Range(new long[0], 0, 0);

    long getField(int index, int field) {
      return fields[index * FIELD_COUNT + field];
    }

    int getCount() {
      return endIndex - startIndex;
    }

    int getCapacity() {
      return fields.length / FIELD_COUNT;
    }

    /** Returns the first index whose marker is not below {@code offset}, or endIndex. */
    int findMarker(long offset) {
      int lowIndex = startIndex;
      int highIndex = endIndex;
      while (lowIndex < highIndex) {
        int middleIndex = (lowIndex + highIndex) >>> 1;
        if (getField(middleIndex, MARKER_OFFSET) < offset) {
          lowIndex = middleIndex + 1;
        } else {
          highIndex = middleIndex;
        }
      }
      return lowIndex;
    }

    /** Returns the same transactions in a new array that has room for more. */
    Range copyRange() {
      int capacity = getCount() + getCount() / 4 + 1;
      return new Range(
          Arrays.copyOfRange(
              fields, startIndex * FIELD_COUNT, (startIndex + capacity) * FIELD_COUNT),
          0,
          getCount());
    }
  }

  private volatile Range current = Range.EMPTY;

  int getCount() {
    return current.getCount();
  }

  /** Its marker must follow those of all other transactions. */
  void addTransaction(AbortedTransaction aborted) {
    Range range = current.endIndex() < current.getCapacity() ? current : current.copyRange();
    int position = range.endIndex() * FIELD_COUNT;
    range.fields()[position + PRODUCER_ID] = aborted.producerId();
    range.fields()[position + FIRST_OFFSET] = aborted.firstOffset();
    range.fields()[position + MARKER_OFFSET] = aborted.markerOffset();
    current = new Range(range.fields(), range.startIndex(), range.endIndex() + 1);
  }

  /** Returns the transactions that overlap [startOffset, endOffset). */
  List<AbortedTransaction> listOverlapping(long startOffset, long endOffset) {
    Range range = current;
    if (range.getCount() == 0) {
      return List.of();
    }
    List<AbortedTransaction> overlapping = new ArrayList<>();
    for (int index = range.findMarker(startOffset); index < range.endIndex(); index++) {
      if (range.getField(index, FIRST_OFFSET) < endOffset) {
        overlapping.add(
            new AbortedTransaction(
                range.getField(index, PRODUCER_ID),
                range.getField(index, FIRST_OFFSET),
                range.getField(index, MARKER_OFFSET)));
      }
    }
    return overlapping;
  }

  /** Removes the transactions whose marker is below {@code offset}. */
  void removeBelow(long offset) {
    Range range = current;
    int startIndex = range.findMarker(offset);
    if (startIndex > range.startIndex()) {
      var remaining = new Range(range.fields(), startIndex, range.endIndex());
      current = 2 * remaining.getCount() < range.getCapacity() ? remaining.copyRange() : remaining;
    }
  }

  /** Removes the transactions whose marker is at or above {@code offset}. */
  void removeFrom(long offset) {
    Range range = current;
    int endIndex = range.findMarker(offset);
    if (endIndex < range.endIndex()) {
      // A reader may still have the removed ones, which the next addition would overwrite.
      current = new Range(range.fields(), range.startIndex(), endIndex).copyRange();
    }
  }
}
