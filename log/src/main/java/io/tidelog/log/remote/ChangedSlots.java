package io.tidelog.log.remote;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.HotReader;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * The {@link HotReader} of a {@link RemoteLog}, which only reports changes. No slot has a version
 * or a batch, so Fetch checks the partition itself for each response, and reads through it.
 */
final class ChangedSlots implements HotReader {
  @GuardedBy("this")
  private final BitSet slots = new BitSet();

  /** Any thread may call this. */
  synchronized void addChange(int slot) {
    slots.set(slot);
  }

  @Override
  public synchronized boolean hasChanges() {
    return !slots.isEmpty();
  }

  @Override
  public synchronized boolean readChanges(IntConsumer consumer) {
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      consumer.accept(slot);
    }
    slots.clear();
    return true;
  }

  @Override
  public synchronized void skipChanges() {
    slots.clear();
  }

  @Override
  public long getLastStableOffset(int slot) {
    return -1;
  }

  @Override
  public long getHighWatermark(int slot) {
    return -1;
  }

  @Override
  public boolean hasVersion(int slot, long version) {
    return false;
  }

  @Override
  public boolean locateBatches(
      int slot,
      long version,
      long offset,
      long endOffset,
      int maxBytes,
      boolean allowOversize,
      BatchRange range) {
    return false;
  }

  @Override
  public long prefetchState(int slot) {
    return 0;
  }

  @Override
  public long prefetchNewBatches() {
    return 0;
  }

  @Override
  public boolean readBatches(
      int slot, long version, long offset, BatchRange range, BatchConsumer consumer) {
    return false;
  }

  @Override
  public void recordFetch(int slot, int sizeBytes) {}

  @Override
  public void unpinSegments() {}
}
