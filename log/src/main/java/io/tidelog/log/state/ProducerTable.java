package io.tidelog.log.state;

import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.metadata.history.VarintReader;
import io.tidelog.metadata.history.VarintWriter;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The epoch and the last five batches of each producer of one partition, as fixed-size entries in
 * one int array: no object per producer.
 *
 * <p>Time is the seconds for which the partition has had an owner, so a wrong clock expires
 * nothing.
 */
final class ProducerTable {
  /**
   * The stored form. A takeover reads, sends and writes it for every partition, so each entry is
   * varints: ids and offsets as differences, and only the batches that exist.
   */
  record Snapshot(int timeSeconds, long maxExpiredProducerId, int entryCount, byte[] entries) {}

  static final int NO_ENTRY = -1;

  private static final int MAX_BATCH_COUNT = 5;
  private static final int MIN_ENCODED_ENTRY_BYTES = 6;

  // The ints of an entry. A batch is a base offset (2 ints) and an offset count; the newest is
  // first.
  private static final int PRODUCER_ID = 0;
  private static final int EPOCH_AND_FLAGS = 2;
  private static final int LAST_SEQUENCE = 3;
  private static final int UPDATE_TIME = 4;
  private static final int COORDINATOR_EPOCH = 5;
  private static final int BATCHES = 6;
  private static final int BATCH_LENGTH = 3;
  private static final int BATCH_OFFSET_COUNT = 2;
  private static final int ENTRY_LENGTH = BATCHES + MAX_BATCH_COUNT * BATCH_LENGTH;

  /** Set if the producer resumed after its state expired, so earlier sequences may be missing. */
  private static final int RESUMED_FLAG = 1 << Short.SIZE;

  private int[] entries = {};
  private int entryCount;

  /** Open addressing by producer id; a slot is an entry's start plus one. Built on first use. */
  private int @Nullable [] slots;

  private int timeSeconds;
  private long maxExpiredProducerId = -1;

  static ProducerTable fromSnapshot(Snapshot snapshot) {
    if (snapshot.entryCount() > snapshot.entries().length / MIN_ENCODED_ENTRY_BYTES) {
      throw new CorruptWalException(
          "entryCount=%d does not fit into sizeBytes=%d",
          snapshot.entryCount(), snapshot.entries().length);
    }
    var table = new ProducerTable();
    table.timeSeconds = snapshot.timeSeconds();
    table.maxExpiredProducerId = snapshot.maxExpiredProducerId();
    table.entryCount = snapshot.entryCount();
    table.entries = new int[table.entryCount * ENTRY_LENGTH];
    var reader = new VarintReader(snapshot.entries());
    for (int entry = 0; entry < table.entries.length; entry += ENTRY_LENGTH) {
      table.decodeEntry(entry, reader);
    }
    return table;
  }

  Snapshot toSnapshot() {
    var writer = new VarintWriter(getSizeBytes() / 3);
    for (int entry = 0; entry < entryCount * ENTRY_LENGTH; entry += ENTRY_LENGTH) {
      encodeEntry(entry, writer);
    }
    return new Snapshot(timeSeconds, maxExpiredProducerId, entryCount, writer.toByteArray());
  }

  /** Returns the size in memory. A snapshot usually takes an eighth to a third of it. */
  int getSizeBytes() {
    return entryCount * ENTRY_LENGTH * Integer.BYTES;
  }

  /** Returns the producer's entry, which is valid until the next expiry, or {@link #NO_ENTRY}. */
  int findEntry(long producerId) {
    int[] index = slots == null ? buildSlots() : slots;
    for (int slot = Hashing.hash(producerId); ; slot++) {
      int entry = index[slot & (index.length - 1)] - 1;
      if (entry == NO_ENTRY || getLong(entry + PRODUCER_ID) == producerId) {
        return entry;
      }
    }
  }

  short getEpoch(int entry) {
    return entry == NO_ENTRY ? -1 : (short) entries[entry + EPOCH_AND_FLAGS];
  }

