package io.tidelog.tools.checker;

import static java.util.stream.Collectors.groupingBy;

import io.tidelog.tools.checker.Event.Deletion;
import io.tidelog.tools.checker.Event.Expiration;
import io.tidelog.tools.checker.Event.Failure;
import io.tidelog.tools.checker.Event.FaultFreePeriod;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.IdleMove;
import io.tidelog.tools.checker.Event.KeyCompaction;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.OffsetFetch;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.SizeLimit;
import io.tidelog.tools.checker.Event.Subscription;
import io.tidelog.tools.checker.Event.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Checks a trace against the guarantees. It knows only what Kafka clients can observe. */
public final class TraceChecker {
  private record Position(String group, TopicPartition partition) {}

  private static final long MAX_MOVE_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  /** A move may transfer producer state and heartbeats, which are far below this share. */
  private static final double MAX_MOVED_HISTORY_RATIO = 0.25;

  private final ClientTrace trace;
  private final Violations<Anomaly> violations = new Violations<>();
  private final Map<Long, Transaction> transactionsById;

  private TraceChecker(ClientTrace trace) {
    this.trace = trace;
    transactionsById =
        trace.getEvents(Transaction.class).stream()
            .collect(Collectors.toMap(Transaction::transactionId, transaction -> transaction));
  }

  public static Violations<Anomaly> checkTrace(ClientTrace trace) {
    var checker = new TraceChecker(trace);
    for (Failure failure : trace.getEvents(Failure.class)) {
      checker.violations.addViolation(
          failure.anomaly(), "%s at timeNs=%d", failure.description(), failure.timeNs());
    }
    List<ObservedLog> logs = checker.createLogs();
    checker.checkLogs(logs);
    checker.checkTransactionsAndOffsets(logs);
    checker.checkAppendTimes();
    checker.checkClientDefects();
    checker.checkLimitsWereReached();
    checker.checkMoveDelays();
    checker.checkMoveTraffic();
    return checker.violations;
  }

  private List<ObservedLog> createLogs() {
    var pollsByPartition = groupEvents(Poll.class, Poll::partition);
    var readsByPartition = groupEvents(FinalRead.class, FinalRead::partition);
    var compactedPartitions = groupEvents(KeyCompaction.class, KeyCompaction::partition).keySet();
    var scansByPartition = groupEvents(Event.Scan.class, Event.Scan::partition);
    var topicDeletionsByPartition =
        groupEvents(Event.TopicDeletion.class, Event.TopicDeletion::partition);
    var logs = new ArrayList<ObservedLog>();
    groupEvents(Send.class, Send::partition)
        .forEach(
            (partition, sends) -> {
              Map<Boolean, FinalRead> reads =
                  readsByPartition.getOrDefault(partition, List.of()).stream()
                      .collect(Collectors.toMap(FinalRead::committedOnly, read -> read));
              FinalRead fullRead = reads.get(false);
              FinalRead committedRead = reads.get(true);
              List<Event.Scan> scans = scansByPartition.getOrDefault(partition, List.of());
              List<Event.TopicDeletion> topicDeletions = topicDeletionsByPartition.get(partition);
              if (topicDeletions != null) {
                new RecreationChecks(sends, topicDeletions, violations).checkScans(scans);
              } else if (fullRead == null || committedRead == null) {
                violations.addViolation(
                    Anomaly.NO_PROGRESS,
                    "%s could not be read to its end, so it is unchecked",
                    partition);
              } else if (compactedPartitions.contains(partition)) {
                new CompactionChecks(committedRead, sends, transactionsById, violations)
                    .runChecks();
                new DeletedKeyChecks(violations).checkScans(scans);
              } else {
                logs.add(
                    ObservedLog.createLog(
                        fullRead,
                        committedRead,
                        sends,
                        pollsByPartition.getOrDefault(partition, List.of())));
              }
            });
    return logs;
  }

  private void checkLogs(List<ObservedLog> logs) {
    var queriesByPartition = groupEvents(OffsetQuery.class, OffsetQuery::partition);
    var deletionsByPartition = groupEvents(Deletion.class, Deletion::partition);
    var limitsByPartition = groupEvents(SizeLimit.class, SizeLimit::partition);
    var expirationsByPartition = groupEvents(Expiration.class, Expiration::partition);
    List<Subscription> subscriptions = trace.getEvents(Subscription.class);
    for (ObservedLog log : logs) {
      new WriteChecks(log, violations).runChecks(WriteChecks.hasTransactions(log.sends()));
      var readChecks = new ReadChecks(log, violations);
      readChecks.checkPolls();
      TopicPartition partition = log.partition();
      var bounds = new RetentionBounds(log);
      var deletions = new ArrayList<>(deletionsByPartition.getOrDefault(partition, List.of()));
      limitsByPartition
          .getOrDefault(partition, List.of())
          .forEach(limit -> deletions.addAll(bounds.listDeletions(limit)));
      expirationsByPartition
          .getOrDefault(partition, List.of())
          .forEach(expiration -> deletions.add(bounds.toDeletion(expiration)));
      readChecks.checkOffsetQueries(
          queriesByPartition.getOrDefault(partition, List.of()), deletions);
      subscriptions.stream()
          .filter(subscription -> subscription.partitions().contains(partition))
          .map(Subscription::reader)
          .distinct()
          .forEach(readChecks::checkSubscriberReceivedAllRecords);
    }
  }

