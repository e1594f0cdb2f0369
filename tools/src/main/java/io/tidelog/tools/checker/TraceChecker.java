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
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.SizeLimit;
import io.tidelog.tools.checker.Event.Subscription;
import io.tidelog.tools.checker.Event.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Checks a trace against the guarantees. It knows only what Kafka clients can observe. */
public final class TraceChecker {
  private record Position(String group, TopicPartition partition) {}

  /** A move may transfer producer state and heartbeats, which are far below this share. */
  private static final double MAX_MOVED_HISTORY_RATIO = 0.25;

  /** The limit for a longer history is this constant plus {@link #MAX_MOVED_STATE_RATIO} of it. */
  private static final long MAX_MOVE_OVERHEAD_BYTES = 2 << 20;

  private static final double MAX_MOVED_STATE_RATIO = 0.02;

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
    checker.checkShareGroups(logs);
    checker.checkAppendTimes();
    checker.checkClientDefects(logs);
    checker.checkLimitsWereReached();
    for (FaultFreePeriod period : trace.getEvents(FaultFreePeriod.class)) {
      new MoveDelayChecks(trace, period, checker.violations).runChecks();
    }
    new FencingChecks(trace, checker.violations).runChecks();
    checker.checkMoveTraffic();
    return checker.violations;
  }

  /** Returns whether {@code move} received more bytes than a move without a copy may. */
  public static boolean exceedsTrafficLimit(IdleMove move, ClientTrace trace) {
    double storedBytes = (double) trace.countStoredBytes();
    return (double) move.receivedBytes()
        > Math.min(
            MAX_MOVED_HISTORY_RATIO * storedBytes,
            MAX_MOVE_OVERHEAD_BYTES + MAX_MOVED_STATE_RATIO * storedBytes);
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
    var markerReadsByPartition = groupEvents(Event.MarkerRead.class, Event.MarkerRead::partition);
    for (ObservedLog log : logs) {
      List<Long> markerOffsets =
          markerReadsByPartition.getOrDefault(log.partition(), List.of()).stream()
              .flatMap(read -> read.offsets().stream())
              .toList();
      var writeChecks = new WriteChecks(log, violations);
      writeChecks.runChecks();
      writeChecks.checkOffsetsAreDense(markerOffsets);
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

  private void checkShareGroups(List<ObservedLog> logs) {
    var deliveries =
        groupEvents(
            Event.ShareDelivery.class, event -> new Position(event.group(), event.partition()));
    var startOffsets =
        groupEvents(
            Event.ShareStartOffset.class, event -> new Position(event.group(), event.partition()));
    List<FaultFreePeriod> periods = trace.getEvents(FaultFreePeriod.class);
    for (Event.ShareSubscription subscription : trace.getEvents(Event.ShareSubscription.class)) {
      for (ObservedLog log : logs) {
        if (subscription.partitions().contains(log.partition())) {
          var position = new Position(subscription.group(), log.partition());
          var checks = new ShareGroupChecks(subscription, log, violations);
          checks.checkDeliveries(deliveries.getOrDefault(position, List.of()), periods);
          checks.checkStartOffsets(startOffsets.getOrDefault(position, List.of()));
        }
      }
    }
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

  private void checkClientDefects(List<ObservedLog> logs) {
    List<Event.Fault> faults = trace.getEvents(Event.Fault.class);
    for (Event.ClientDefect defect : trace.getEvents(Event.ClientDefect.class)) {
      if (!defect.mayHaveTimedOut()
          && faults.stream()
              .noneMatch(
                  fault ->
                      fault.startNs() <= defect.endNs() && fault.endNs() >= defect.startNs())) {
        violations.addViolation(Anomaly.CLIENT_ERROR, "%s without a fault or a timeout", defect);
      }
      // The sequence error itself is right only for a batch that follows a gap.
      long storedRecordCount =
          logs.stream()
              .flatMap(
                  log ->
                      log.sends().stream()
                          .filter(
                              send ->
                                  send.producer().equals(defect.producer())
                                      && log.offsetsByValue().containsKey(send.valueId())))
              .count();
      if (defect.baseSequence() <= storedRecordCount) {
        violations.addViolation(
            Anomaly.CLIENT_ERROR,
            "%s has no sequence gap after storedRecordCount=%d",
            defect,
            storedRecordCount);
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

  /**
   * Every move is limited without the reads that the brokers attribute to maintenance jobs. One
   * move is limited with them: a copy by a job recurs, whereas a scheduled job reads once.
   */
  private void checkMoveTraffic() {
    List<IdleMove> moves = trace.getEvents(IdleMove.class);
    double limitBytes = MAX_MOVED_HISTORY_RATIO * (double) trace.countStoredBytes();
    if (moves.stream()
            .anyMatch(
                move -> (double) (move.receivedBytes() - move.maintenanceBytes()) > limitBytes)
        || (!moves.isEmpty()
            && moves.stream().allMatch(move -> exceedsTrafficLimit(move, trace)))) {
      violations.addViolation(
          Anomaly.COPIED_HISTORY, "%s of storedBytes=%d", moves, trace.countStoredBytes());
    }
  }

  private <T extends Event, K> Map<K, List<T>> groupEvents(Class<T> type, Function<T, K> getKey) {
    return trace.getEvents(type).stream()
        .collect(groupingBy(getKey, LinkedHashMap::new, Collectors.toList()));
  }
}
