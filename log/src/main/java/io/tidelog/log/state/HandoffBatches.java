package io.tidelog.log.state;

import java.nio.ByteBuffer;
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
  private static final int BATCH_SIZE_BYTES = 2 * Long.BYTES + Short.BYTES + 2 * Integer.BYTES;

  /** Returns a copy with the newest batches of {@code producers}, at a change of owner. */
  HandoffBatches addNewestBatches(ProducerTable producers) {
    int batchCount = getBatchCount();
    List<Batch> added =
        producers.findNewestBatches(
            batchCount == 0 ? 0 : getBatch(batchCount - 1).baseOffset() + 1, BATCHES_PER_OWNER);
    int keptBytes = Math.min(batchCount, MAX_BATCH_COUNT - added.size()) * BATCH_SIZE_BYTES;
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
    for (int index = 0; index < getBatchCount(); index++) {
      Batch batch = getBatch(index);
      if (batch.equals(
          new Batch(producerId, epoch, baseSequence, offsetCount, batch.baseOffset()))) {
        return batch.baseOffset();
      }
    }
    return -1;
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
