package io.tidelog.broker.produce;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.network.TransactionVerifier;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.ProduceStage;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;
import io.tidelog.link.relay.WriteRelay;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/**
 * Appends validated requests and resolves them once their commits are. A request that must wait for
 * a handoff, for WAL space or for its transaction coordinator blocks the later requests of its
 * connection, so that each partition's batches are appended in order. Confined to the log's thread,
 * where any exception halts the process.
 */
final class AppendPipeline implements Log.Listener {
  private static final long DEADLINE_CHECK_INTERVAL_MS = 100;
  private static final long MAX_APPEND_STEP_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Log log;
  private final Scheduler scheduler;
  private final RequestAppender appender;
  private final TrafficMetrics metrics;
  private final MemoryBudget memory;
  private final LargeAppendWindow largeAppends;
  private final Queue<List<ProduceOperation>> submissions = new ConcurrentLinkedQueue<>();
  private final Step appendStep;

  /** The connections that have blocked operations, in the order of their turns. */
  private final ArrayDeque<ProduceProcessor> blockedProcessors = new ArrayDeque<>();

  /** The appended operations whose last commit is pending, oldest first. */
  private final ArrayDeque<ProduceOperation> confirmingOperations = new ArrayDeque<>();

  private final List<ProduceLoop> loopsWithResults = new ArrayList<>();
  private long releasedBytes;
  private boolean deadlineCheckScheduled;

  AppendPipeline(
      PartitionDirectory directory,
      MemoryBudget memory,
      TransactionVerifier verifier,
      WriteRelay relay,
      TrafficMetrics metrics,
      Pacer pacer) {
    this.metrics = metrics;
    this.memory = memory;
    log = directory.getLog();
    scheduler = log.getScheduler();
    appendStep = scheduler.createStep(CycleStage.APPEND, this::appendSubmissions);
    largeAppends =
        new LargeAppendWindow(
            sequence -> log.getCommitStatus(sequence) == Log.CommitStatus.PENDING);
    var relays =
        new RelayedEntries(
            relay,
            operation -> {
              awaitConfirmation(operation, scheduler.getTimeNs());
              appendStep.requestRun();
            });
    appender =
        new RequestAppender(
            directory, verifier, relays, metrics, pacer, this::retryBlockedOperations);
  }

  /** Takes over {@code operations}. Any thread may call this. */
  void submitOperations(List<ProduceOperation> operations) {
    submissions.add(operations);
    appendStep.requestRun();
  }

  @Override
  public void onCommitsResolved() {
    long nowNs = scheduler.getTimeNs();
    while (!confirmingOperations.isEmpty() && !isPending(confirmingOperations.getFirst())) {
      resolveOperation(confirmingOperations.removeFirst(), nowNs);
    }
    if (largeAppends.releaseAppends()) {
      retryBlockedOperations();
    }
    finishTask();
  }

  @Override
  public void onPartitionsChanged(List<? extends LeaderPartition> partitions) {
    retryBlockedOperations();
  }

  @Override
  public void onCapacityAvailable() {
    retryBlockedOperations();
  }

  /** Network loops could keep the queue from ever being empty, so one run has a time limit. */
  private void appendSubmissions() {
    long startNs = scheduler.getTimeNs();
    for (List<ProduceOperation> operations; (operations = submissions.poll()) != null; ) {
      long nowNs = scheduler.getTimeNs();
      appendOperations(operations, nowNs);
      if (nowNs - startNs >= MAX_APPEND_STEP_NS) {
        appendStep.requestRun();
        break;
      }
    }
    finishTask();
  }

  private void appendOperations(List<ProduceOperation> operations, long nowNs) {
    for (ProduceOperation operation : operations) {
      appender.prefetchPartitions(operation);
    }
    for (ProduceOperation operation : operations) {
      ProduceProcessor processor = operation.getProcessor();
      if (processor.blockedOperations == null) {
        if (tryAppend(operation, nowNs)) {
          continue;
        }
        processor.blockedOperations = new ArrayDeque<>();
        processor.blocked = true;
        blockedProcessors.add(processor);
      }
      operation.detachBytes();
      processor.blockedOperations.add(operation);
    }
  }

  /** Takes one request from each connection in turn, so that all share the WAL's free space. */
  private void retryBlockedOperations() {
    long nowNs = scheduler.getTimeNs();
    List<ProduceProcessor> stillBlocked = new ArrayList<>();
    while (!blockedProcessors.isEmpty()) {
      ProduceProcessor processor = blockedProcessors.removeFirst();
      ArrayDeque<ProduceOperation> operations = requireNonNull(processor.blockedOperations);
      if (operations.isEmpty()) {
        processor.blockedOperations = null;
        processor.blocked = false;
      } else if (tryAppend(operations.getFirst(), nowNs)) {
        operations.removeFirst();
        blockedProcessors.add(processor);
      } else {
        stillBlocked.add(processor);
      }
    }
    blockedProcessors.addAll(stillBlocked);
    finishTask();
  }