  int getCoordinatorEpoch(int entry) {
    return entry == NO_ENTRY ? -1 : entries[entry + COORDINATOR_EPOCH];
  }

  /** Decides whether a batch of the entry's epoch or a later one may be appended. */
  void checkSequence(
      int entry,
      long producerId,
      short epoch,
      int baseSequence,
      int offsetCount,
      AppendResult result) {
    if (entry == NO_ENTRY || epoch > getEpoch(entry)) {
      boolean accepted =
          baseSequence == 0 || (entry == NO_ENTRY && producerId <= maxExpiredProducerId);
      result.setOutcome(
          accepted ? AppendResult.Status.APPENDED : AppendResult.Status.OUT_OF_ORDER_SEQUENCE,
          -1,
          0);
      return;
    }
    int sequence = addToSequence(entries[entry + LAST_SEQUENCE], 1);
    if (baseSequence == sequence) {
      result.setOutcome(AppendResult.Status.APPENDED, -1, 0);
      return;
    }
    int batch = entry + BATCHES;
    for (;
        batch < entry + ENTRY_LENGTH && entries[batch + BATCH_OFFSET_COUNT] > 0;
        batch += BATCH_LENGTH) {
      sequence = addToSequence(sequence, -entries[batch + BATCH_OFFSET_COUNT]);
      if (sequence == baseSequence && entries[batch + BATCH_OFFSET_COUNT] == offsetCount) {
        result.setOutcome(AppendResult.Status.DUPLICATE, getLong(batch), 0);
        return;
      }
    }
    // Sequences wrap, so the batch counts as earlier only if the partition has the offsets for it.
    int distance = addToSequence(sequence, -baseSequence);
    boolean storedEarlier =
        batch > entry + BATCHES
            && (entries[entry + EPOCH_AND_FLAGS] & RESUMED_FLAG) == 0
            && baseSequence >= 0
            && baseSequence < sequence
            && distance >= offsetCount
            && distance <= getLong(batch - BATCH_LENGTH);
    result.setOutcome(
        storedEarlier
            ? AppendResult.Status.OLD_DUPLICATE
            : AppendResult.Status.OUT_OF_ORDER_SEQUENCE,
        -1,
        0);
  }

  void recordBatch(
      long producerId, short epoch, int baseSequence, long baseOffset, int offsetCount) {
    int entry = updateEntry(producerId, epoch);
    if (baseSequence != addToSequence(entries[entry + LAST_SEQUENCE], 1)) {
      Arrays.fill(entries, entry + BATCHES, entry + ENTRY_LENGTH, 0);
      entries[entry + EPOCH_AND_FLAGS] |= RESUMED_FLAG;
    }
    int batch = entry + BATCHES;
    System.arraycopy(
        entries, batch, entries, batch + BATCH_LENGTH, (MAX_BATCH_COUNT - 1) * BATCH_LENGTH);
    setLong(batch, baseOffset);
    entries[batch + BATCH_OFFSET_COUNT] = offsetCount;
    entries[entry + LAST_SEQUENCE] = addToSequence(baseSequence, offsetCount - 1);
  }

  /** Returns the producer's previous entry, with which {@link #undoMarker} reverts the change. */
  int[] recordMarker(long producerId, short epoch, int coordinatorEpoch) {
    int existing = findEntry(producerId);
    int entry = existing == NO_ENTRY ? updateEntry(producerId, epoch) : existing;
    int[] previous = Arrays.copyOfRange(entries, entry, entry + ENTRY_LENGTH);
    entries[updateEntry(producerId, epoch) + COORDINATOR_EPOCH] = coordinatorEpoch;
    return previous;
  }

  /** Also forgets the producer's batches after the marker. */
  void undoMarker(long producerId, int[] previousEntry) {
    int entry = findEntry(producerId);
    if (entry != NO_ENTRY) {
      System.arraycopy(previousEntry, 0, entries, entry, ENTRY_LENGTH);
    }
  }

