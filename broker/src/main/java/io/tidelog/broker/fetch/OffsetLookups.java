package io.tidelog.broker.fetch;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.ServedPartition;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the per-partition lookups of ListOffsets and OffsetForLeaderEpoch. Their answers move a
 * consumer's position, so none is given before this broker has proved that it owned the partition.
 */
final class OffsetLookups {
  /** A lookup in one partition. {@code lookUp} runs under the log's lock. */
  record Query(
      String topicName,
      int partitionIndex,
      int expectedLeaderEpoch,
      Function<LeaderPartition, CompletableFuture<TimestampedOffset>> lookUp) {}

  /** The answer to a query. */
  record Answer(Errors error, TimestampedOffset value) {
    static Answer ofError(Errors error) {
      return new Answer(error, NOT_FOUND);
    }
  }

  static final TimestampedOffset NOT_FOUND = new TimestampedOffset(-1, -1, -1);

  private static final long LOOKUP_TIMEOUT_MS = 20_000;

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
    synchronized (log.getLock()) {
      long remainingPauseNs =
          queries.stream()
              .map(this::findPartition)
              .filter(Objects::nonNull)
              .mapToLong(directory::getRemainingPauseNs)
              .max()
              .orElse(0);
      if (remainingPauseNs > 0) {
        var change = new CompletableFuture<Boolean>();
        Runnable waiter = () -> change.complete(true);
        directory.addChangeWaiter(waiter);
        return change
            .completeOnTimeout(false, remainingPauseNs, TimeUnit.NANOSECONDS)
            .thenComposeAsync(
                _ -> {
                  synchronized (log.getLock()) {
                    directory.removeChangeWaiter(waiter);
                  }
                  return answerQueries(queries);
                },
                executor);
      }
      List<CompletableFuture<Answer>> answers = queries.stream().map(this::startLookup).toList();
      CompletableFuture<Boolean> ownership =
          log.awaitTicket(log.requestTicket())
              .copy()
              .completeOnTimeout(false, LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
          .thenCombineAsync(
              ownership,
              (_, owned) ->
                  answers.stream()
                      .map(CompletableFuture::join)
                      .map(
                          answer ->
                              owned || answer.error() != Errors.NONE
                                  ? answer
                                  : Answer.ofError(Errors.NOT_LEADER_OR_FOLLOWER))
                      .toList(),
              executor);
    }
  }

  private CompletableFuture<Answer> startLookup(Query query) {
    ServedPartition partition = findPartition(query);
    Errors error;
    if (partition == null || partition.getLeader().getStatus() != LeaderPartition.Status.ACTIVE) {
      error =
          findPartitionId(query) == TopicLookup.NO_PARTITION
              ? Errors.UNKNOWN_TOPIC_OR_PARTITION
              : Errors.NOT_LEADER_OR_FOLLOWER;
    } else {
      error = partition.checkLeaderEpoch(query.expectedLeaderEpoch());
      if (error == Errors.NONE) {
        // Every client version retries NOT_LEADER_OR_FOLLOWER, which is not true of storage errors.
        Answer retry = Answer.ofError(Errors.NOT_LEADER_OR_FOLLOWER);
        return query
            .lookUp()
            .apply(partition.getLeader())
            .handle((value, failure) -> failure == null ? new Answer(Errors.NONE, value) : retry)
            .completeOnTimeout(retry, LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      }
    }
    return CompletableFuture.completedFuture(Answer.ofError(error));
  }

  private @Nullable ServedPartition findPartition(Query query) {
    long partitionId = findPartitionId(query);
    return partitionId == TopicLookup.NO_PARTITION ? null : directory.findPartition(partitionId);
  }

  private long findPartitionId(Query query) {
    return TopicLookup.findPartitionId(log.getView(), query.topicName(), query.partitionIndex());
  }
}
