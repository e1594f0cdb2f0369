package io.tidelog.log;

import io.tidelog.log.state.TailRow;
import java.util.ArrayDeque;
import java.util.Arrays;

/** The partitions that one commit extends, and their end offsets. Reusable and not thread-safe. */
final class CommitContents {
  private int[] slots = new int[16];
  private long[] endOffsets = new long[slots.length];
  private int count;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  /** Runs {@code task} at the confirmation, for an append to a tail that may have no slot. */
  void addTask(Runnable task) {
    tasks.add(task);
  }

  /** Counts an append to {@code row}, whose end offset already includes it. */
  void recordAppend(int slot, TailRow row, long commitSequence, int sizeBytes) {
    if (count == slots.length) {
      slots = Arrays.copyOf(slots, 2 * count);
    }
    slots[count] = slot;
    // A branch would be mispredicted for about every second batch.
    count += Long.signum(commitSequence - row.getField(TailRow.LAST_COMMIT_SEQUENCE)) & 1;
    row.setField(TailRow.LAST_COMMIT_SEQUENCE, commitSequence);
    row.addToField(TailRow.APPENDED_BYTES, sizeBytes);
    row.addToField(TailRow.APPENDED_BATCH_COUNT, 1);
  }

  /** Follows the commit's last append. */
  void recordEndOffsets(TailRows rows) {
    if (endOffsets.length < count) {
      endOffsets = new long[slots.length];
    }
    for (int index = 0; index < count; index++) {
      endOffsets[index] = rows.selectRow(slots[index]).getField(TailRow.END_OFFSET);
    }
  }

  /** Forgets a partition that is closed, because another one may get its slot. */
  void removeSlot(int slot) {
    for (int index = count - 1; index >= 0; index--) {
      if (slots[index] == slot) {
        slots[index] = slots[--count];
        // The open commit has no end offsets yet.
        if (count < endOffsets.length) {
          endOffsets[index] = endOffsets[count];
        }
      }
    }
  }

  /** Raises and publishes the high watermarks, and leaves this empty. */
  void confirmOffsets(TailRows rows, PublishedOffsets published) {
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      long offset = endOffsets[index];
      TailRow row = rows.selectRow(slot);
      if (row.getField(TailRow.ENABLED_APPENDER_ID) != 0) {
        row.setField(TailRow.HIGH_WATERMARK, offset);
        published.publishOffsets(slot, BatchIndex.getLastEntryId(row), offset, offset);
      } else {
        rows.getPartition(slot).confirmOffsets(offset);
      }
    }
    count = 0;
  }
}
