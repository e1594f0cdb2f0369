package io.tidelog.log.state;

import static io.tidelog.log.state.ProducerEntries.ENTRY_SIZE_BYTES;
import static io.tidelog.log.state.ProducerEntries.NO_ENTRY;

import java.nio.ByteBuffer;

/// The record hashes and append times of the batches in a {@link ProducerTable}. Only a producer
/// with a retained digest or a LogAppendTime has an entry, so the others pay nothing. An entry has
/// this little-endian layout, in which 0 means unknown:
///
///     offset  size   field
///          0     8   producerId  complemented
///          8  5 x 10 batches     as ordered in the producer's entry: the hash (4 bytes), then the
///                                append time in milliseconds (6 bytes)
final class BatchDetails {
  /** The stored form. */
  record Snapshot(int entryCount, byte[] entries) {}

  private static final int BATCHES = 8;
  private static final int BATCH_SIZE_BYTES = 10;
  private static final int LAST_BATCH_INDEX = ProducerEntry.BATCHES_PER_ENTRY - 1;

  private final ProducerEntries entries;

  BatchDetails() {
    entries = new ProducerEntries();
  }

  BatchDetails(Snapshot snapshot) {
    entries = ProducerEntries.decodeEntries(snapshot.entryCount(), snapshot.entries());
  }

  Snapshot toSnapshot() {
    return new Snapshot(entries.getEntryCount(), entries.encodeEntries());
  }

  ProducerEntries getEntries() {
    return entries;
  }

  int getHash(long producerId, int batchIndex) {
    int entry = entries.findEntry(producerId);
    return entry == NO_ENTRY ? 0 : entries.getBuffer().getInt(getPosition(entry, batchIndex));
  }

  long getAppendTimeMs(long producerId, int batchIndex) {
    int entry = entries.findEntry(producerId);
    return entry == NO_ENTRY
        ? 0
        : entries.getBuffer().getLong(getPosition(entry, batchIndex) + Short.BYTES) >>> Short.SIZE;
  }

  /** Adds the newest batch, and drops the oldest. */
  void addBatch(long producerId, int hash, long appendTimeMs) {
    int entry = entries.findEntry(producerId);
    if (entry == NO_ENTRY) {
      if (hash == 0 && appendTimeMs == 0) {
        return;
      }
      entry = entries.addEntry(producerId);
    }
    for (int batchIndex = LAST_BATCH_INDEX; batchIndex > 0; batchIndex--) {
      copyBatch(entry, batchIndex - 1, batchIndex);
    }
    setBatch(entry, 0, hash, appendTimeMs);
  }

  void removeNewestBatch(long producerId) {
    int entry = entries.findEntry(producerId);
    if (entry != NO_ENTRY) {
      for (int batchIndex = 0; batchIndex < LAST_BATCH_INDEX; batchIndex++) {
        copyBatch(entry, batchIndex + 1, batchIndex);
      }
      setBatch(entry, LAST_BATCH_INDEX, 0, 0);
    }
  }

  /** Copies the producer's entry, if it has one, to {@code index} of {@code target}. */
  void copyEntry(long producerId, byte[] target, int index) {
    int entry = entries.findEntry(producerId);
    if (entry != NO_ENTRY) {
      entries.getBuffer().get(entry, target, index, ENTRY_SIZE_BYTES);
    }
  }

  /** Reverts the producer's batches to those of {@link #copyEntry}. */
  void restoreEntry(long producerId, byte[] source, int index) {
    int entry = entries.findEntry(producerId);
    if (entry != NO_ENTRY) {
      entries.getBuffer().put(entry + BATCHES, source, index + BATCHES, ENTRY_SIZE_BYTES - BATCHES);
    }
  }

  private void setBatch(int entry, int batchIndex, int hash, long appendTimeMs) {
    int position = getPosition(entry, batchIndex);
    entries
        .getBuffer()
        .putLong(position + Short.BYTES, appendTimeMs << Short.SIZE)
        .putInt(position, hash);
  }

  private void copyBatch(int entry, int sourceIndex, int targetIndex) {
    ByteBuffer buffer = entries.getBuffer();
    int source = getPosition(entry, sourceIndex);
    int target = getPosition(entry, targetIndex);
    buffer
        .putLong(target, buffer.getLong(source))
        .putShort(target + Long.BYTES, buffer.getShort(source + Long.BYTES));
  }

  private static int getPosition(int entry, int batchIndex) {
    return entry + BATCHES + batchIndex * BATCH_SIZE_BYTES;
  }
}