  /** Forgets the batches from {@code endOffset}, so that their retries are appended. */
  void truncateBatches(long endOffset) {
    for (int entry = 0; entry < entryCount * ENTRY_LENGTH; entry += ENTRY_LENGTH) {
      int batch = entry + BATCHES;
      while (entries[batch + BATCH_OFFSET_COUNT] > 0 && getLong(batch) >= endOffset) {
        entries[entry + LAST_SEQUENCE] =
            addToSequence(entries[entry + LAST_SEQUENCE], -entries[batch + BATCH_OFFSET_COUNT]);
        System.arraycopy(
            entries, batch + BATCH_LENGTH, entries, batch, (MAX_BATCH_COUNT - 1) * BATCH_LENGTH);
        entries[entry + ENTRY_LENGTH - BATCH_LENGTH + BATCH_OFFSET_COUNT] = 0;
      }
    }
  }

  void markAllExpired() {
    maxExpiredProducerId = Long.MAX_VALUE;
  }

  void advanceTime(int elapsedSeconds) {
    timeSeconds += elapsedSeconds;
  }

  /** Returns the median idle time of the producers, in seconds. */
  int getMedianIdleSeconds() {
    int[] idleSeconds =
        IntStream.range(0, entryCount)
            .map(index -> getIdleSeconds(index * ENTRY_LENGTH))
            .sorted()
            .toArray();
    return entryCount == 0 ? 0 : idleSeconds[entryCount / 2];
  }

  /** Removes the producers that have been idle for {@code idleSeconds}, unless retained. */
  void expireProducers(int idleSeconds, LongPredicate isRetained) {
    int retainedLength = 0;
    for (int entry = 0; entry < entryCount * ENTRY_LENGTH; entry += ENTRY_LENGTH) {
      long producerId = getLong(entry + PRODUCER_ID);
      if (getIdleSeconds(entry) >= idleSeconds && !isRetained.test(producerId)) {
        maxExpiredProducerId = Math.max(maxExpiredProducerId, producerId);
        continue;
      }
      if (retainedLength != entry) {
        System.arraycopy(entries, entry, entries, retainedLength, ENTRY_LENGTH);
      }
      retainedLength += ENTRY_LENGTH;
    }
    if (retainedLength < entryCount * ENTRY_LENGTH) {
      entries = Arrays.copyOf(entries, retainedLength);
      entryCount = retainedLength / ENTRY_LENGTH;
      slots = null;
    }
  }

  List<ProducerDescription> describeProducers(
      long wallTimeMs, LongUnaryOperator getTransactionStartOffset) {
    List<ProducerDescription> descriptions = new ArrayList<>(entryCount);
    for (int entry = 0; entry < entryCount * ENTRY_LENGTH; entry += ENTRY_LENGTH) {
      long producerId = getLong(entry + PRODUCER_ID);
      // Truncation can empty the batch list; if it undid sequence 0, the last sequence wrapped.
      boolean hasBatch =
          entries[entry + BATCHES + BATCH_OFFSET_COUNT] > 0
              || entries[entry + LAST_SEQUENCE] != Integer.MAX_VALUE;
      descriptions.add(
          new ProducerDescription(
              producerId,
              getEpoch(entry),
              hasBatch ? entries[entry + LAST_SEQUENCE] : -1,
              wallTimeMs - TimeUnit.SECONDS.toMillis(getIdleSeconds(entry)),
              getCoordinatorEpoch(entry),
              getTransactionStartOffset.applyAsLong(producerId)));
    }
    return descriptions;
  }

  private void encodeEntry(int entry, VarintWriter writer) {
    writer.writeSigned(getLong(entry + PRODUCER_ID) - getPreviousValue(entry, PRODUCER_ID));
    writer.writeSigned(entries[entry + EPOCH_AND_FLAGS]);
    writer.writeSigned(entries[entry + LAST_SEQUENCE]);
    writer.writeSigned(getIdleSeconds(entry));
    writer.writeSigned(entries[entry + COORDINATOR_EPOCH]);
    long previousOffset = getPreviousValue(entry, BATCHES);
    for (int batch = entry + BATCHES; batch < entry + ENTRY_LENGTH; batch += BATCH_LENGTH) {
      int offsetCount = entries[batch + BATCH_OFFSET_COUNT];
      writer.writeSigned(offsetCount);
      if (offsetCount == 0) {
        return;
      }
      writer.writeSigned(getLong(batch) - previousOffset);
      previousOffset = getLong(batch);
    }
  }