  private boolean tryAppend(ProduceOperation operation, long nowNs) {
    ProduceProcessor processor = operation.getProcessor();
    long appendStartNs = operation.isSampled() ? scheduler.getTimeNs() : nowNs;
    // The client of a closed connection retries on another, which this request must not follow.
    if (nowNs - operation.deadlineNs >= 0 || (processor.blocked && operation.cancelled)) {
      appender.expireRequest(operation);
    } else if (nowNs - operation.earliestAppendNs < 0 || !appendSlices(operation, nowNs)) {
      return false;
    }
    if (operation.isSampled()) {
      operation.endStageAt(ProduceStage.LOG_WAIT, appendStartNs);
      operation.endStageAt(ProduceStage.APPEND, scheduler.getTimeNs());
    }
    operation.releaseBytes();
    releasedBytes += operation.getChargedBytes();
    if (operation.relayCount > 0) {
      operation.awaitsRelays = true;
    } else {
      awaitConfirmation(operation, nowNs);
    }
    return true;
  }

  private void awaitConfirmation(ProduceOperation operation, long nowNs) {
    if (operation.request.acks == 0 || operation.lastCommitSequence == ProduceEntry.NO_COMMIT) {
      returnOperation(operation);
    } else if (isPending(operation)) {
      confirmingOperations.add(operation);
    } else {
      resolveOperation(operation, nowNs);
    }
  }

  /** Returns whether all entries are decided. A slice waits for the commit of the previous one. */
  private boolean appendSlices(ProduceOperation operation, long nowNs) {
    while (largeAppends.admitRequest(operation.getChargedBytes())) {
      int endIndex = operation.request.findSliceEnd();
      if (!appender.appendRequest(operation, endIndex, nowNs)) {
        return false;
      }
      if (endIndex == operation.request.commands.getCount()) {
        largeAppends.recordAppend(operation.lastCommitSequence, operation.getChargedBytes());
        return true;
      }
      largeAppends.recordAppend(
          operation.lastCommitSequence, LargeAppendWindow.MAX_UNCONFIRMED_BYTES);
    }
    return false;
  }

  /** Reads the outcome of each commit; a pending one has timed out. */
  private void failUnconfirmedBatches(ProduceRequest request) {
    long commitSequence = ProduceEntry.NO_COMMIT;
    boolean confirmed = true;
    for (int index = 0; index < request.commands.getCount(); index++) {
      if (request.getCommitSequence(index) != commitSequence) {
        commitSequence = request.getCommitSequence(index);
        confirmed =
            commitSequence == ProduceEntry.NO_COMMIT
                || log.getCommitStatus(commitSequence) == Log.CommitStatus.CONFIRMED;
      }
      if (!confirmed) {
        // The batch may survive. Clients would take NOT_LEADER_OR_FOLLOWER to mean that it did not.
        request.getEntry(index).setError(Errors.REQUEST_TIMED_OUT);
      }
    }
  }

  private void resolveOperation(ProduceOperation operation, long nowNs) {
    if (operation.hasSeveralCommits
        || log.getCommitStatus(operation.lastCommitSequence) != Log.CommitStatus.CONFIRMED) {
      failUnconfirmedBatches(operation.request);
    }
    metrics.recordProduceLatency(nowNs - operation.startNs);

    if (operation.isSampled()) {
      operation.endStageAt(
          ProduceStage.COMMIT_WAIT, log.getSubmissionTimeNs(operation.lastCommitSequence, nowNs));
      operation.endStageAt(ProduceStage.VOLUME, nowNs);
    }
    returnOperation(operation);
  }

  private void returnOperation(ProduceOperation operation) {
    if (operation.loop.addResolvedOperation(operation)) {
      loopsWithResults.add(operation.loop);
    }
  }

  private void finishTask() {
    appender.reportTraffic();
    memory.addUsage(-releasedBytes);
    releasedBytes = 0;
    while (!loopsWithResults.isEmpty()) {
      loopsWithResults.removeLast().returnOperations();
    }
    if (!deadlineCheckScheduled
        && !(confirmingOperations.isEmpty() && blockedProcessors.isEmpty())) {
      deadlineCheckScheduled = true;
      scheduler.scheduleMs(DEADLINE_CHECK_INTERVAL_MS, this::checkDeadlines);
    }
  }

  /** The batches of an operation that times out stay in the WAL, and may still be confirmed. */
  private void checkDeadlines() {
    deadlineCheckScheduled = false;
    long nowNs = scheduler.getTimeNs();
    for (int remainingCount = confirmingOperations.size(); remainingCount > 0; remainingCount--) {
      ProduceOperation operation = confirmingOperations.removeFirst();
      if (nowNs - operation.deadlineNs >= 0) {
        resolveOperation(operation, nowNs);
      } else {
        confirmingOperations.add(operation);
      }
    }
    retryBlockedOperations();
  }

  private boolean isPending(ProduceOperation operation) {
    return log.getCommitStatus(operation.lastCommitSequence) == Log.CommitStatus.PENDING;
  }
}
