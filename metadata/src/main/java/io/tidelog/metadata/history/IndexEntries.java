package io.tidelog.metadata.history;

import java.util.Collection;
import java.util.List;

/** Operations on lists of entries in offset order. */
public final class IndexEntries {
  private IndexEntries() {}

  /** Returns the index of the first entry whose endOffset exceeds {@code offset}, or the size. */
  public static int findFirstEndingAfter(List<? extends IndexEntry> entries, long offset) {
    int lowIndex = 0;
    int highIndex = entries.size();
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (entries.get(middleIndex).endOffset() > offset) {
        highIndex = middleIndex;
      } else {
        lowIndex = middleIndex + 1;
      }
    }
    return lowIndex;
  }

  /** Returns a view of the entries whose endOffset exceeds {@code offset}. */
  public static <E extends IndexEntry> List<E> listEndingAfter(List<E> entries, long offset) {
    return entries.subList(findFirstEndingAfter(entries, offset), entries.size());
  }

  public static long sumDataSizeBytes(Collection<? extends IndexEntry> entries) {
    long sizeBytes = 0;
    for (IndexEntry entry : entries) {
      sizeBytes += entry.dataSizeBytes();
    }
    return sizeBytes;
  }

  /**
   * Throws {@link CorruptDataException} if an offset from {@code startOffset} lies between two
   * entries.
   */
  public static void validateContiguity(List<? extends IndexEntry> entries, long startOffset) {
    for (int index = 1; index < entries.size(); index++) {
      long expectedOffset = Math.max(startOffset, entries.get(index - 1).endOffset());
      if (entries.get(index).startOffset() > expectedOffset) {
        throw new CorruptDataException(
            "No extent has offset=" + expectedOffset + " before " + entries.get(index));
      }
    }
  }
}
