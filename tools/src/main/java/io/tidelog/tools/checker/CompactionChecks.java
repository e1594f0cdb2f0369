package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Transaction;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Checks a partition with key compaction: each remaining record is unchanged, and each key has its
 * last committed record, or nothing at all after a tombstone.
 *
 * @param read by a read_committed consumer
 */
record CompactionChecks(
    FinalRead read,
    List<Send> sends,
    Map<Long, Transaction> transactionsById,
    Violations<Anomaly> violations) {
  void runChecks() {
    checkRemainingRecords();
    // Compaction also removes transaction markers, whose number no client knows.
    if (!WriteChecks.hasTransactions(sends)) {
      checkOffsetCount();
    }
    var lastEntriesByKey = new HashMap<Long, Entry>();
    read.entries().forEach(entry -> lastEntriesByKey.put(Values.getKey(entry.valueId()), entry));
    sends.stream()
        .collect(Collectors.groupingBy(send -> Values.getKey(send.valueId())))
        .forEach(
            (key, keySends) ->
                keySends.stream()
                    .filter(send -> getOutcome(send) == Outcome.SUCCEEDED)
                    .max(Comparator.comparingLong(Send::offset))
                    .ifPresent(
                        last -> {
                          Entry remaining = lastEntriesByKey.get(key);
                          if (remaining == null
                              ? !mayBeDeleted(last, keySends)
                              : remaining.offset() < last.offset()) {
                            violations.addViolation(
                                Anomaly.WRONG_COMPACTION,
                                "key=%d ends with %s instead of %s",
                                key,
                                remaining,
                                last);
                          }
                        }));
  }

  private void checkOffsetCount() {
    long maxRecordCount = sends.stream().filter(send -> send.outcome() != Outcome.FAILED).count();
    if (read.endOffset() > maxRecordCount) {
      violations.addViolation(
          Anomaly.OFFSET_GAP,
          "%s has endOffset=%d after maxRecordCount=%d",
          read.partition(),
          read.endOffset(),
          maxRecordCount);
    }
  }

  private void checkRemainingRecords() {
    Map<Long, Send> sendsByValueId =
        sends.stream().collect(Collectors.toMap(Send::valueId, send -> send));
    var valueIds = new HashSet<Long>();
    for (Entry entry : read.entries()) {
      Send send = sendsByValueId.get(entry.valueId());
      if (send == null) {
        violations.addViolation(Anomaly.UNKNOWN_VALUE, "%s has %s", read.partition(), entry);
      } else if (!valueIds.add(entry.valueId())
          || (send.offset() >= 0 && send.offset() != entry.offset())) {
        violations.addViolation(Anomaly.DUPLICATE, "%s is also at %s", send, entry);
      } else if (getOutcome(send) == Outcome.FAILED) {
        violations.addViolation(Anomaly.ABORTED_READ, "%s is visible at %s", send, entry);
      }
    }
  }

  /** Returns whether a tombstone may have been committed at or after {@code last}. */
  private boolean mayBeDeleted(Send last, List<Send> keySends) {
    return keySends.stream()
        .anyMatch(
            send ->
                Values.isTombstone(send.valueId())
                    && getOutcome(send) != Outcome.FAILED
                    && (send.offset() < 0 || send.offset() >= last.offset()));
  }

  private Outcome getOutcome(Send send) {
    Transaction transaction = transactionsById.get(send.transactionId());
    return transaction == null ? send.outcome() : transaction.outcome();
  }
}
