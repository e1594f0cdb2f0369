package io.tidelog.tools.checker;

import static java.util.stream.Collectors.groupingBy;

import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.OffsetFetch;
import io.tidelog.tools.checker.Event.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the committed offset of one group and partition: a fetch must return a commit that no
 * other had certainly replaced when the fetch began.
 *
 * @param readTimesNsByTransactionId when a read_committed consumer first received a record
 * @param invisibleTransactionIds the transactions that have a record that was never committed
 */
record OffsetChecks(
    List<OffsetCommit> commits,
    Map<Long, Long> readTimesNsByTransactionId,
    Set<Long> invisibleTransactionIds,
    Violations<Anomaly> violations) {
  /** A fetch may also find no offset if the latest commit is older than {@code retentionNs}. */
  void checkFetches(List<OffsetFetch> fetches, long retentionNs) {
    var commitsByOffset = commits.stream().collect(groupingBy(OffsetCommit::offset));
    var appliedStartTimes = new RunningMaximum();
    for (OffsetCommit commit : commits) {
      if (commit.outcome() == Outcome.SUCCEEDED) {
        appliedStartTimes.addObservation(commit.endNs(), commit.startNs());
      }
      Long readTimeNs = readTimesNsByTransactionId.get(commit.transactionId());
      if (readTimeNs != null) {
        appliedStartTimes.addObservation(readTimeNs, commit.startNs());
      }
    }
    for (OffsetFetch fetch : fetches) {
      long latestStartNs = appliedStartTimes.getMaximumBefore(fetch.startNs());
      List<OffsetCommit> candidates = commitsByOffset.getOrDefault(fetch.offset(), List.of());
      boolean mayBeAbsent = latestStartNs < 0 || fetch.endNs() - latestStartNs >= retentionNs;
      boolean valid =
          (fetch.offset() < 0 && mayBeAbsent)
              || candidates.stream().anyMatch(commit -> mayBeCurrent(commit, fetch, latestStartNs));
      if (!valid) {
        violations.addViolation(
            Anomaly.WRONG_COMMITTED_OFFSET,
            "%s; the latest applied commit has startNs=%d, and those of that offset are %s",
            fetch,
            latestStartNs,
            candidates);
      }
    }
  }

  private boolean mayBeCurrent(OffsetCommit commit, OffsetFetch fetch, long latestStartNs) {
    return commit.outcome() != Outcome.FAILED
        && !invisibleTransactionIds.contains(commit.transactionId())
        && commit.startNs() < fetch.endNs()
        && (commit.outcome() == Outcome.UNKNOWN
            || commit.resent()
            || commit.endNs() >= latestStartNs);
  }
}
