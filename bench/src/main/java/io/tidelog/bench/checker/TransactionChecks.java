package io.tidelog.bench.checker;

import io.tidelog.bench.checker.Event.Entry;
import io.tidelog.bench.checker.Event.Outcome;
import io.tidelog.bench.checker.Event.Poll;
import io.tidelog.bench.checker.Event.Send;
import io.tidelog.bench.checker.Event.Transaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Checks atomicity and isolation. A cycle of transactions that read each other's writes needs a
 * read that precedes the writer's commit request, so the check for dirty reads also excludes
 * cycles.
 */
record TransactionChecks(
    List<ObservedLog> logs, Map<Long, Transaction> transactionsById, Violations violations) {
  void runChecks() {
    var visibleTransactionIds = new HashSet<Long>();
    for (ObservedLog log : logs) {
      Map<Long, Transaction> transactionsByValue = new HashMap<>();
      log.sends()
          .forEach(
              send ->
                  transactionsByValue.put(
                      send.valueId(), transactionsById.get(send.transactionId())));
      BiConsumer<Entry, Long> checkRead =
          (entry, timeNs) -> {
            Transaction transaction = transactionsByValue.get(entry.valueId());
            if (transaction == null) {
              return;
            }
            if (transaction.outcome() == Outcome.FAILED) {
              violations.addViolation(
                  Anomaly.ABORTED_READ,
                  "%s of %s belongs to %s",
                  entry,
                  log.partition(),
                  transaction);
              return;
            }
            visibleTransactionIds.add(transaction.transactionId());
            if (timeNs < transaction.commitRequestNs()) {
              violations.addViolation(
                  Anomaly.DIRTY_READ,
                  "%s of %s was read at timeNs=%d, before %s",
                  entry,
                  log.partition(),
                  timeNs,
                  transaction);
            }
          };
      log.committedValuesByOffset()
          .forEach(
              (offset, valueId) -> checkRead.accept(new Entry(offset, valueId), Long.MAX_VALUE));
      log.polls().stream()
          .filter(Poll::committedOnly)
          .forEach(poll -> poll.entries().forEach(entry -> checkRead.accept(entry, poll.timeNs())));
    }
    logs.forEach(log -> checkCommittedRecordsAreVisible(log, visibleTransactionIds));
  }

  private void checkCommittedRecordsAreVisible(ObservedLog log, Set<Long> visibleTransactionIds) {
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
          || visibleTransactionIds.contains(send.transactionId())) {
        violations.addViolation(
            Anomaly.TORN_TRANSACTION, "%s of %s is invisible", send, transaction);
      }
    }
  }
}
