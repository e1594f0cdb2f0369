package io.tidelog.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.LostRange;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** One partition of a {@link SimulatedSource}, with Kafka's rules for sequences and compaction. */
final class SourceLog {
  private static final int RETAINED_BATCH_COUNT = 5;

  final String topicName;
  final int partitionIndex;
  int leaderId;
  int leaderEpoch = 3;
  long startOffset;
  long endOffset;

  /** The topic's settings, as the leader of partition 0 describes them. */
  Map<String, String> configs = Map.of();

  /** Whether Fetch gets no records, as if its responses were delayed. */
  boolean withholdsBatches;

  /** Fetch refuses these offsets as a Tidelog source does. */
  final List<LostRange> lostRanges = new ArrayList<>();

  private final NavigableMap<Long, MemoryRecords> batchesByOffset = new TreeMap<>();
  private final NavigableMap<Integer, Long> startOffsetsByEpoch = new TreeMap<>();
  private final Map<Long, ArrayDeque<RecordBatch>> recentBatchesByProducerId = new HashMap<>();
  private final Map<Long, Long> openOffsetsByProducerId = new TreeMap<>();

  // What has ever been appended.
  private final NavigableMap<Long, RecordBatch> originalsByOffset = new TreeMap<>();
  private final Map<Long, Long> commitOffsetsByBaseOffset = new HashMap<>();

  SourceLog(String topicName, int partitionIndex, long startOffset) {
    this.topicName = topicName;
    this.partitionIndex = partitionIndex;
    this.startOffset = startOffset;
    endOffset = startOffset;
    startOffsetsByEpoch.put(leaderEpoch, startOffset);
  }

  void electLeader(int brokerId) {
    leaderId = brokerId;
    startOffsetsByEpoch.put(++leaderEpoch, endOffset);
  }

  /** Elects a leader that lacks the last batch. */
  void truncateLastBatch() {
    endOffset = batchesByOffset.pollLastEntry().getKey();
    originalsByOffset.remove(endOffset);
    electLeader(leaderId);
  }

  /** Does what abandon-wal does to a tail. The epoch of an open one ends at the range's start. */
  void appendLostRange(int offsetCount, boolean wasOpen) {
    var range = new LostRange(leaderEpoch, endOffset, endOffset + offsetCount);
    lostRanges.add(range);
    startOffsetsByEpoch.put(++leaderEpoch, wasOpen ? range.startOffset() : range.endOffset());
    ByteBuf empty = RecordBatches.createEmptyBatch(range.startOffset(), range.endOffset(), -1);
    batchesByOffset.put(endOffset, MemoryRecords.readableRecords(empty.nioBuffer()));
    endOffset = range.endOffset();
  }

  /** Does what compaction does to the batches that start in this interval. */
  void removeBatchesBetween(long fromOffset, long toOffset) {
    batchesByOffset.subMap(fromOffset, toOffset).clear();
  }

  /** Does what Kafka's cleaner does to its producer's last marker. */
  void emptyLastMarker() {
    RecordBatch marker = batchesByOffset.lastEntry().getValue().firstBatch();
    var empty = ByteBuffer.allocate(RecordBatches.HEADER_SIZE_BYTES);
    DefaultRecordBatch.writeEmptyHeader(
        empty,
        marker.magic(),
        marker.producerId(),
        marker.producerEpoch(),
        marker.baseSequence(),
        marker.baseOffset(),
        marker.lastOffset(),
        marker.partitionLeaderEpoch(),
        marker.timestampType(),
        marker.maxTimestamp(),
        true,
        true);
    batchesByOffset.put(marker.baseOffset(), MemoryRecords.readableRecords(empty.flip()));
  }

  /** Elects a leader that lacks the last epoch, and has as many records of the previous one. */
  void replaceLastEpoch() {
    startOffsetsByEpoch.pollLastEntry();
    electLeader(leaderId);
  }

  /** Returns the highest epoch up to {@code epoch} that the leader knows, as in KIP-279. */
  int findEpoch(int epoch) {
    return Objects.requireNonNullElse(startOffsetsByEpoch.floorKey(epoch), epoch);
  }

  /** Kafka does so in a restart if the producers' last timestamps are over a day old. */
  void forgetProducers() {
    recentBatchesByProducerId.clear();
  }

  long getEpochEnd(int epoch) {
    var next = startOffsetsByEpoch.higherEntry(epoch);
    return Math.max(startOffset, next == null ? endOffset : next.getValue());
  }

  /** Returns the base offset, which is an earlier one for a duplicate, or -1 for a sequence gap. */
  long appendBatch(MemoryRecords records) {
    RecordBatch received = records.firstBatch();
    ArrayDeque<RecordBatch> recent = recentBatchesByProducerId.get(received.producerId());
    // Kafka accepts any sequence of a producer that it does not know.
    if (recent != null && received.baseSequence() != recent.getLast().lastSequence() + 1) {
      return recent.stream()
          .filter(stored -> stored.baseSequence() == received.baseSequence())
          .mapToLong(RecordBatch::baseOffset)
          .findFirst()
          .orElse(-1);
    }
    ByteBuf bytes = Unpooled.copiedBuffer(records.buffer());
    RecordBatches.assignOffset(bytes, 0, endOffset, leaderEpoch);
    MemoryRecords stored = MemoryRecords.readableRecords(bytes.nioBuffer());
    RecordBatch batch = stored.firstBatch();
    batchesByOffset.put(endOffset, stored);
    originalsByOffset.put(endOffset, batch);
    endOffset = batch.nextOffset();
    if (batch.isControlBatch()) {
      endTransaction(batch);
    } else if (batch.isTransactional()) {
      openOffsetsByProducerId.putIfAbsent(batch.producerId(), batch.baseOffset());
    } else if (batch.hasProducerId()) {
      recent =
          recentBatchesByProducerId.computeIfAbsent(batch.producerId(), _ -> new ArrayDeque<>());
      recent.add(batch);
      if (recent.size() > RETAINED_BATCH_COUNT) {
        recent.removeFirst();
      }
    }
    return batch.baseOffset();
  }

