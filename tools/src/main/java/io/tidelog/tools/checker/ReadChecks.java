package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Deletion;
import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Checks what the consumers of a partition received against its final content. */
record ReadChecks(ObservedLog log, Violations<Anomaly> violations) {
  void checkPolls() {
    for (Poll poll : log.polls()) {
      long position = poll.position();
      for (Entry entry : poll.entries()) {
        if (!log.valuesByOffset().containsKey(entry.offset())) {
          violations.addViolation(
              Anomaly.UNCOMMITTED_READ,
              "%s received %s of %s at timeNs=%d",
              poll.reader(),
              entry,
              log.partition(),
              poll.timeNs());
        }
        Long expectedOffset =
            position < 0 ? null : log.getVisibleValues(poll.committedOnly()).ceilingKey(position);
        if (entry.offset() < position
            || (expectedOffset != null && expectedOffset < entry.offset())) {
          violations.addViolation(
              entry.offset() < position ? Anomaly.REPEATED_READ : Anomaly.SKIPPED_READ,
              "%s received %s of %s from position=%d at timeNs=%d",
              poll.reader(),
              entry,
              log.partition(),
              position,
              poll.timeNs());
        }
        position = entry.offset() + 1;
      }
    }
  }

  void checkSubscriberReceivedAllRecords(String reader) {
    var receivedOffsets = new BitSet();
    log.polls().stream()
        .filter(poll -> poll.reader().equals(reader))
        .forEach(
            poll ->
                poll.entries()
                    .forEach(entry -> receivedOffsets.set(Math.toIntExact(entry.offset()))));
    List<Long> unseenOffsets =
        log.committedValuesByOffset().keySet().stream()
            .filter(offset -> !receivedOffsets.get(Math.toIntExact(offset)))
            .toList();
    if (!unseenOffsets.isEmpty()) {
      violations.addViolation(
          Anomaly.UNSEEN_WRITE,
          "%s never received %d records of %s, from offset=%d",
          reader,
          unseenOffsets.size(),
          log.partition(),
          unseenOffsets.getFirst());
    }
  }

  /** Checks the reported bounds of the log against what clients knew when they asked. */
  void checkOffsetQueries(List<OffsetQuery> queries, List<Deletion> deletions) {
    var visibleEnds = new RunningMaximum();
    log.sends().stream()
        .filter(send -> send.outcome() == Outcome.SUCCEEDED)
        .forEach(send -> visibleEnds.addObservation(send.endNs(), send.offset() + 1));
    log.polls()
        .forEach(
            poll ->
                visibleEnds.addObservation(poll.timeNs(), poll.entries().getLast().offset() + 1));
    queries.forEach(query -> visibleEnds.addObservation(query.endNs(), query.latestOffset()));
    var requestedStarts = new RunningMaximum();
    var acknowledgedStarts = new RunningMaximum();
    for (Deletion deletion : deletions) {
      requestedStarts.addObservation(deletion.startNs(), deletion.beforeOffset());
      if (deletion.outcome() == Outcome.SUCCEEDED) {
        acknowledgedStarts.addObservation(deletion.endNs(), deletion.beforeOffset());
      }
    }
    var reportedStarts = new RunningMaximum();
    queries.forEach(query -> reportedStarts.addObservation(query.endNs(), query.earliestOffset()));
    var finalQuery =
        new OffsetQuery(
            log.partition(), log.startOffset(), log.endOffset(), Long.MAX_VALUE, Long.MAX_VALUE);
    for (OffsetQuery query : Stream.concat(queries.stream(), Stream.of(finalQuery)).toList()) {
      long minEndOffset = visibleEnds.getMaximumBefore(query.startNs());
      if (query.latestOffset() < minEndOffset || query.latestOffset() > log.endOffset()) {
        violations.addViolation(
            Anomaly.WRONG_END_OFFSET,
            "%s, expected %d to %d",
            query,
            minEndOffset,
            log.endOffset());
      }
      long minStartOffset = acknowledgedStarts.getMaximumBefore(query.startNs());
      // Retention goes on after the final read, whose own query is in queries with its true times.
      if (!query.equals(finalQuery)) {
        minStartOffset = Math.max(minStartOffset, reportedStarts.getMaximumBefore(query.startNs()));
      }
      long maxStartOffset = Math.max(0, requestedStarts.getMaximumBefore(query.endNs()));
      if (query.earliestOffset() < minStartOffset || query.earliestOffset() > maxStartOffset) {
        violations.addViolation(
            Anomaly.WRONG_START_OFFSET,
            "%s, expected %d to %d",
            query,
            minStartOffset,
            maxStartOffset);
      }
    }
  }
}
