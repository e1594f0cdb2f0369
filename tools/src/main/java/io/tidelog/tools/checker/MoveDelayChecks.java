package io.tidelog.tools.checker;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.tidelog.tools.checker.Event.FaultFreePeriod;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Subscription;
import io.tidelog.tools.checker.Event.TransactionCall;
import io.tidelog.tools.checker.Event.TransactionOperation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/** Checks that moves delay no request by over 5 s. Topics that the run deletes are exempt. */
final class MoveDelayChecks {
  private record ReaderKey(String reader, TopicPartition partition) {}

  private static final long MAX_MOVE_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  /** The sequential requests of one call: a lookup, and one to each of two coordinators. */
  private static final int MAX_ROUND_TRIP_COUNT = 3;

  private static final long MAX_ABANDONED_REQUEST_AGE_NS = TimeUnit.SECONDS.toNanos(15);

  private final ClientTrace trace;
  private final FaultFreePeriod period;
  private final Violations<Anomaly> violations;
  private final Set<String> recreatedTopics;

  MoveDelayChecks(ClientTrace trace, FaultFreePeriod period, Violations<Anomaly> violations) {
    this.trace = trace;
    this.period = period;
    this.violations = violations;
    recreatedTopics =
        trace.getEvents(Event.TopicDeletion.class).stream()
            .map(deletion -> deletion.partition().topic())
            .collect(toSet());
  }

  void runChecks() {
    checkSends();
    checkPolls();
    checkOffsetCommits();
    checkTransactionCalls();
  }

  /** A producer without retries may be refused, but it too must get its response in time. */
  private void checkSends() {
    for (Send send : trace.getEvents(Send.class)) {
      if (recreatedTopics.contains(send.partition().topic())) {
        continue;
      }
      boolean delayed = isDelayed(send.startNs(), send.endNs());
      if (send.transactionId() != Event.NO_TRANSACTION) {
        // An abort fails the unsent records of its transaction, so only the delay is checked.
        if (delayed) {
          violations.addViolation(
              isAwaitedBySlowAbort(send)
                  ? Anomaly.SLOW_ABORT
                  : classifyDelay(send.startNs(), send.endNs()),
              "%s",
              send);
        }
      } else if (delayed
          || (send.idempotent()
              && send.outcome() != Outcome.SUCCEEDED
              && isInPeriod(send.startNs(), send.endNs()))) {
        violations.addViolation(Anomaly.SLOW_MOVE, "%s", send);
      }
    }
  }

  /**
   * A subscriber's fetch starts once it has received the previous record and the next one is
   * acknowledged. A rebalance or an open transaction may delay it without a limit.
   */
  private void checkPolls() {
    List<Send> sends = trace.getEvents(Send.class);
    Map<Long, Long> acknowledgementTimesByValueId =
        sends.stream()
            .filter(send -> send.outcome() == Outcome.SUCCEEDED)
            .collect(toMap(Send::valueId, Send::endNs, Math::min));
    Set<TopicPartition> transactionalPartitions =
        sends.stream()
            .filter(send -> send.transactionId() != Event.NO_TRANSACTION)
            .map(Send::partition)
            .collect(toSet());
    Set<String> subscribers =
        trace.getEvents(Subscription.class).stream().map(Subscription::reader).collect(toSet());
    var pollTimesByReader = new HashMap<ReaderKey, Long>();
    for (Poll poll : trace.getEvents(Poll.class)) {
      Long previousPollNs =
          pollTimesByReader.put(new ReaderKey(poll.reader(), poll.partition()), poll.timeNs());
      Long acknowledgementNs =
          acknowledgementTimesByValueId.get(poll.entries().getFirst().valueId());
      if (previousPollNs == null
          || acknowledgementNs == null
          || poll.position() < 0
          || !subscribers.contains(poll.reader())
          || (poll.committedOnly() && transactionalPartitions.contains(poll.partition()))) {
        continue;
      }
      long startNs = Math.max(previousPollNs, acknowledgementNs);
      if (isDelayed(startNs, poll.timeNs())) {
        violations.addViolation(
            classifyDelay(startNs, poll.timeNs()),
            "%s fetched %s at position=%d from startNs=%d to endNs=%d",
            poll.reader(),
            poll.partition(),
            poll.position(),
            startNs,
            poll.timeNs());
      }
    }
  }

