package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Transaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks atomicity and isolation. A cycle of transactions that read each other's writes needs a
 * read that precedes the writer's commit request, so the check for dirty reads also excludes
 * cycles.
 */
final class TransactionChecks {
  /** The time of the final read, which follows every other event. */
  private static final long FINAL_READ_TIME_NS = Long.MAX_VALUE - 1;

  private final Map<Long, Transaction> transactionsById;
  private final Violations<Anomaly> violations;
  private final Map<Long, Long> readTimesNsByTransactionId = new HashMap<>();
  private final Set<Long> invisibleTransactionIds = new HashSet<>();

  TransactionChecks(Map<Long, Transaction> transactionsById, Violations<Anomaly> violations) {
    this.transactionsById = transactionsById;
    this.violations = violations;
  }

  void checkLogs(List<ObservedLog> logs) {
    logs.forEach(this::checkReads);
    logs.forEach(this::checkCommittedRecordsAreVisible);
  }

  /** Returns checks of {@code commits} that use the outcomes which {@link #checkLogs} observed. */
  OffsetChecks createOffsetChecks(List<OffsetCommit> commits) {
    return new OffsetChecks(
        commits, readTimesNsByTransactionId, invisibleTransactionIds, violations);
  }

  private void checkReads(ObservedLog log) {
    Map<Long, Transaction> transactionsByValue = new HashMap<>();
    log.sends()
        .forEach(
            send ->
                transactionsByValue.put(
                    send.valueId(), transactionsById.get(send.transactionId())));
    BiConsumer<Entry, Long> checkEntry =
        (entry, timeNs) -> {
          Transaction transaction = transactionsByValue.get(entry.valueId());
          if (transaction != null) {
            checkRead(log.partition(), entry, timeNs, transaction);
          }
        };
    log.committedValuesByOffset()
        .forEach(
            (offset, valueId) -> checkEntry.accept(new Entry(offset, valueId), FINAL_READ_TIME_NS));
    log.polls().stream()
        .filter(Poll::committedOnly)
        .forEach(poll -> poll.entries().forEach(entry -> checkEntry.accept(entry, poll.timeNs())));
  }

  private void checkRead(
      TopicPartition partition, Entry entry, long timeNs, Transaction transaction) {
    if (transaction.outcome() == Outcome.FAILED) {
      violations.addViolation(
          Anomaly.ABORTED_READ, "%s of %s belongs to %s", entry, partition, transaction);
      return;
    }
    readTimesNsByTransactionId.merge(transaction.transactionId(), timeNs, Math::min);
    if (timeNs < transaction.commitRequestNs()) {
      violations.addViolation(
          Anomaly.DIRTY_READ,
          "%s of %s was read at timeNs=%d, before %s",
          entry,
          partition,
          timeNs,
          transaction);
    }
  }

  private void checkCommittedRecordsAreVisible(ObservedLog log) {
    var visibleValueIds = new HashSet<>(log.committedValuesByOffset().values());
    for (Send send : log.sends()) {
      if (visibleValueIds.contains(send.valueId())) {
        continue;
      }
      Transaction transaction = transactionsById.get(send.transactionId());
      if (transaction == null) {
        if (send.transactionId() == Event.NO_TRANSACTION
            && log.offsetsByValue().containsKey(send.valueId())) {
          violations.addViolation(
              Anomaly.LOST_WRITE, "%s is invisible to read_committed consumers", send);
        }
      } else if (transaction.outcome() == Outcome.SUCCEEDED
          || readTimesNsByTransactionId.containsKey(send.transactionId())) {
        violations.addViolation(
            Anomaly.TORN_TRANSACTION, "%s of %s is invisible", send, transaction);
      } else {
        invisibleTransactionIds.add(transaction.transactionId());
      }
    }
  }
}
