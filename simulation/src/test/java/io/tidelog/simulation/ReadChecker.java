package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.history.api.ReadResult;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Compares the result of a read with the reference log. */
final class ReadChecker {
  private final ReferenceLog reference;
  private final Trace trace;

  ReadChecker(ReferenceLog reference, Trace trace) {
    this.reference = reference;
    this.trace = trace;
  }

  /** {@code endOffset} and {@code stableOffset} are the partition's values when the read began. */
  void checkRead(long offset, long endOffset, long stableOffset, ReadResult result) {
    List<RecordBatch> batches = parseBatches(result);
    checkBatches(offset, endOffset, result, batches);
    checkAbortedTransactions(offset, stableOffset, result, batches);
  }

  private List<RecordBatch> parseBatches(ReadResult result) {
    List<RecordBatch> batches = new ArrayList<>();
    try {
      MemoryRecords.readableRecords(result.batches().nioBuffer()).batches().forEach(batches::add);
      batches.forEach(RecordBatch::ensureValid);
    } catch (KafkaException e) {
      throw new Violation("read", "%s returned malformed batches: %s", reference, e);
    }
    return batches;
  }

  private void checkBatches(
      long offset, long endOffset, ReadResult result, List<RecordBatch> actual) {
    checkInvariant(
        result.nextOffset() > offset && result.nextOffset() <= endOffset,
        "read",
        "%s returned nextOffset=%d for offset=%d and endOffset=%d",
        reference,
        result.nextOffset(),
        offset,
        endOffset);
    if (reference.getTopic().isInternal()) {
      checkCompactedBatches(offset, result.nextOffset(), actual);
      return;
    }
    List<RecordBatch> expected =
        List.copyOf(reference.getBatchesFrom(offset).headMap(result.nextOffset()).values());
    checkInvariant(
        actual.size() == expected.size()
            && matchesBatch(actual.getFirst(), expected.getFirst())
            && actual.subList(1, actual.size()).equals(expected.subList(1, expected.size()))
            && actual.getLast().nextOffset() == result.nextOffset(),
        "read",
        "%s returned %s for offset=%d, expected %s",
        reference,
        actual,
        offset,
        expected);
  }

  /** Erasure removes the deleted records of the batch that contains the logStartOffset. */
  private boolean matchesBatch(RecordBatch actual, RecordBatch expected) {
    if (actual.equals(expected)) {
      return true;
    }
    List<Record> actualRecords = new ArrayList<>();
    List<Record> expectedRecords = new ArrayList<>();
    actual.forEach(actualRecords::add);
    expected.forEach(expectedRecords::add);
    int erasedCount = expectedRecords.size() - actualRecords.size();
    return erasedCount > 0
        && expected.baseOffset() + erasedCount <= reference.getRetainedStartOffset()
        && actual.producerId() == expected.producerId()
        && actual.producerEpoch() == expected.producerEpoch()
        && actual.isTransactional() == expected.isTransactional()
        && actual.partitionLeaderEpoch() == expected.partitionLeaderEpoch()
        && actualRecords.equals(expectedRecords.subList(erasedCount, expectedRecords.size()));
  }

  /** Key compaction may remove any record but the latest value of a key. */
  private void checkCompactedBatches(long offset, long nextOffset, List<RecordBatch> batches) {
    List<Record> actual = new ArrayList<>();
    batches.forEach(batch -> batch.forEach(actual::add));
    actual.removeIf(record -> record.offset() < offset);
    int matchCount = 0;
    for (Record expected : reference.getRecords(offset, nextOffset)) {
      Record record = matchCount < actual.size() ? actual.get(matchCount) : null;
      if (record != null && hasSameContent(record, expected)) {
        matchCount++;
      } else {
        trace.countPath("read.compacted_record");
        checkInvariant(
            !reference.getState().getKeys().isLatestValue(expected)
                || expected.offset() < reference.getRetainedStartOffset(),
            "read",
            "%s lacks %s",
            reference,
            expected);
      }
    }
    checkInvariant(
        matchCount == actual.size(),
        "read",
        "%s returned foreign records in %s",
        reference,
        actual);
  }

  private static boolean hasSameContent(Record first, Record second) {
    return first.offset() == second.offset()
        && first.timestamp() == second.timestamp()
        && first.key().equals(second.key())
        && (first.hasValue() ? first.value().equals(second.value()) : !second.hasValue());
  }

  /** Filters as a read_committed consumer does, which must drop exactly the aborted batches. */
  private void checkAbortedTransactions(
      long offset, long stableOffset, ReadResult result, List<RecordBatch> batches) {
    // An abort marker that is not yet confirmed concerns only offsets from stableOffset.
    for (AbortedTransaction aborted : result.abortedTransactions()) {
      checkInvariant(
          Math.max(offset, aborted.firstOffset()) >= stableOffset
              || reference.getState().isAborted(aborted),
          "aborted transactions",
          "%s listed %s, which was not aborted",
          reference,
          aborted);
    }
    var listed = new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    listed.addAll(result.abortedTransactions());
    Set<Long> abortedProducerIds = new HashSet<>();
    for (RecordBatch batch : batches) {
      while (!listed.isEmpty() && listed.peek().firstOffset() <= batch.lastOffset()) {
        abortedProducerIds.add(listed.remove().producerId());
      }
      if (batch.lastOffset() >= stableOffset || batch.countOrNull() == 0) {
        continue;
      }
      if (batch.isControlBatch()) {
        if (ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.ABORT) {
          abortedProducerIds.remove(batch.producerId());
        }
      } else if (batch.isTransactional()
          && batch.lastOffset() >= reference.getRetainedStartOffset()) {
        checkInvariant(
            abortedProducerIds.contains(batch.producerId())
                == reference.getState().isAborted(batch),
            "aborted transactions",
            "%s listed %s for offset=%d, which is wrong for %s",
            reference,
            result.abortedTransactions(),
            offset,
            batch);
      }
    }
  }
}