  /** A rebalance may refuse a commit, so only the delay is checked. */
  private void checkOffsetCommits() {
    for (OffsetCommit commit : trace.getEvents(OffsetCommit.class)) {
      if (commit.transactionId() == Event.NO_TRANSACTION
          && !recreatedTopics.contains(commit.partition().topic())
          && isDelayed(commit.startNs(), commit.endNs())) {
        violations.addViolation(classifyDelay(commit.startNs(), commit.endNs()), "%s", commit);
      }
    }
  }

  private void checkTransactionCalls() {
    for (TransactionCall call : trace.getEvents(TransactionCall.class)) {
      if (recreatedTopics.contains(call.topic())) {
        continue;
      }
      if (isDelayed(call.startNs(), call.endNs())) {
        violations.addViolation(
            isSlowAbort(call) ? Anomaly.SLOW_ABORT : classifyDelay(call.startNs(), call.endNs()),
            "%s",
            call);
      } else if (!call.succeeded() && isInPeriod(call.startNs(), call.endNs())) {
        violations.addViolation(
            followsRequestTimeout(call) ? Anomaly.SLOW_REQUEST_UNDER_LOAD : Anomaly.SLOW_REQUEST,
            "%s failed in spite of retries",
            call);
      }
    }
  }

  /** A host that is too slow for the bound delays the concurrent plain sends as well. */
  private Anomaly classifyDelay(long startNs, long endNs) {
    long faultFreeEndNs = Math.min(endNs, period.endNs());
    long maxSendLatencyNs =
        trace.getEvents(Send.class).stream()
            .filter(
                send ->
                    send.transactionId() == Event.NO_TRANSACTION
                        && !recreatedTopics.contains(send.partition().topic())
                        && send.startNs() <= faultFreeEndNs
                        && send.endNs() >= startNs)
            .mapToLong(send -> Math.min(send.endNs(), period.endNs()) - send.startNs())
            .max()
            .orElse(0);
    return faultFreeEndNs - startNs > MAX_MOVE_DELAY_NS + MAX_ROUND_TRIP_COUNT * maxSendLatencyNs
        ? Anomaly.SLOW_REQUEST
        : Anomaly.SLOW_REQUEST_UNDER_LOAD;
  }

  /** A request that its client abandoned can fail that call, and its producer's next ones. */
  private boolean followsRequestTimeout(TransactionCall call) {
    return trace.getEvents(TransactionCall.class).stream()
        .anyMatch(
            earlier ->
                earlier.resent()
                    && earlier.producer().equals(call.producer())
                    && earlier.startNs() <= call.startNs()
                    && call.startNs() - earlier.endNs() <= MAX_ABANDONED_REQUEST_AGE_NS);
  }

  private boolean isAwaitedBySlowAbort(Send send) {
    return trace.getEvents(TransactionCall.class).stream()
        .anyMatch(
            call ->
                isSlowAbort(call)
                    && call.producer().equals(send.producer())
                    && send.startNs() <= call.startNs()
                    && call.startNs() <= send.endNs());
  }

  /** During an abort, librdkafka waits for a batch that a move refused, but does not resend it. */
  private static boolean isSlowAbort(TransactionCall call) {
    return call.usesLibrdkafka()
        && call.operation() == TransactionOperation.ABORT
        && call.endNs() - call.startNs() > MAX_MOVE_DELAY_NS;
  }

  private boolean isDelayed(long startNs, long endNs) {
    return endNs - startNs > MAX_MOVE_DELAY_NS && isInPeriod(startNs, startNs + MAX_MOVE_DELAY_NS);
  }

  private boolean isInPeriod(long startNs, long endNs) {
    return startNs >= period.startNs() && endNs <= period.endNs();
  }
}
