package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.log.api.LeaderPartition;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The keyed records that a coordinator must find in a partition with one transactional producer.
 */
final class ReferenceKeys {
  private record Entry(long offset, boolean pending, ByteBuffer key, ByteBuffer value) {}

  private final Map<ByteBuffer, Record> committedByKey = new HashMap<>();
  private final Map<ByteBuffer, Record> pendingByKey = new HashMap<>();

  /** Returns whether the record is the latest committed one of its key and not a tombstone. */
  boolean isLatestValue(Record record) {
    Record latest = committedByKey.get(record.key());
    return latest != null && latest.offset() == record.offset() && record.hasValue();
  }

  void applyRecords(RecordBatch batch) {
    for (Record record : batch) {
      (batch.isTransactional() ? pendingByKey : committedByKey).put(record.key(), record);
      if (!batch.isTransactional() && !record.hasValue()) {
        pendingByKey.remove(record.key());
      }
    }
  }

  void endTransaction(boolean aborted) {
    if (!aborted) {
      pendingByKey.forEach(
          (key, record) ->
              committedByKey.merge(
                  key,
                  record,
                  (first, second) -> first.offset() > second.offset() ? first : second));
    }
    pendingByKey.clear();
  }

  void checkRecords(LeaderPartition owner) {
    List<Entry> expected =
        Stream.concat(
                committedByKey.values().stream()
                    .filter(Record::hasValue)
                    .map(record -> new Entry(record.offset(), false, record.key(), record.value())),
                pendingByKey.values().stream()
                    .map(record -> new Entry(record.offset(), true, record.key(), record.value())))
            .sorted(Comparator.comparingLong(Entry::offset))
            .toList();
    List<Entry> actual =
        owner.getKeyedRecords().stream()
            .map(
                record ->
                    new Entry(
                        record.offset(),
                        record.producerId() >= 0,
                        ByteBuffer.wrap(record.key()),
                        record.value() == null ? null : ByteBuffer.wrap(record.value())))
            .toList();
    checkInvariant(
        actual.equals(expected),
        "state transfer",
        "partitionId=%d has the keyed records %s, expected %s",
        owner.getPartitionId(),
        actual,
        expected);
  }
}