  /** Returns at least one batch if there is one, and like Kafka may end within another. */
  MemoryRecords readBatches(long offset, long limitOffset, int maxBytes) {
    ByteBuf bytes = Unpooled.buffer();
    Long floorOffset = batchesByOffset.floorKey(offset);
    for (MemoryRecords batch :
        batchesByOffset.tailMap(floorOffset == null ? offset : floorOffset).values()) {
      long baseOffset = batch.firstBatch().baseOffset();
      if (baseOffset >= limitOffset) {
        break;
      }
      if (batch.firstBatch().nextOffset() > offset) {
        int sizeBytes =
            bytes.isReadable()
                ? Math.clamp(maxBytes - bytes.readableBytes(), 0, batch.sizeInBytes())
                : batch.sizeInBytes();
        bytes.writeBytes(batch.buffer().limit(sizeBytes));
        if (sizeBytes < batch.sizeInBytes()) {
          break;
        }
      }
    }
    return MemoryRecords.readableRecords(bytes.nioBuffer());
  }

  void deleteRecords(long offset) {
    startOffset = Math.max(startOffset, offset);
    batchesByOffset.values().removeIf(batch -> batch.firstBatch().nextOffset() <= startOffset);
  }

  /**
   * Removes the aborted and the superseded records before the last batch and the first open
   * transaction. A marker stays, since the copy may have its transaction's records.
   */
  void compactRecords() {
    long limitOffset =
        openOffsetsByProducerId.values().stream()
            .reduce(batchesByOffset.isEmpty() ? 0 : batchesByOffset.lastKey(), Math::min);
    Map<ByteBuffer, Long> lastOffsetsByKey = new HashMap<>();
    listVisibleOffsets(limitOffset)
        .forEach((offset, record) -> lastOffsetsByKey.put(record.key(), offset));
    for (var entries = batchesByOffset.headMap(limitOffset).entrySet().iterator();
        entries.hasNext(); ) {
      var entry = entries.next();
      MemoryRecords filtered = filterBatch(entry.getValue(), lastOffsetsByKey);
      if (filtered.sizeInBytes() == 0) {
        entries.remove();
      } else {
        entry.setValue(filtered);
      }
    }
  }

  /** Returns what a read_committed consumer gets if the log ends at {@code limitOffset}. */
  NavigableMap<Long, Record> listVisibleOffsets(long limitOffset) {
    NavigableMap<Long, Record> records = new TreeMap<>();
    for (MemoryRecords stored : batchesByOffset.headMap(limitOffset).values()) {
      if (isCommitted(stored.firstBatch().baseOffset(), limitOffset)) {
        stored.records().forEach(record -> records.put(record.offset(), record));
      }
    }
    return records.tailMap(startOffset, true);
  }

  /** Returns whether that batch has data, outside a transaction or in one that commits earlier. */
  boolean isCommitted(long baseOffset, long limitOffset) {
    RecordBatch original = originalsByOffset.get(baseOffset);
    return !original.isTransactional()
        || commitOffsetsByBaseOffset.getOrDefault(baseOffset, limitOffset) < limitOffset;
  }

  /** Returns the batch as it was appended, or null. */
  RecordBatch findOriginal(long baseOffset) {
    return originalsByOffset.get(baseOffset);
  }

  private void endTransaction(RecordBatch marker) {
    Long firstOffset = openOffsetsByProducerId.remove(marker.producerId());
    if (firstOffset != null && !RecordBatches.isAbortMarker(marker)) {
      originalsByOffset.subMap(firstOffset, marker.baseOffset()).values().stream()
          .filter(batch -> batch.producerId() == marker.producerId())
          .forEach(batch -> commitOffsetsByBaseOffset.put(batch.baseOffset(), marker.baseOffset()));
    }
  }

  private MemoryRecords filterBatch(MemoryRecords batch, Map<ByteBuffer, Long> lastOffsetsByKey) {
    long baseOffset = batch.firstBatch().baseOffset();
    boolean aborted = !isCommitted(baseOffset, endOffset);
    var filter =
        new MemoryRecords.RecordFilter(0, Long.MAX_VALUE / 2) {
          @Override
          protected BatchRetentionResult checkBatchRetention(RecordBatch header) {
            // Kafka keeps an empty batch if it is its producer's last.
            return new BatchRetentionResult(
                baseOffset % 3 == 0 ? BatchRetention.RETAIN_EMPTY : BatchRetention.DELETE_EMPTY,
                false);
          }

          @Override
          protected boolean shouldRetainRecord(RecordBatch header, Record record) {
            return header.isControlBatch()
                || (!aborted && record.offset() >= lastOffsetsByKey.getOrDefault(record.key(), 0L));
          }
        };
    return MemoryRecords.readableRecords(
        batch
            .filterTo(
                filter,
                ByteBuffer.allocate(2 * batch.sizeInBytes()),
                BufferSupplier.NO_CACHING,
                Integer.MAX_VALUE)
            .outputBuffer()
            .flip());
  }
}
