package io.tidelog.tools.checker;

import static java.util.Objects.requireNonNull;

import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the content of a partition against what its producers sent and were told. */
record WriteChecks(ObservedLog log, Violations<Anomaly> violations) {
  static boolean hasTransactions(List<Send> sends) {
    return sends.stream().anyMatch(send -> send.transactionId() != Event.NO_TRANSACTION);
  }

  void runChecks() {
    checkOffsetsAreStable();
    checkSendOutcomes();
    checkOrder();
  }

  private void checkOffsetsAreStable() {
    var sentValueIds = log.sends().stream().map(Send::valueId).collect(Collectors.toSet());
    var valuesByOffset = new HashMap<Long, Long>();
    var offsetsByValue = new HashMap<Long, Long>();
    Stream<Entry> finalEntries =
        Stream.of(log.valuesByOffset(), log.committedValuesByOffset())
            .flatMap(values -> values.entrySet().stream())
            .map(entry -> new Entry(entry.getKey(), entry.getValue()));
    Stream.concat(finalEntries, ObservedLog.streamObservations(log.sends(), log.polls()))
        .forEach(
            entry -> {
              long firstValueId =
                  valuesByOffset.computeIfAbsent(entry.offset(), _ -> entry.valueId());
              long firstOffset =
                  offsetsByValue.computeIfAbsent(entry.valueId(), _ -> entry.offset());
              if (firstValueId != entry.valueId()) {
                violations.addViolation(
                    Anomaly.CONFLICTING_OFFSET,
                    "%s has %s and also valueId=%d",
                    log.partition(),
                    entry,
                    firstValueId);
              }
              if (!sentValueIds.contains(entry.valueId())) {
                violations.addViolation(Anomaly.UNKNOWN_VALUE, "%s has %s", log.partition(), entry);
              } else if (firstOffset != entry.offset()) {
                violations.addViolation(
                    Anomaly.DUPLICATE,
                    "%s has %s also at offset=%d",
                    log.partition(),
                    entry,
                    firstOffset);
              }
            });
  }

  private void checkSendOutcomes() {
    for (Send send : log.sends()) {
      Long offset = log.offsetsByValue().get(send.valueId());
      if (send.outcome() == Outcome.SUCCEEDED && offset == null) {
        violations.addViolation(Anomaly.LOST_WRITE, "%s", send);
      } else if (send.outcome() == Outcome.FAILED && offset != null) {
        violations.addViolation(Anomaly.FAILED_WRITE_STORED, "%s is at offset=%d", send, offset);
      }
    }
  }

  private void checkOrder() {
    var lastOffsetsByProducer = new HashMap<String, Long>();
    var acknowledgedOffsets = new RunningMaximum();
    List<Send> storedSends =
        log.sends().stream()
            .filter(send -> log.offsetsByValue().containsKey(send.valueId()))
            .toList();
    storedSends.stream()
        .filter(send -> send.outcome() == Outcome.SUCCEEDED)
        .forEach(send -> acknowledgedOffsets.addObservation(send.endNs(), getOffset(send)));
    for (Send send : storedSends) {
      long precedingOffset = acknowledgedOffsets.getMaximumBefore(send.startNs());
      // A send that its producer gave up on may arrive after later ones.
      if (send.idempotent() && send.outcome() == Outcome.SUCCEEDED) {
        precedingOffset =
            Math.max(
                precedingOffset,
                Objects.requireNonNullElse(
                    lastOffsetsByProducer.put(send.producer(), getOffset(send)), -1L));
      }
      if (getOffset(send) <= precedingOffset) {
        violations.addViolation(
            Anomaly.REORDERED_WRITE,
            "%s is at offset=%d but had to follow offset=%d",
            send,
            getOffset(send),
            precedingOffset);
      }
    }
  }

  /** Transaction markers use offsets that no consumer sees. */
  void checkOffsetsAreDense(List<Long> markerOffsets) {
    Stream<Long> usedOffsets =
        Stream.concat(log.valuesByOffset().keySet().stream(), markerOffsets.stream()).sorted();
    long expectedOffset = 0;
    for (long offset : Stream.concat(usedOffsets, Stream.of(log.endOffset())).toList()) {
      if (offset != expectedOffset) {
        violations.addViolation(
            Anomaly.OFFSET_GAP,
            "%s continues at offset=%d instead of %d",
            log.partition(),
            offset,
            expectedOffset);
      }
      expectedOffset = offset + 1;
    }
  }

  private long getOffset(Send send) {
    return requireNonNull(log.offsetsByValue().get(send.valueId()));
  }
}
