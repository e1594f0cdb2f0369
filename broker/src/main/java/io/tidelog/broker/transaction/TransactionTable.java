package io.tidelog.broker.transaction;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.Marker;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition of {@code __transaction_state}, by transactional id. A change
 * applies at once and is durable when its commit is confirmed. Confined to the log's scheduler.
 */
final class TransactionTable {
  private static final int MAX_TOMBSTONE_BATCH_BYTES = 64 << 10;
  private static final long ID_OVERHEAD_BYTES = 128;

  private final LeaderPartition partition;
  private final LogAccess logAccess;
  private final LongSupplier wallClockMs;
  // In the order of their updates.
  private final Map<String, TransactionRecord> recordsById = new LinkedHashMap<>();
  private final Map<String, Long> activeProducerIdsById = new LinkedHashMap<>();
  private long idBytes;
  private long partitionBytes;

  TransactionTable(LeaderPartition partition, LogAccess logAccess, LongSupplier wallClockMs) {
    this.partition = partition;
    this.logAccess = logAccess;
    this.wallClockMs = wallClockMs;
  }

  /** Decodes the stored records. Runs on any thread, before the table is used. */
  void loadRecords(List<KeyedRecord> storedRecords) {
    for (KeyedRecord record : storedRecords) {
      applyRecord(
          new String(record.key(), StandardCharsets.UTF_8),
          TransactionRecord.decodeValue(requireNonNull(record.value())));
    }
  }

  @Nullable TransactionRecord findRecord(String transactionalId) {
    return recordsById.get(transactionalId);
  }

  Map<String, TransactionRecord> getRecords() {
    return Collections.unmodifiableMap(recordsById);
  }

  /** Returns the records of the ongoing and prepared transactions. */
  Map<String, TransactionRecord> copyActiveRecords() {
    Map<String, TransactionRecord> activeRecords = new LinkedHashMap<>();
    for (String id : activeProducerIdsById.keySet()) {
      activeRecords.put(id, requireNonNull(recordsById.get(id)));
    }
    return activeRecords;
  }

  /** Returns the producer ids of the ongoing and prepared transactions. */
  Collection<Long> getActiveProducerIds() {
    return Collections.unmodifiableCollection(activeProducerIdsById.values());
  }

  /** Returns the estimated size of the records without their partitions. */
  long getIdBytes() {
    return idBytes;
  }

  long getPartitionBytes() {
    return partitionBytes;
  }

  /**
   * Stores a record and returns its commit sequence, or throws as {@link LogAccess#appendBatch}
   * does.
   */
  long storeRecord(String transactionalId, TransactionRecord record) {
    long commitSequence = appendBatch(List.of(buildRecord(transactionalId, record.encodeValue())));
    applyRecord(transactionalId, record);
    return commitSequence;
  }

  /**
   * Removes one batch of the idle ids that were last updated before {@code cutoffTimeMs}, oldest
   * first. Returns whether it removed any, or throws as {@link LogAccess#appendBatch} does.
   */
  boolean expireRecords(long cutoffTimeMs) {
    List<String> expiredIds = new ArrayList<>();
    long freedBytes = 0;
    long timeMs = wallClockMs.getAsLong();
    for (Map.Entry<String, TransactionRecord> entry : recordsById.entrySet()) {
      if (entry.getValue().updateTimeMs() > timeMs) {
        // The clock has decreased since this update, so later updates may have earlier times.
        continue;
      }
      if (freedBytes >= MAX_TOMBSTONE_BATCH_BYTES
          || entry.getValue().updateTimeMs() >= cutoffTimeMs) {
        break;
      }
      if (entry.getValue().state().isIdle()) {
        expiredIds.add(entry.getKey());
        freedBytes += estimateSizeBytes(entry.getKey());
      }
    }
    if (expiredIds.isEmpty()) {
      return false;
    }
    appendBatch(expiredIds.stream().map(id -> buildRecord(id, null)).toList());
    expiredIds.forEach(recordsById::remove);
    idBytes -= freedBytes;
    return true;
  }

  private void applyRecord(String transactionalId, TransactionRecord record) {
    TransactionRecord previous = recordsById.remove(transactionalId);
    recordsById.put(transactionalId, record);
    if (record.state().isIdle()) {
      activeProducerIdsById.remove(transactionalId);
    } else {
      // Ending a transaction replaces a producer id whose epochs are exhausted.
      activeProducerIdsById.put(
          transactionalId,
          record.state().isPrepared()
              ? requireNonNull(record.marker()).producerId()
              : record.producer().id());
    }
    idBytes += previous == null ? estimateSizeBytes(transactionalId) : 0;
    partitionBytes +=
        record.getPartitionBytes() - (previous == null ? 0 : previous.getPartitionBytes());
  }

  private SimpleRecord buildRecord(String transactionalId, byte @Nullable [] value) {
    return new SimpleRecord(
        wallClockMs.getAsLong(), transactionalId.getBytes(StandardCharsets.UTF_8), value);
  }

  @CanIgnoreReturnValue
  private long appendBatch(List<SimpleRecord> records) {
    AppendResult result =
        logAccess.appendBatch(
            partition,
            MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new)));
    Marker.throwIfRefused(result);
    return result.getCommitSequence();
  }

  private static long estimateSizeBytes(String transactionalId) {
    return Utils.utf8Length(transactionalId) + ID_OVERHEAD_BYTES;
  }
}
