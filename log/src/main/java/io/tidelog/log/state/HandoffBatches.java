package io.tidelog.log.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The offsets of the last batches that a partition's previous owners stored. Their responses may
 * have been lost with the owner, and a Java producer retries them only at its request timeout, when
 * it may have sent more than five other batches to the new owner. Immutable.
 *
 * @param timeSeconds the producer table's time at the last change of owner
 * @param batches the encoded batches in offset order
 */
record HandoffBatches(int timeSeconds, byte[] batches) {
  record Batch(long producerId, short epoch, int baseSequence, int offsetCount, long baseOffset) {}

  static final HandoffBatches EMPTY = new HandoffBatches(0, new byte[0]);
  static final Comparator<Batch> OFFSET_ORDER = Comparator.comparingLong(Batch::baseOffset);

  private static final int BATCHES_PER_OWNER = 64;
  private static final int MAX_BATCH_COUNT = 3 * BATCHES_PER_OWNER;

  /** An owner's batches of its last seconds are kept beyond BATCHES_PER_OWNER, up to this count. */
  private static final int MAX_RECENT_BATCH_COUNT = 4096;

  private static final int RECENT_SECONDS = 2;
  private static final int BATCH_SIZE_BYTES = 2 * Long.BYTES + Short.BYTES + 2 * Integer.BYTES;

  /** Returns a copy with the newest batches of {@code producers}, at a change of owner. */
  HandoffBatches addNewestBatches(ProducerTable producers) {
    int batchCount = getBatchCount();
    long minOffset = batchCount == 0 ? 0 : getBatch(batchCount - 1).baseOffset() + 1;
    List<Batch> added = producers.findNewestBatches(minOffset, BATCHES_PER_OWNER);
    if (added.size() == BATCHES_PER_OWNER) {
      long recentOffset = Math.max(minOffset, producers.findRecentStartOffset(RECENT_SECONDS));
      if (recentOffset < added.getFirst().baseOffset()) {
        added = producers.findNewestBatches(recentOffset, MAX_RECENT_BATCH_COUNT);
      }
    }
    int maxCount =
        added.size() > BATCHES_PER_OWNER || batchCount > MAX_BATCH_COUNT
            ? 3 * MAX_RECENT_BATCH_COUNT
            : MAX_BATCH_COUNT;
    int keptBytes = Math.min(batchCount, maxCount - added.size()) * BATCH_SIZE_BYTES;
    ByteBuffer output =
        ByteBuffer.allocate(keptBytes + added.size() * BATCH_SIZE_BYTES)
            .put(batches, batches.length - keptBytes, keptBytes);
    for (Batch batch : added) {
      output
          .putLong(batch.producerId())
          .putShort(batch.epoch())
          .putInt(batch.baseSequence())
          .putInt(batch.offsetCount())
          .putLong(batch.baseOffset());
    }
    return new HandoffBatches(producers.getTimeSeconds(), output.array());
  }

  /** Returns the base offset of a batch, or -1. */
  long findBaseOffset(long producerId, short epoch, int baseSequence, int offsetCount) {
    var input = ByteBuffer.wrap(batches);
    for (int index = getBatchCount() - 1; index >= 0; index--) {
      if (input.getLong(index * BATCH_SIZE_BYTES) != producerId) {
        continue;
      }
      Batch batch = getBatch(index);
      if (batch.equals(
          new Batch(producerId, epoch, baseSequence, offsetCount, batch.baseOffset()))) {
        return batch.baseOffset();
      }
    }
    return -1;
  }

  /** Returns the size that {@link #removeExcessBatches} frees. */
  int getExcessBytes() {
    return Math.max(0, getBatchCount() - MAX_BATCH_COUNT) * BATCH_SIZE_BYTES;
  }

  /** Returns a copy with only the newest MAX_BATCH_COUNT batches. */
  HandoffBatches removeExcessBatches() {
    return new HandoffBatches(
        timeSeconds, Arrays.copyOfRange(batches, getExcessBytes(), batches.length));
  }

  private int getBatchCount() {
    return batches.length / BATCH_SIZE_BYTES;
  }

  private Batch getBatch(int index) {
    var input = ByteBuffer.wrap(batches, index * BATCH_SIZE_BYTES, BATCH_SIZE_BYTES);
    return new Batch(
        input.getLong(), input.getShort(), input.getInt(), input.getInt(), input.getLong());
  }
}
