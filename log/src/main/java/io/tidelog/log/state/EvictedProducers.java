package io.tidelog.log.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/// The epochs and sequences of the producers that a {@link ProducerTable} has evicted, until they
/// expire. With these, a late retry is still recognized, although its offset is lost.
///
/// An entry takes about 8 bytes: the varints of its id's distance from the previous one, its epoch
/// and its sequence field (rotated left by one bit), and 4 bytes of the coordinator epoch field.
final class EvictedProducers {
  /** The fields are those of {@link ProducerTable}'s layout. */
  record Entry(long producerId, short epoch, int sequenceField, int coordinatorEpochField) {}

  /** Encoded entries in id order, none of which was updated after {@code updateTimeSeconds}. */
  record Chunk(int updateTimeSeconds, long minProducerId, long maxProducerId, byte[] entries) {}

  private static final int MAX_CHUNK_ENTRY_COUNT = 128;
  private static final int MAX_ENTRY_BYTES = 22;
  private static final int CHUNK_OVERHEAD_BYTES = 32;

  private final List<Chunk> chunks = new ArrayList<>();
  private long sizeBytes;
  private long maxProducerId = -1;

  EvictedProducers(List<Chunk> storedChunks) {
    storedChunks.forEach(this::addChunk);
  }

  List<Chunk> listChunks() {
    return List.copyOf(chunks);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addEntries(long[] sortedIds, int updateTimeSeconds, LongFunction<Entry> getEntry) {
    for (int startIndex = 0; startIndex < sortedIds.length; startIndex += MAX_CHUNK_ENTRY_COUNT) {
      int endIndex = Math.min(sortedIds.length, startIndex + MAX_CHUNK_ENTRY_COUNT);
      List<Entry> entries =
          new ArrayList<>(
              Arrays.stream(sortedIds, startIndex, endIndex).mapToObj(getEntry).toList());
      int chunkTimeSeconds = updateTimeSeconds;
      // The overhead of small chunks would exceed their entries. Merging only delays an expiry.
      List<Entry> previous = chunks.isEmpty() ? List.of() : decodeChunk(chunks.getLast());
      if (!previous.isEmpty() && previous.size() + entries.size() <= MAX_CHUNK_ENTRY_COUNT) {
        Chunk last = chunks.removeLast();
        sizeBytes -= getChunkBytes(last);
        chunkTimeSeconds = Math.max(updateTimeSeconds, last.updateTimeSeconds());
        entries.addAll(previous);
        entries.sort(Comparator.comparingLong(Entry::producerId));
      }
      addChunk(encodeChunk(chunkTimeSeconds, entries));
    }
  }

  boolean containsProducer(long producerId) {
    return findChunkIndex(producerId) >= 0;
  }

  @Nullable Entry removeEntry(long producerId) {
    int chunkIndex = findChunkIndex(producerId);
    if (chunkIndex < 0) {
      return null;
    }
    Chunk chunk = chunks.get(chunkIndex);
    List<Entry> entries = decodeChunk(chunk);
    Entry removed = entries.remove(findEntryIndex(entries, producerId));
    sizeBytes -= getChunkBytes(chunk);
    if (entries.isEmpty()) {
      chunks.remove(chunkIndex);
    } else {
      chunks.set(chunkIndex, encodeChunk(chunk.updateTimeSeconds(), entries));
      sizeBytes += getChunkBytes(chunks.get(chunkIndex));
    }
    return removed;
  }

  /** Chunks are evicted oldest first, so only the first one's time is checked at each call. */
  void expireEntries(int maxUpdateTimeSeconds) {
    if (!chunks.isEmpty() && chunks.getFirst().updateTimeSeconds() <= maxUpdateTimeSeconds) {
      chunks.removeIf(chunk -> chunk.updateTimeSeconds() <= maxUpdateTimeSeconds);
      sizeBytes = chunks.stream().mapToLong(EvictedProducers::getChunkBytes).sum();
    }
  }

  private void addChunk(Chunk chunk) {
    chunks.add(chunk);
    sizeBytes += getChunkBytes(chunk);
    maxProducerId = Math.max(maxProducerId, chunk.maxProducerId());
  }

  /** Ids ascend with time, so a new producer usually needs no search. */
  private int findChunkIndex(long producerId) {
    for (int index = chunks.size() - 1; index >= 0 && producerId <= maxProducerId; index--) {
      Chunk chunk = chunks.get(index);
      if (producerId >= chunk.minProducerId()
          && producerId <= chunk.maxProducerId()
          && findEntryIndex(decodeChunk(chunk), producerId) >= 0) {
        return index;
      }
    }
    return -1;
  }

  private static int findEntryIndex(List<Entry> entries, long producerId) {
    int index = entries.size() - 1;
    while (index >= 0 && entries.get(index).producerId() != producerId) {
      index--;
    }
    return index;
  }

  private static Chunk encodeChunk(int updateTimeSeconds, List<Entry> entries) {
    var output = ByteBuffer.allocate(entries.size() * MAX_ENTRY_BYTES);
    long previousId = entries.getFirst().producerId();
    for (Entry entry : entries) {
      ByteUtils.writeVarlong(entry.producerId() - previousId, output);
      ByteUtils.writeVarint(entry.epoch(), output);
      ByteUtils.writeUnsignedVarint(Integer.rotateLeft(entry.sequenceField(), 1), output);
      output.putInt(entry.coordinatorEpochField());
      previousId = entry.producerId();
    }
    return new Chunk(
        updateTimeSeconds,
        entries.getFirst().producerId(),
        previousId,
        Arrays.copyOf(output.array(), output.position()));
  }

  private static List<Entry> decodeChunk(Chunk chunk) {
    List<Entry> entries = new ArrayList<>();
    var input = ByteBuffer.wrap(chunk.entries());
    long producerId = chunk.minProducerId();
    while (input.hasRemaining()) {
      producerId += ByteUtils.readVarlong(input);
      entries.add(
          new Entry(
              producerId,
              (short) ByteUtils.readVarint(input),
              Integer.rotateRight(ByteUtils.readUnsignedVarint(input), 1),
              input.getInt()));
    }
    return entries;
  }

  private static long getChunkBytes(Chunk chunk) {
    return CHUNK_OVERHEAD_BYTES + (long) chunk.entries().length;
  }
}
