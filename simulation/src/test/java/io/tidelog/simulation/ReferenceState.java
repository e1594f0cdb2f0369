package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** What the final batches of a partition imply. Shares no code with PartitionState. */
final class ReferenceState {
  private record Producer(short epoch, int lastSequence, boolean transactional) {}

  private final boolean internal;
  private final Map<Long, Producer> producersById = new TreeMap<>();
  private final Map<Long, Long> transactionOffsetsByProducerId = new HashMap<>();
  private final List<AbortedTransaction> abortedTransactions = new ArrayList<>();
  private final ReferenceKeys keys = new ReferenceKeys();

  ReferenceState(boolean internal) {
    this.internal = internal;
  }

  boolean isAborted(AbortedTransaction transaction) {
    return abortedTransactions.contains(transaction);
  }

  boolean isAborted(RecordBatch batch) {
    return abortedTransactions.stream()
        .anyMatch(
            aborted ->
                aborted.producerId() == batch.producerId()
                    && aborted.firstOffset() <= batch.baseOffset()
                    && batch.baseOffset() < aborted.markerOffset());
  }

  long getLastStableOffset(long endOffset) {
    long offset = endOffset;
    for (long firstOffset : transactionOffsetsByProducerId.values()) {
      offset = Math.min(offset, firstOffset);
    }
    return offset;
  }

  /** Returns whether the log has this sequence, or a later epoch of the producer. */
  boolean hasSequence(long producerId, short epoch, int sequence) {
    Producer producer = producersById.get(producerId);
    return producer != null
        && (producer.epoch() > epoch
            || (producer.epoch() == epoch && producer.lastSequence() >= sequence));
  }

  ReferenceKeys getKeys() {
    return keys;
  }

  void applyBatch(RecordBatch batch) {
    if (internal && !batch.isControlBatch()) {
      keys.applyRecords(batch);
    }
    if (!batch.hasProducerId()) {
      return;
    }
    Producer previous =
        producersById.getOrDefault(batch.producerId(), new Producer((short) -1, -1, false));
    int lastSequence = previous.epoch() == batch.producerEpoch() ? previous.lastSequence() : -1;
    checkInvariant(
        batch.producerEpoch() >= previous.epoch()
            && (internal || batch.isControlBatch() || batch.baseSequence() == lastSequence + 1),
        "idempotence",
        "%s follows %s",
        batch,
        previous);
    producersById.put(
        batch.producerId(),
        new Producer(
            batch.producerEpoch(),
            batch.isControlBatch() ? lastSequence : batch.lastSequence(),
            batch.isTransactional()));
    if (batch.isControlBatch()) {
      Long firstOffset = transactionOffsetsByProducerId.remove(batch.producerId());
      boolean aborted =
          ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.ABORT;
      keys.endTransaction(aborted);
      if (firstOffset != null && aborted) {
        abortedTransactions.add(
            new AbortedTransaction(batch.producerId(), firstOffset, batch.baseOffset()));
      }
    } else if (batch.isTransactional()) {
      transactionOffsetsByProducerId.putIfAbsent(batch.producerId(), batch.baseOffset());
    }
  }

  /** Compares the state of a new owner, which has taken no append. */
  void checkTransferredState(LeaderPartition owner) {
    Map<Long, ProducerDescription> actualById = new HashMap<>();
    for (ProducerDescription producer : owner.describeProducers()) {
      checkInvariant(
          actualById.put(producer.producerId(), producer) == null,
          "state transfer",
          "partitionId=%d has two entries for producerId=%d",
          owner.getPartitionId(),
          producer.producerId());
    }
    producersById.forEach(
        (producerId, expected) -> {
          ProducerDescription actual = actualById.get(producerId);
          // An undone batch of an idempotent producer leaves its higher epoch behind.
          checkInvariant(
              actual != null
                  && (actual.producerEpoch() == expected.epoch()
                      ? internal || actual.lastSequence() == expected.lastSequence()
                      : actual.producerEpoch() > expected.epoch() && !expected.transactional())
                  && actual.transactionStartOffset()
                      == transactionOffsetsByProducerId.getOrDefault(producerId, -1L),
              "state transfer",
              "partitionId=%d has %s, expected producerId=%d with %s",
              owner.getPartitionId(),
              actual,
              producerId,
              expected);
        });
    keys.checkRecords(owner);
  }
}
