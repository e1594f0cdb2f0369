package io.tidelog.broker.fetch;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.common.Completions;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the per-partition lookups of ListOffsets and OffsetForLeaderEpoch. Their answers move a
 * consumer's position, so none is given before this broker has proved that it owned the partition.
 * Thread-safe.
 */
final class OffsetLookups {
  /**
   * A lookup in one partition. Completing the future of {@code lookUp} ends its reads.
   *
   * @param allowsOlderEpoch whether {@code expectedLeaderEpoch} may be below the current epoch
   * @param findsFirstMatch whether later records cannot change an answer other than NOT_FOUND
   */
  record Query(
      String topicName,
      int partitionIndex,
      int expectedLeaderEpoch,
      boolean allowsOlderEpoch,
      boolean findsFirstMatch,
      Function<ReadablePartition, CompletableFuture<TimestampedOffset>> lookUp) {}

  /** The answer to a query. */
  record Answer(Errors error, TimestampedOffset value) {
    static Answer ofError(Errors error) {
      return new Answer(error, NOT_FOUND);
    }
  }

  static final TimestampedOffset NOT_FOUND = new TimestampedOffset(-1, -1, -1);

  /** Every client version retries NOT_LEADER_OR_FOLLOWER, which is not true of storage errors. */
  private static final Answer RETRY = Answer.ofError(Errors.NOT_LEADER_OR_FOLLOWER);

  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);
  private static final long PAUSE_POLL_INTERVAL_MS = 5;

  /** The lookups that one request may have in progress, so that requests share the readers. */
  private static final int MAX_CONCURRENT_COUNT = 2048;

  // A search of a tail is a task of the log's thread, so they start in groups that delay no
  // producer.
  private static final int START_GROUP_SIZE = 32;
  private static final long START_INTERVAL_MS = 3;

  private final PartitionDirectory directory;
  private final Log log;
  private final Executor executor;

  OffsetLookups(PartitionDirectory directory, Executor executor) {
    this.directory = directory;
    this.executor = executor;
    log = directory.getLog();
  }

  /**
   * Returns the answers in the order of {@code queries}. Waits for paused partitions for a bounded
   * time.
   */
  CompletableFuture<List<Answer>> answerQueries(List<Query> queries) {
    long deadlineNs = log.getScheduler().getTimeNs() + TIMEOUT_NS;
    List<Lookup> lookups = queries.stream().map(query -> new Lookup(query, deadlineNs)).toList();
    var unstarted = new ConcurrentLinkedQueue<>(lookups);
    // A first match needs only a proof from after the request's arrival, which can overlap its
    // search.
    CompletableFuture<Boolean> earlyConfirmation =
        queries.stream().allMatch(Query::findsFirstMatch)
            ? log.confirmOwnership()
            : CompletableFuture.completedFuture(false);
    return startRunners(unstarted, Math.min(queries.size(), MAX_CONCURRENT_COUNT))
        .thenCompose(
            _ ->
                (lookups.stream().allMatch(Lookup::isFinal)
                        ? earlyConfirmation
                        : log.confirmOwnership())
                    .completeOnTimeout(false, TIMEOUT_NS / 4, TimeUnit.NANOSECONDS))
        .thenApplyAsync(
            confirmed -> lookups.stream().map(lookup -> lookup.getAnswer(confirmed)).toList(),
            executor);
  }

  private CompletableFuture<Void> startRunners(Queue<Lookup> unstarted, int runnerCount) {
    List<CompletableFuture<Void>> runners = new ArrayList<>();
    while (runners.size() < Math.min(runnerCount, START_GROUP_SIZE)) {
      runners.add(runLookups(unstarted));
    }
    if (runnerCount > START_GROUP_SIZE && !unstarted.isEmpty()) {
      runners.add(
          CompletableFuture.completedFuture(runnerCount - START_GROUP_SIZE)
              .thenComposeAsync(
                  count -> startRunners(unstarted, count),
                  CompletableFuture.delayedExecutor(
                      START_INTERVAL_MS, TimeUnit.MILLISECONDS, executor)));
    }
    return Completions.awaitAll(runners);
  }

  /** Runs one lookup after another until none is left. */
  private CompletableFuture<Void> runLookups(Queue<Lookup> unstarted) {
    for (Lookup lookup = unstarted.poll(); lookup != null; lookup = unstarted.poll()) {
      CompletableFuture<Void> completion = lookup.startLookup();
      if (!completion.isDone()) {
        return completion.thenComposeAsync(_ -> runLookups(unstarted), executor);
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** The progress of one query. One thread uses it at a time. */
  private final class Lookup {
    private final Query query;
    private final long deadlineNs;
    private @Nullable ReadablePartition partition;
    private Answer answer = RETRY;

    Lookup(Query query, long deadlineNs) {
      this.query = query;
      this.deadlineNs = deadlineNs;
    }

    CompletableFuture<Void> startLookup() {
      long partitionId =
          TopicLookup.findPartitionId(log.getView(), query.topicName(), query.partitionIndex());
      ReadablePartition found = log.findReadablePartition(partitionId);
      long nowNs = log.getScheduler().getTimeNs();
      if (partitionId == TopicLookup.NO_PARTITION) {
        answer = Answer.ofError(Errors.UNKNOWN_TOPIC_OR_PARTITION);
      } else if (found != null && nowNs - deadlineNs < 0) {
        ReadablePartition.Status status = found.getStatus();
        if (status == ReadablePartition.Status.ACTIVE) {
          return queryPartition(found, deadlineNs - nowNs);
        }
        if (status == ReadablePartition.Status.PAUSED
            && nowNs - directory.getPauseDeadlineNs(found) < 0) {
          return CompletableFuture.completedFuture(this)
              .thenComposeAsync(
                  Lookup::startLookup,
                  CompletableFuture.delayedExecutor(
                      PAUSE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, executor));
        }
      }
      return CompletableFuture.completedFuture(null);
    }

    boolean isFinal() {
      return query.findsFirstMatch() && !answer.value().equals(NOT_FOUND);
    }

    Answer getAnswer(boolean confirmed) {
      return partition == null
              || (confirmed && partition.getStatus() == ReadablePartition.Status.ACTIVE)
          ? answer
          : RETRY;
    }

    private CompletableFuture<Void> queryPartition(ReadablePartition found, long timeoutNs) {
      Errors error = PartitionDirectory.checkLeaderEpoch(found, query.expectedLeaderEpoch());
      if (error != Errors.NONE
          && !(error == Errors.FENCED_LEADER_EPOCH && query.allowsOlderEpoch())) {
        answer = Answer.ofError(error);
        return CompletableFuture.completedFuture(null);
      }
      partition = found;
      return query
          .lookUp()
          .apply(found)
          .orTimeout(timeoutNs, TimeUnit.NANOSECONDS)
          .handle((value, failure) -> failure == null ? new Answer(Errors.NONE, value) : RETRY)
          .thenAccept(result -> answer = result);
    }
  }
}
