package io.tidelog.tools.bench.nullserver;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;

/** The recent batches of a partition, unvalidated. Confined to its leader's event loop. */
final class NullPartition {
  final Uuid topicId;
  final int partitionNumber;
  final List<NullFetchSession> sessions = new ArrayList<>();
  private final TreeMap<Long, byte[]> batchByBaseOffset = new TreeMap<>();
  private long endOffset;

  NullPartition(Uuid topicId, int partitionNumber) {
    this.topicId = topicId;
    this.partitionNumber = partitionNumber;
  }

  long getStartOffset() {
    return batchByBaseOffset.isEmpty() ? endOffset : batchByBaseOffset.firstKey();
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Appends one batch, and returns its base offset. */
  long appendBatch(MemoryRecords records) {
    long baseOffset = endOffset;
    byte[] batch = new byte[records.sizeInBytes()];
    records.buffer().get(batch);
    ByteBuffer.wrap(batch).putLong(Records.OFFSET_OFFSET, baseOffset);
    endOffset += ByteBuffer.wrap(batch).getInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET);
    batchByBaseOffset.put(baseOffset, batch);
    sessions.forEach(session -> session.markReady(this));
    return baseOffset;
  }

  /** Drops the oldest batch, and returns its size. */
  int evictBatch() {
    return requireNonNull(batchByBaseOffset.pollFirstEntry()).getValue().length;
  }

  /** Returns at least one batch, from an offset at which one begins. */
  MemoryRecords readBatches(long offset, int maxBytes) {
    var batches = new ArrayList<byte[]>();
    int sizeBytes = 0;
    for (byte[] batch : batchByBaseOffset.tailMap(offset).values()) {
      if (sizeBytes > 0 && sizeBytes + batch.length > maxBytes) {
        break;
      }
      batches.add(batch);
      sizeBytes += batch.length;
    }
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    batches.forEach(buffer::put);
    return MemoryRecords.readableRecords(buffer.flip());
  }
}
