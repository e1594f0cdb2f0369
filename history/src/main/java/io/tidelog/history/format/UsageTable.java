package io.tidelog.history.format;

import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.ErasureGroups;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.history.VarintReader;
import io.tidelog.metadata.history.VarintWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;

/**
 * The live objects of one shard, in id order. Each row is four varints: the writerEpoch as a delta,
 * the sequence (a delta within one epoch), the size, and the size minus the live bytes. If blocks
 * await erasure, a zero, their size and their release time precede the size. The first varint has a
 * redundant last byte of zero if the rows count every release. Earlier releases read the same
 * value, and write none. Iteration throws {@link CorruptDataException} on invalid input.
 */
public record UsageTable(byte[] payload) implements Iterable<UsageTable.Row> {
  /**
   * {@code releaseTimeMs} is when the table first had the released bytes, or 0 if there are none.
   */
  public record Row(UsageEntry usage, long releaseTimeMs) {}

  public static final UsageTable EMPTY = new UsageTable(new byte[0]);
  private static final ObjectId ORIGIN = new ObjectId(0, 0);
  private static final byte VARINT_CONTINUATION_FLAG = (byte) 0x80;

  /**
   * Returns this table with {@code changes} applied, and without the objects that they make dead.
   *
   * @param changes in id order
   * @throws CorruptDataException if an object would have negative live bytes or no size
   */
  public UsageTable applyChanges(List<UsageEntry> changes, long timeMs, Consumer<ObjectId> onDead) {
    var writer = new VarintWriter();
    Iterator<Row> rows = iterator();
    Deque<UsageEntry> remainingChanges = new ArrayDeque<>(changes);
    Row row = rows.hasNext() ? rows.next() : null;
    ObjectId previousId = ORIGIN;
    while (row != null || !remainingChanges.isEmpty()) {
      UsageEntry change = remainingChanges.peekFirst();
      Row merged;
      if (row == null
          || (change != null && change.objectId().compareTo(row.usage.objectId()) < 0)) {
        merged = new Row(new UsageEntry(remainingChanges.getFirst().objectId(), 0, 0, 0), 0);
      } else {
        merged = row;
        row = rows.hasNext() ? rows.next() : null;
      }
      if (change != null && change.objectId().equals(merged.usage.objectId())) {
        merged = applyChange(merged, remainingChanges.removeFirst(), timeMs);
      }
      UsageEntry usage = merged.usage;
      if (usage.sizeBytes() == 0 && usage.liveBytes() == 0) {
        continue; // An erasure completed after its object had left the table.
      }
      if (usage.liveBytes() < 0 || usage.liveBytes() >= usage.sizeBytes()) {
        throw new CorruptDataException("Inconsistent reference count: " + usage);
      }
      if (usage.liveBytes() == 0) {
        onDead.accept(usage.objectId());
      } else {
        writeRow(writer, merged, previousId);
        previousId = usage.objectId();
      }
    }
    return new UsageTable(writer.toByteArray());
  }

  /** Returns whether a row may lack released bytes, which release 0.1.0 did not count. */
  public boolean hasUnknownReleases() {
    int lastIndex = findFirstVarintEnd() - 1;
    return payload.length > 0 && (lastIndex == 0 || payload[lastIndex] != 0);
  }

  /** Returns the same rows, for which {@link #hasUnknownReleases} is false until they change. */
  public UsageTable markReleasesKnown() {
    if (!hasUnknownReleases()) {
      return this;
    }
    int endIndex = findFirstVarintEnd();
    byte[] marked = Arrays.copyOf(payload, payload.length + 1);
    System.arraycopy(payload, endIndex, marked, endIndex + 1, payload.length - endIndex);
    marked[endIndex - 1] |= VARINT_CONTINUATION_FLAG;
    marked[endIndex] = 0;
    return new UsageTable(marked);
  }

  /** Returns the {@link io.tidelog.metadata.history.ShardHeader#releaseTimesMs} of this table. */
  public List<Long> computeReleaseTimes(int shardCount) {
    List<Long> timesMs =
        new ArrayList<>(Collections.nCopies(ErasureGroups.COUNT_PER_SHARD, Long.MAX_VALUE));
    for (Row row : this) {
      if (row.releaseTimeMs > 0) {
        int index =
            ErasureGroups.getIndexInShard(ErasureGroups.getGroup(row.usage.objectId(), shardCount));
        timesMs.set(index, Math.min(timesMs.get(index), row.releaseTimeMs));
      }
    }
    return timesMs;
  }

  @Override
  public Iterator<Row> iterator() {
    var reader = new VarintReader(payload);
    return new Iterator<>() {
      private ObjectId previousId = ORIGIN;

      @Override
      public boolean hasNext() {
        return reader.hasRemaining();
      }

      @Override
      public Row next() {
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
        long releasedBytes = 0;
        long releaseTimeMs = 0;
        if (sizeBytes == 0) {
          releasedBytes = reader.readUnsigned(Long.MAX_VALUE);
          releaseTimeMs = reader.readUnsigned(Long.MAX_VALUE);
          sizeBytes = reader.readSize();
        }
        return new Row(
            new UsageEntry(
                previousId, sizeBytes, sizeBytes - reader.readUnsigned(sizeBytes), releasedBytes),
            releaseTimeMs);
      }
    };
  }

  private int findFirstVarintEnd() {
    int index = 0;
    while (index < payload.length - 1 && (payload[index] & VARINT_CONTINUATION_FLAG) != 0) {
      index++;
    }
    return index + 1;
  }

  private static Row applyChange(Row row, UsageEntry change, long timeMs) {
    UsageEntry usage = row.usage.addChange(change);
    long releaseTimeMs = Math.max(1, timeMs - change.releaseAgeMs());
    if (row.releaseTimeMs > 0) {
      releaseTimeMs =
          change.releaseAgeMs() > 0
              ? Math.min(releaseTimeMs, row.releaseTimeMs)
              : row.releaseTimeMs;
    }
    return new Row(usage, usage.releasedBytes() <= 0 ? 0 : releaseTimeMs);
  }

  private static void writeRow(VarintWriter writer, Row row, ObjectId previousId) {
    UsageEntry usage = row.usage;
    long epochDelta = usage.objectId().writerEpoch() - previousId.writerEpoch();
    writer.writeUnsigned(epochDelta);
    writer.writeUnsigned(
        usage.objectId().sequence() - (epochDelta == 0 ? previousId.sequence() : 0));
    if (row.releaseTimeMs > 0) {
      writer.writeUnsigned(0);
      writer.writeUnsigned(usage.releasedBytes());
      writer.writeUnsigned(row.releaseTimeMs);
    }
    writer.writeUnsigned(usage.sizeBytes());
    writer.writeUnsigned(usage.sizeBytes() - usage.liveBytes());
  }
}
