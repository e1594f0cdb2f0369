package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks a partition whose topic is deleted and created again. A generation is the topic between
 * two deletions, and is scanned once before it is deleted.
 */
record RecreationChecks(
    List<Send> sends, List<Event.TopicDeletion> deletions, Violations<Anomaly> violations) {
  void checkScans(List<Event.Scan> scans) {
    var deletionTimes = new RunningMaximum();
    deletions.forEach(deletion -> deletionTimes.addObservation(deletion.endNs(), deletion.endNs()));
    Set<Entry> previousEntries = Set.of();
    for (Event.Scan scan : scans) {
      checkGeneration(scan, deletionTimes.getMaximumBefore(scan.startNs()));
      for (Entry entry : scan.entries()) {
        if (previousEntries.contains(entry)) {
          violations.addViolation(
              Anomaly.UNKNOWN_VALUE,
              "%s still has %s of the deleted topic",
              scan.partition(),
              entry);
        }
      }
      previousEntries = Set.copyOf(scan.entries());
    }
  }

  /**
   * A send belongs to the scanned generation if it began after {@code deletionEndNs} and ended
   * before the scan began. Any other may have been stored in this generation or in another.
   */
  private void checkGeneration(Event.Scan scan, long deletionEndNs) {
    Set<Long> storedValueIds =
        scan.entries().stream().map(Entry::valueId).collect(Collectors.toSet());
    var generationSends = new ArrayList<Send>();
    for (Send send : sends) {
      if (send.startNs() > deletionEndNs && send.endNs() < scan.startNs()) {
        generationSends.add(send);
      } else if (storedValueIds.contains(send.valueId())) {
        generationSends.add(send.outcome() == Outcome.SUCCEEDED ? withUnknownOutcome(send) : send);
      }
    }
    var read = new FinalRead(scan.partition(), false, 0, scan.endOffset(), scan.entries());
    var checks =
        new WriteChecks(ObservedLog.createLog(read, read, generationSends, List.of()), violations);
    checks.runChecks();
    // A scan does not read transaction markers.
    if (!WriteChecks.hasTransactions(sends)) {
      checks.checkOffsetsAreDense(List.of());
    }
  }

  private static Send withUnknownOutcome(Send send) {
    return new Send(
        send.producer(),
        send.idempotent(),
        send.partition(),
        send.valueId(),
        send.transactionId(),
        send.startNs(),
        send.endNs(),
        Outcome.UNKNOWN,
        -1);
  }
}