  private void decodeEntry(int entry, VarintReader reader) {
    setLong(entry + PRODUCER_ID, reader.readSigned() + getPreviousValue(entry, PRODUCER_ID));
    entries[entry + EPOCH_AND_FLAGS] = (int) reader.readSigned();
    entries[entry + LAST_SEQUENCE] = (int) reader.readSigned();
    entries[entry + UPDATE_TIME] = timeSeconds - (int) reader.readSigned();
    entries[entry + COORDINATOR_EPOCH] = (int) reader.readSigned();
    long offset = getPreviousValue(entry, BATCHES);
    for (int batch = entry + BATCHES; batch < entry + ENTRY_LENGTH; batch += BATCH_LENGTH) {
      int offsetCount = (int) reader.readSigned();
      if (offsetCount == 0) {
        return;
      }
      offset += reader.readSigned();
      setLong(batch, offset);
      entries[batch + BATCH_OFFSET_COUNT] = offsetCount;
    }
  }

  /** Returns a long field of the preceding entry, or 0 unless that entry has a batch. */
  private long getPreviousValue(int entry, int field) {
    int previous = entry - ENTRY_LENGTH;
    return previous < 0 || entries[previous + BATCHES + BATCH_OFFSET_COUNT] == 0
        ? 0
        : getLong(previous + field);
  }

  private int updateEntry(long producerId, short epoch) {
    int entry = findEntry(producerId);
    boolean created = entry == NO_ENTRY;
    if (created) {
      entry = createEntry(producerId);
    }
    if (created || epoch > getEpoch(entry)) {
      entries[entry + EPOCH_AND_FLAGS] = Short.toUnsignedInt(epoch);
      entries[entry + LAST_SEQUENCE] = -1;
      Arrays.fill(entries, entry + BATCHES, entry + ENTRY_LENGTH, 0);
    }
    entries[entry + UPDATE_TIME] = timeSeconds;
    return entry;
  }

  private int createEntry(long producerId) {
    int entry = entryCount++ * ENTRY_LENGTH;
    if (entry == entries.length) {
      entries = Arrays.copyOf(entries, (entryCount + entryCount / 4 + 3) * ENTRY_LENGTH);
    }
    setLong(entry + PRODUCER_ID, producerId);
    entries[entry + COORDINATOR_EPOCH] = -1;
    if (slots != null && entryCount * 2 <= slots.length) {
      insertSlot(slots, entry);
    } else {
      slots = null;
    }
    return entry;
  }

  private int[] buildSlots() {
    var index = new int[Integer.highestOneBit(entryCount + 1) * 4];
    for (int entry = 0; entry < entryCount * ENTRY_LENGTH; entry += ENTRY_LENGTH) {
      insertSlot(index, entry);
    }
    slots = index;
    return index;
  }

  private void insertSlot(int[] index, int entry) {
    int slot = Hashing.hash(getLong(entry + PRODUCER_ID));
    while (index[slot & (index.length - 1)] != 0) {
      slot++;
    }
    index[slot & (index.length - 1)] = entry + 1;
  }

  private int getIdleSeconds(int entry) {
    return timeSeconds - entries[entry + UPDATE_TIME];
  }

  private long getLong(int index) {
    return (long) entries[index] << Integer.SIZE | Integer.toUnsignedLong(entries[index + 1]);
  }

  private void setLong(int index, long value) {
    entries[index] = (int) (value >>> Integer.SIZE);
    entries[index + 1] = (int) value;
  }

  /** Sequences wrap from 2^31 - 1 to 0. */
  private static int addToSequence(int sequence, int delta) {
    return (sequence + delta) & Integer.MAX_VALUE;
  }
}