  private void checkTransactionsAndOffsets(List<ObservedLog> logs) {
    var transactionChecks = new TransactionChecks(transactionsById, violations);
    transactionChecks.checkLogs(logs);
    long retentionNs =
        trace.getEvents(Event.OffsetRetention.class).stream()
            .mapToLong(Event.OffsetRetention::retentionNs)
            .min()
            .orElse(Long.MAX_VALUE);
    var commitsByPosition =
        groupEvents(OffsetCommit.class, commit -> new Position(commit.group(), commit.partition()));
    groupEvents(OffsetFetch.class, fetch -> new Position(fetch.group(), fetch.partition()))
        .forEach(
            (position, fetches) ->
                transactionChecks
                    .createOffsetChecks(commitsByPosition.getOrDefault(position, List.of()))
                    .checkFetches(fetches, retentionNs));
  }

  private void checkAppendTimes() {
    for (List<Event.AppendTime> times :
        groupEvents(Event.AppendTime.class, Event.AppendTime::partition).values()) {
      for (int index = 1; index < times.size(); index++) {
        Event.AppendTime previous = times.get(index - 1);
        Event.AppendTime current = times.get(index);
        if (current.leaderEpoch() == previous.leaderEpoch()
            && current.timestampMs() < previous.timestampMs()) {
          violations.addViolation(Anomaly.WRONG_TIMESTAMP, "%s follows %s", current, previous);
        }
      }
    }
  }

  private void checkClientDefects() {
    List<Event.Fault> faults = trace.getEvents(Event.Fault.class);
    for (Event.ClientDefect defect : trace.getEvents(Event.ClientDefect.class)) {
      if (!defect.mayHaveTimedOut()
          && faults.stream()
              .noneMatch(
                  fault ->
                      fault.startNs() <= defect.endNs() && fault.endNs() >= defect.startNs())) {
        violations.addViolation(Anomaly.CLIENT_ERROR, "%s without a fault or a timeout", defect);
      }
    }
  }

  private void checkLimitsWereReached() {
    var observationsByLimit = groupEvents(Event.LimitReached.class, Event.LimitReached::limit);
    for (Event.LimitExpectation expectation : trace.getEvents(Event.LimitExpectation.class)) {
      int count = observationsByLimit.getOrDefault(expectation.limit(), List.of()).size();
      if (count < expectation.minCount()) {
        violations.addViolation(Anomaly.INVALID_RUN, "%s was reached %d times", expectation, count);
      }
    }
  }

  private void checkMoveTraffic() {
    for (IdleMove move : trace.getEvents(IdleMove.class)) {
      long storedBytes = trace.countStoredBytes();
      if ((double) move.receivedBytes() > MAX_MOVED_HISTORY_RATIO * (double) storedBytes) {
        violations.addViolation(Anomaly.COPIED_HISTORY, "%s of storedBytes=%d", move, storedBytes);
      }
    }
  }

  /** A producer without retries may be refused, but it too must get its response in time. */
  private void checkMoveDelays() {
    var recreatedPartitions =
        groupEvents(Event.TopicDeletion.class, Event.TopicDeletion::partition).keySet();
    for (FaultFreePeriod period : trace.getEvents(FaultFreePeriod.class)) {
      for (Send send : trace.getEvents(Send.class)) {
        long deadlineNs = send.startNs() + MAX_MOVE_DELAY_NS;
        if (send.transactionId() == Event.NO_TRANSACTION
            && !recreatedPartitions.contains(send.partition())
            && send.startNs() >= period.startNs()
            && Math.min(deadlineNs, send.endNs()) <= period.endNs()
            && (send.endNs() > deadlineNs
                || (send.idempotent() && send.outcome() != Outcome.SUCCEEDED))) {
          violations.addViolation(Anomaly.SLOW_MOVE, "%s", send);
        }
      }
    }
  }

  private <T extends Event, K> Map<K, List<T>> groupEvents(Class<T> type, Function<T, K> getKey) {
    return trace.getEvents(type).stream()
        .collect(groupingBy(getKey, LinkedHashMap::new, Collectors.toList()));
  }
}
