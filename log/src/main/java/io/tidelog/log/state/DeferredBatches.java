package io.tidelog.log.state;

import io.tidelog.wal.CorruptWalException;
import java.util.Arrays;

/// The replayed batches that a [ProducerTable] has yet to record. They are stored and transferred
/// beside its packed entries, so only a broker that uses the table decodes it. Not thread-safe.
///
/// Each batch is these words as [PackedEntries]:
///
///     word  high 32 bits  low 32 bits
///        0  producerId
///        1  epoch         baseSequence
///        2  baseOffset
///        3                offsetCount
///        4                hash
///        5  appendTimeMs
///        6                the content checksum, if baseSequence is 0
///        7                the table's timeSeconds
final class DeferredBatches {
  /** The stored form. */
  record Snapshot(int batchCount, byte[] batches) {}

  /** Receives a batch, and the time at which it was replayed. */
  interface BatchVisitor {
    void visitBatch(HandoffBatches.Batch batch, int checksum, int timeSeconds);
  }

  /** The heap of this object beside its batches. */
  private static final int FIXED_MEMORY_BYTES = 208;

  private final long[] words = new long[PackedEntries.WORDS_PER_ENTRY];
  private final long[] lastWords = new long[PackedEntries.WORDS_PER_ENTRY];

  /**
   * Is copied before a write if it has less than MAX_ACCESSED_BYTES of room, as a snapshot does.
   */
  private byte[] bytes = new byte[0];

  private int sizeBytes;
  private int batchCount;
  private boolean hasDetails;

  /** Throws CorruptWalException unless the table can record every batch. */
  static DeferredBatches fromSnapshot(Snapshot snapshot) {
    PackedEntries.verifyEntries(snapshot.batches(), snapshot.batchCount());
    var deferred = new DeferredBatches();
    deferred.bytes = snapshot.batches();
    for (; deferred.batchCount < snapshot.batchCount(); deferred.batchCount++) {
      long[] batch = deferred.lastWords;
      deferred.sizeBytes = PackedEntries.unpackEntry(deferred.bytes, deferred.sizeBytes, batch);
      deferred.hasDetails |= (batch[4] | batch[5]) != 0;
      if (batch[0] < 0) {
        throw new CorruptWalException("A deferred batch has producerId=%d", batch[0]);
      }
    }
    return deferred;
  }

  Snapshot toSnapshot() {
    var batches = new byte[sizeBytes + Long.BYTES];
    System.arraycopy(bytes, 0, batches, 0, sizeBytes);
    return new Snapshot(batchCount, batches);
  }

  void addBatch(HandoffBatches.Batch batch, int checksum, int timeSeconds) {
    words[0] = batch.producerId();
    words[1] = (long) batch.epoch() << Integer.SIZE | Integer.toUnsignedLong(batch.baseSequence());
    words[2] = batch.baseOffset();
    words[3] = Integer.toUnsignedLong(batch.offsetCount());
    words[4] = Integer.toUnsignedLong(batch.hash());
    words[5] = batch.appendTimeMs();
    words[6] = Integer.toUnsignedLong(checksum);
    words[7] = Integer.toUnsignedLong(timeSeconds);
    hasDetails |= (words[4] | words[5]) != 0;
    if (bytes.length - sizeBytes < PackedEntries.MAX_ACCESSED_BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * sizeBytes + PackedEntries.MAX_ACCESSED_BYTES);
    }
    sizeBytes = PackedEntries.packEntry(words, lastWords, bytes, sizeBytes);
    batchCount++;
  }

  void visitBatches(BatchVisitor visitor) {
    Arrays.fill(words, 0);
    for (int index = 0; index < sizeBytes; ) {
      index = PackedEntries.unpackEntry(bytes, index, words);
      visitor.visitBatch(
          new HandoffBatches.Batch(
              words[0],
              (short) (words[1] >> Integer.SIZE),
              (int) words[1],
              (int) words[3],
              words[2],
              (int) words[4],
              words[5]),
          (int) words[6],
          (int) words[7]);
    }
  }

  /** Returns the most that the batches can add to {@link ProducerTable#getSizeBytes}. */
  long getMaxAddedBytes() {
    return (long) batchCount * ProducerEntries.ENTRY_SIZE_BYTES * (hasDetails ? 2 : 1);
  }

  long getMemoryBytes() {
    return (long) FIXED_MEMORY_BYTES + bytes.length;
  }
}
