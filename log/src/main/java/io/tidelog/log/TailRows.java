package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.tidelog.log.api.AppendCommands;
import io.tidelog.log.state.RegularProducers;
import io.tidelog.log.state.TailRow;
import io.tidelog.metadata.model.PartitionLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TailRow}s of the owned partitions in one array, at their slots of the {@link
 * PublishedOffsets}. Confined to the log's thread.
 */
final class TailRows {
  static final int NO_SLOT = -1;

  private static final int INITIAL_SLOT_COUNT = 16;
  private static final int WORDS_PER_CACHE_LINE = 8;

  /** Each collision is a mispredicted branch, so the load factor is low. */
  private final Long2LongHashMap slotsByPartitionId =
      new Long2LongHashMap(INITIAL_SLOT_COUNT, 0.35f, NO_SLOT);

  /** The objects of more partitions would leave the L2 cache before they are used. */
  private final int[] irregularIndexes = new int[512];

  private @Nullable OwnedPartition[] partitions = new OwnedPartition[INITIAL_SLOT_COUNT];
  private long[] table = new long[INITIAL_SLOT_COUNT * TailRow.FIELD_COUNT];
  private TailRow cursor = new TailRow(table);
  private long lastAppenderId;

  @SuppressWarnings("UnusedVariable") // Storing the sum keeps the compiler from removing the loads.
  private long prefetchResult;

  /** Returns a new value for {@link TailRow#ENABLED_APPENDER_ID}. */
  long allocateAppenderId() {
    return ++lastAppenderId;
  }

  void addPartition(OwnedPartition partition) {
    int slot = partition.getSlot();
    if (slot >= partitions.length) {
      growTable(2 * slot);
    }
    partitions[slot] = partition;
    slotsByPartitionId.put(partition.getPartitionId(), slot);
    partition.getTail().row.moveFields(table, slot);
  }

  /** The tail keeps its fields, and the slot is left disabled. */
  void removePartition(OwnedPartition partition) {
    TailRow row = partition.getTail().row;
    row.disableRow();
    row.moveFields(new long[TailRow.FIELD_COUNT], 0);
    partitions[partition.getSlot()] = null;
    slotsByPartitionId.remove(partition.getPartitionId());
  }

  @Nullable OwnedPartition findPartition(long partitionId) {
    int slot = (int) slotsByPartitionId.get(partitionId);
    return slot == NO_SLOT ? null : partitions[slot];
  }

  OwnedPartition getPartition(int slot) {
    return requireNonNull(partitions[slot]);
  }

  /** Returns a view that is valid until the next call of any method. */
  TailRow selectRow(int slot) {
    cursor.selectSlot(slot);
    return cursor;
  }

  /** Returns the slot of a pending command's partition, or {@link #NO_SLOT}. */
  int findSlot(AppendCommands commands, int index) {
    int hint = commands.getSlotHint(index);
    long partitionId = commands.getPartitionId(index);
    return hint >= 0
            && selectRow(hint).getField(TailRow.PARTITION_ID) == partitionId
            && cursor.getField(TailRow.ENABLED_APPENDER_ID) != 0
        ? hint
        : (int) slotsByPartitionId.get(partitionId);
  }

  /** Implements {@link io.tidelog.log.api.Log#prefetchPartitions}. */
  void prefetchRows(AppendCommands commands, int endIndex) {
    long sum = 0;
    int irregularCount = 0;
    for (int index = 0; index < endIndex; index++) {
      int slot = (int) slotsByPartitionId.get(commands.getPartitionId(index));
      commands.setSlotHint(index, slot);
      if (slot != NO_SLOT) {
        TailRow row = selectRow(slot);
        sum +=
            RegularProducers.prefetchEntry(row, commands.getProducerId(index))
                + row.getField(0)
                + row.getField(WORDS_PER_CACHE_LINE)
                + row.getField(2 * WORDS_PER_CACHE_LINE)
                + row.getField(TailRow.FIELD_COUNT - 1);
        if ((row.getField(TailRow.ENABLED_APPENDER_ID) <= 0 || !commands.isPending(index))
            && irregularCount < irregularIndexes.length) {
          irregularIndexes[irregularCount++] = index;
        }
      }
    }
    for (int step = 0; step < OwnedPartition.PREFETCH_STEP_COUNT; step++) {
      for (int position = 0; position < irregularCount; position++) {
        int index = irregularIndexes[position];
        sum +=
            getPartition(commands.getSlotHint(index))
                .prefetchObjects(step, commands.getProducerId(index));
      }
    }
    prefetchResult = sum;
  }

  /**
   * Returns the rates since the previous call, of the partitions that had traffic. It reads no
   * object of the others.
   */
  List<PartitionLoad> takeLoads(PublishedOffsets published, long elapsedMs) {
    List<PartitionLoad> loads = new ArrayList<>();
    for (int slot = 0; slot < partitions.length; slot++) {
      OwnedPartition partition = partitions[slot];
      if (partition == null) {
        continue;
      }
      TailRow row = selectRow(slot);
      long batchCount = row.getField(TailRow.APPENDED_BATCH_COUNT);
      long fetchedBytes = published.takeFetchedBytes(slot);
      if (batchCount > 0 || fetchedBytes > 0) {
        loads.add(
            new PartitionLoad(
                partition.getPartitionId(),
                row.getField(TailRow.APPENDED_BYTES) * 1000 / elapsedMs,
                fetchedBytes * 1000 / elapsedMs,
                Math.ceilDiv(batchCount * 1000, elapsedMs)));
        row.setField(TailRow.APPENDED_BYTES, 0);
        row.setField(TailRow.APPENDED_BATCH_COUNT, 0);
      }
    }
    return loads;
  }

  private void growTable(int slotCount) {
    partitions = Arrays.copyOf(partitions, slotCount);
    table = new long[slotCount * TailRow.FIELD_COUNT];
    cursor = new TailRow(table);
    for (OwnedPartition partition : partitions) {
      if (partition != null) {
        partition.getTail().row.moveFields(table, partition.getSlot());
      }
    }
  }
}
