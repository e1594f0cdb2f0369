package io.tidelog.log.state;

import static io.tidelog.log.state.ProducerEntries.ENTRY_SIZE_BYTES;
import static io.tidelog.log.state.ProducerEntry.BATCHES;
import static io.tidelog.log.state.ProducerEntry.LAST_BATCH;
import static io.tidelog.log.state.ProducerEntry.OFFSET_BIT_COUNT;
import static io.tidelog.log.state.ProducerEntry.OFFSET_MASK;

import io.tidelog.common.NativeMemory;

/**
 * The common case of a {@link ProducerTable}, reached through an enabled {@link TailRow}: a known
 * producer continues its sequence. Accesses are unchecked, in the CPU's little-endian order.
 */
public final class RegularProducers {
  private RegularProducers() {}

  /** Loads the producer's first two slots, without a branch on their contents. */
  public static long prefetchEntry(TailRow row, long producerId) {
    int slotCount = (int) row.getField(TailRow.PRODUCER_SLOT_COUNT);
    if (slotCount == 0) {
      return 0;
    }
    long address = row.getField(TailRow.PRODUCERS_ADDRESS);
    int slot = getFirstSlot(producerId, slotCount);
    return NativeMemory.getLongLe(address + slot)
        + NativeMemory.getLongLe(
            address + Math.min(slot + ENTRY_SIZE_BYTES, (slotCount - 1) * ENTRY_SIZE_BYTES));
  }

  /**
   * Records a batch at the row's end offset, as {@link PartitionState#applyBatch} would. Returns
   * false, and changes nothing, if it needs {@link PartitionState#checkBatch}.
   */
  public static boolean tryRecordBatch(
      TailRow row, long producerId, short epoch, int baseSequence, int offsetCount) {
    long entry = findEntry(row, producerId);
    int nextSequence = baseSequence + offsetCount;
    // The stored sequence of a resumed producer is negative, so it matches no batch.
    if (entry == 0
        || baseSequence <= 0
        || nextSequence < 0
        || NativeMemory.getIntLe(entry + ProducerEntry.NEXT_SEQUENCE) != baseSequence
        || NativeMemory.getShortLe(entry + ProducerEntry.EPOCH) != epoch) {
      return false;
    }
    long baseOffset = row.getField(TailRow.END_OFFSET);
    long newestOffset =
        ProducerEntry.joinOffset(
            (char) NativeMemory.getShortLe(entry + ProducerEntry.OFFSET_HIGH_BITS),
            NativeMemory.getLongLe(entry + BATCHES));
    long oldestBatch = NativeMemory.getLongLe(entry + LAST_BATCH);
    // Displacing an unconfirmed batch needs an undo record.
    if (baseOffset - newestOffset > OFFSET_MASK
        || (oldestBatch != 0
            && ProducerEntry.getBaseOffset(oldestBatch, newestOffset)
                >= row.getField(TailRow.HIGH_WATERMARK))) {
      return false;
    }
    for (int field = LAST_BATCH; field > BATCHES; field -= Long.BYTES) {
      NativeMemory.putLongLe(entry + field, NativeMemory.getLongLe(entry + field - Long.BYTES));
    }
    NativeMemory.putLongLe(entry + BATCHES, ProducerEntry.encodeBatch(baseOffset, offsetCount));
    NativeMemory.putShortLe(
        entry + ProducerEntry.OFFSET_HIGH_BITS, (short) (baseOffset >>> OFFSET_BIT_COUNT));
    NativeMemory.putIntLe(entry + ProducerEntry.NEXT_SEQUENCE, nextSequence);
    NativeMemory.putIntLe(
        entry + ProducerEntry.UPDATE_TIME, (int) row.getField(TailRow.TIME_SECONDS));
    return true;
  }

  /** Returns the address of the producer's entry, or 0. A table always has an empty slot. */
  private static long findEntry(TailRow row, long producerId) {
    int slotCount = (int) row.getField(TailRow.PRODUCER_SLOT_COUNT);
    if (slotCount == 0) {
      return 0;
    }
    long address = row.getField(TailRow.PRODUCERS_ADDRESS);
    int slot = getFirstSlot(producerId, slotCount);
    for (long key; (key = NativeMemory.getLongLe(address + slot)) != ~producerId; ) {
      if (key == 0) {
        return 0;
      }
      slot = slot == (slotCount - 1) * ENTRY_SIZE_BYTES ? 0 : slot + ENTRY_SIZE_BYTES;
    }
    return address + slot;
  }

  private static int getFirstSlot(long producerId, int slotCount) {
    return ProducerEntries.getFirstSlot(producerId, ProducerEntries.DEFAULT_MULTIPLIER, slotCount);
  }
}
