package io.tidelog.history.format;

import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.VarintReader;
import io.tidelog.metadata.history.VarintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;

/**
 * The live objects of one shard, in id order. Each entry is four varints: the writerEpoch as a
 * delta, the sequence (a delta within one epoch), the size, and the size minus the live bytes.
 * Iteration throws {@link CorruptDataException} on invalid input.
 */
public record Ledger(byte[] payload) implements Iterable<LedgerEntry> {
  public static final Ledger EMPTY = new Ledger(new byte[0]);
  private static final ObjectId ORIGIN = new ObjectId(0, 0);

  /**
   * Returns this ledger with {@code changes} applied, and without the objects that they make dead.
   *
   * @param changes in id order
   * @throws CorruptDataException if an object would have negative live bytes or no size
   */
  public Ledger applyChanges(List<LedgerEntry> changes, Consumer<ObjectId> onDead) {
    var writer = new VarintWriter();
    Iterator<LedgerEntry> entries = iterator();
    Deque<LedgerEntry> remainingChanges = new ArrayDeque<>(changes);
    LedgerEntry entry = entries.hasNext() ? entries.next() : null;
    ObjectId previousId = ORIGIN;
    while (entry != null || !remainingChanges.isEmpty()) {
      LedgerEntry change = remainingChanges.peekFirst();
      LedgerEntry merged;
      if (entry == null || (change != null && change.objectId().compareTo(entry.objectId()) < 0)) {
        merged = remainingChanges.removeFirst();
      } else {
        merged =
            change != null && change.objectId().equals(entry.objectId())
                ? entry.addChange(remainingChanges.removeFirst())
                : entry;
        entry = entries.hasNext() ? entries.next() : null;
      }
      if (merged.liveBytes() < 0 || merged.liveBytes() >= merged.sizeBytes()) {
        throw new CorruptDataException("Inconsistent reference count: " + merged);
      }
      if (merged.liveBytes() == 0) {
        onDead.accept(merged.objectId());
      } else {
        writeEntry(writer, merged, previousId);
        previousId = merged.objectId();
      }
    }
    return new Ledger(writer.toByteArray());
  }

  @Override
  public Iterator<LedgerEntry> iterator() {
    var reader = new VarintReader(payload);
    return new Iterator<>() {
      private ObjectId previousId = ORIGIN;

      @Override
      public boolean hasNext() {
        return reader.hasRemaining();
      }

      @Override
      public LedgerEntry next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        long epochDelta = reader.readUnsigned(Long.MAX_VALUE - previousId.writerEpoch());
        long baseSequence = epochDelta == 0 ? previousId.sequence() : 0;
        previousId =
            new ObjectId(
                previousId.writerEpoch() + epochDelta,
                baseSequence + reader.readUnsigned(Long.MAX_VALUE - baseSequence));
        long sizeBytes = reader.readSize();
        return new LedgerEntry(previousId, sizeBytes, sizeBytes - reader.readUnsigned(sizeBytes));
      }
    };
  }

  private static void writeEntry(VarintWriter writer, LedgerEntry entry, ObjectId previousId) {
    long epochDelta = entry.objectId().writerEpoch() - previousId.writerEpoch();
    writer.writeUnsigned(epochDelta);
    writer.writeUnsigned(
        entry.objectId().sequence() - (epochDelta == 0 ? previousId.sequence() : 0));
    writer.writeUnsigned(entry.sizeBytes());
    writer.writeUnsigned(entry.sizeBytes() - entry.liveBytes());
  }
}
