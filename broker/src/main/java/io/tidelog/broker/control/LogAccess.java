package io.tidelog.broker.control;

import io.netty.buffer.Unpooled;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.ClusterView;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.collections.MutableLong;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * The log as the control plane uses it: bounded waits, appends and ownership checks. Thread-safe,
 * except where a method requires the log's thread. Futures complete on that thread, so their
 * continuations must be short.
 */
public final class LogAccess implements Log.Listener {
  /** How long a request waits for a handoff or for metadata before it gets a retriable error. */
  public static final long MAX_WAIT_MS = 1000;

  /** How long queued operations may run before the log's other tasks get a turn. */
  private static final long TIME_SLICE_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private final Log log;
  private final Scheduler scheduler;
  private final ViewVersionHistory viewVersions = new ViewVersionHistory();

  // The memory limits of the requests in progress bound the size.
  private final Queue<Runnable> operations = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean operationsScheduled = new AtomicBoolean();
  // Confined to the scheduler. A connection has one request in progress, which bounds the size.
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  // Confined to the scheduler.
  private long capacityEventCount;

  private final class Waiter {
    final BooleanSupplier condition;
    final CompletableFuture<Void> future;
    final Scheduler.Timer timer;

    Waiter(BooleanSupplier condition, CompletableFuture<Void> future, long timeoutMs) {
      this.condition = condition;
      this.future = future;
      this.timer = scheduler.scheduleMs(timeoutMs, this::completeFuture);
    }

    void completeFuture() {
      waiters.remove(this);
      future.complete(null);
    }

    void completeIfSatisfied() {
      if (condition.getAsBoolean()) {
        timer.cancelTask();
        completeFuture();
      }
    }
  }

  /** {@code scheduler} runs tasks on the log's thread. */
  public LogAccess(Log log, Scheduler scheduler) {
    this.log = log;
    this.scheduler = scheduler;
  }

  public Log getLog() {
    return log;
  }

  public ClusterView getView() {
    return log.getView();
  }

  /** See {@link ViewVersionHistory#getVersionAt}. */
  long getViewVersionAt(long timeNs) {
    return viewVersions.getVersionAt(timeNs);
  }

  /** Calls {@code operation} on the log's thread. An exception fails the returned future. */
  public <T> CompletableFuture<T> callOnLogThread(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation)
        .thenComposeAsync(
            Supplier::get,
            task -> {
              operations.add(task);
              scheduleOperations();
            });
  }

  /**
   * Completes once {@code condition} holds or the timeout expires; the caller checks which. The
   * condition runs on the log's thread after each change of the view, of a partition's status or of
   * the WAL's free space.
   */
  public CompletableFuture<Void> waitUntil(BooleanSupplier condition, long timeoutMs) {
    return callOnLogThread(() -> addWaiter(condition, timeoutMs));
  }

  /** Returns the bytes of a partition that this broker has not uploaded. */
  public CompletableFuture<Long> getUnuploadedBytes(long partitionId) {
    return callOnLogThread(
        () -> {
          LeaderPartition partition = log.findPartition(partitionId);
          return CompletableFuture.completedFuture(
              partition == null ? 0 : partition.getUnuploadedBytes());
        });
  }

  /**
   * Waits for an undecided handoff, then calls {@code operation} on the log's thread with the
   * ACTIVE partition. Fails with NOT_LEADER_OR_FOLLOWER if there is none.
   */
  public <T> CompletableFuture<T> callWhenActive(
      long partitionId, Function<LeaderPartition, CompletableFuture<T>> operation) {
    return callOnLogThread(
        () -> awaitActivePartition(() -> log.findPartition(partitionId), operation));
  }

  /** As {@link #callWhenActive}, with {@link Log#findMarkerTarget}. */
  public <T> CompletableFuture<T> callForMarker(
      long partitionId, Function<LeaderPartition, CompletableFuture<T>> operation) {
    return callOnLogThread(
        () -> awaitActivePartition(() -> log.findMarkerTarget(partitionId), operation));
  }

  /**
   * As {@link #callWhenActive} for the partition of {@code key}, whose topic may have just been
   * created.
   */
  public <T> CompletableFuture<T> callAsCoordinator(
      CoordinatorTopic topic,
      String key,
      Function<LeaderPartition, CompletableFuture<T>> operation) {
    int index = CoordinatorTopic.getPartitionIndex(key);
    LongSupplier partitionId =
        () -> TopicLookup.findPartitionId(getView(), topic.getTopicName(), index);
    BooleanSupplier exists = () -> partitionId.getAsLong() != TopicLookup.NO_PARTITION;
    return callOnLogThread(
        () ->
            addWaiter(exists, MAX_WAIT_MS)
                .thenCompose(
                    _ ->
                        exists.getAsBoolean()
                            ? awaitActivePartition(
                                () -> log.findPartition(partitionId.getAsLong()), operation)
                            : failAsNotLeader()));
  }

  /**
   * Completes with {@code answer}, which the caller has already read, once it is certain that the
   * partition had no other owner and that its earlier appends are durable. Otherwise fails with
   * NOT_LEADER_OR_FOLLOWER.
   */
  public <T> CompletableFuture<T> confirmAnswer(LeaderPartition partition, T answer) {
    return callOnLogThread(
        () -> isActive(partition) ? confirmCommit(requestCommit(), answer) : failAsNotLeader());
  }

  /**
   * As {@link #confirmAnswer} for an answer that covers several shards. Fails with
   * COORDINATOR_LOAD_IN_PROGRESS, after which clients repeat the listing.
   */
  public <T> CompletableFuture<T> confirmListing(
      List<? extends ShardTable.Shard> shards, T answer) {
    return Futures.mapConcurrently(shards, shard -> confirmAnswer(shard.getPartition(), answer))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
              }
              return answer;
            });
  }

  /** As {@link #confirmListing} for a client, which cannot tell that no broker listed a shard. */
  public <S extends ShardTable.Shard, T> CompletableFuture<T> confirmCompleteListing(
      ShardTable<S> table, List<S> shards, T answer) {
    return confirmListing(shards, answer)
        .thenCompose(
            _ ->
                callOnLogThread(
                    () -> {
                      table.requireCompleteListing(shards);
                      return CompletableFuture.completedFuture(answer);
                    }));
  }

  /**
   * Completes with {@code answer} once {@code commitSequence} is confirmed. Requires the log's
   * thread.
   */
  public <T> CompletableFuture<T> confirmCommit(long commitSequence, T answer) {
    return log.awaitCommit(commitSequence)
        .thenCompose(
            confirmed -> confirmed ? CompletableFuture.completedFuture(answer) : failAsNotLeader());
  }

  /**
   * Appends one batch. Requires the log's thread. Throws {@link NotLeaderOrFollowerException},
   * having stored nothing, if the partition is not ACTIVE or the WAL is full.
   */
  public AppendResult appendBatch(LeaderPartition partition, MemoryRecords batch) {
    AppendResult result = tryAppendBatch(partition, batch);
    if (result == null) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    return result;
  }

  /** As {@link #appendBatch}, but returns null if the WAL is full. */
  public @Nullable AppendResult tryAppendBatch(LeaderPartition partition, MemoryRecords batch) {
    if (batch.sizeInBytes() > log.getMaxBatchSizeBytes()) {
      throw new RecordTooLargeException(
          "A batch of "
              + batch.sizeInBytes()
              + " bytes exceeds the WAL's limit of "
              + log.getMaxBatchSizeBytes());
    }
    if (!isActive(partition)) {
      throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
    }
    var result = new AppendResult();
    scheduler.runOrHalt(
        () ->
            partition.appendBatch(
                Unpooled.wrappedBuffer(batch.buffer()), 0, batch.sizeInBytes(), result));
    return result.getStatus() == AppendResult.Status.WAL_FULL ? null : result;
  }

  /** Completes when an append that found the WAL full may succeed. Requires the log's thread. */
  public CompletableFuture<Void> awaitCapacity(long timeoutMs) {
    long knownCount = capacityEventCount;
    return waitUntil(() -> capacityEventCount != knownCount, timeoutMs);
  }

  @Override
  public void onCapacityAvailable() {
    capacityEventCount++;
    scheduleEvaluation();
  }

  @Override
  public void onPartitionsChanged(List<? extends LeaderPartition> partitions) {
    scheduleEvaluation();
  }

  @Override
  public void onViewChanged(ClusterView view) {
    viewVersions.recordVersion(scheduler.getTimeNs(), view.version());
    scheduleEvaluation();
  }

  private void scheduleOperations() {
    if (operationsScheduled.compareAndSet(false, true)) {
      scheduler.execute(this::runOperations);
    }
  }

  private void runOperations() {
    long deadlineNs = scheduler.getTimeNs() + TIME_SLICE_NS;
    for (Runnable operation = operations.poll(); operation != null; operation = operations.poll()) {
      operation.run();
      if (scheduler.getTimeNs() - deadlineNs > 0) {
        // A timer, unlike a task, lets an event loop poll its sockets first.
        scheduler.scheduleNs(1, this::runOperations);
        return;
      }
    }
    operationsScheduled.set(false);
    if (!operations.isEmpty()) {
      scheduleOperations();
    }
  }

  private CompletableFuture<Void> addWaiter(BooleanSupplier condition, long timeoutMs) {
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    var future = new CompletableFuture<Void>();
    waiters.add(new Waiter(condition, future, timeoutMs));
    return future;
  }

  private <T> CompletableFuture<T> awaitActivePartition(
      Supplier<@Nullable LeaderPartition> lookup,
      Function<LeaderPartition, CompletableFuture<T>> operation) {
    return addWaiter(() -> !isPaused(lookup.get()), MAX_WAIT_MS)
        .thenCompose(
            _ -> {
              LeaderPartition partition = lookup.get();
              return partition != null && isActive(partition)
                  ? operation.apply(partition)
                  : failAsNotLeader();
            });
  }

  private void scheduleEvaluation() {
    if (!waiters.isEmpty()) {
      scheduler.execute(() -> List.copyOf(waiters).forEach(Waiter::completeIfSatisfied));
    }
  }

  private static boolean isPaused(@Nullable LeaderPartition partition) {
    return partition != null && !isActive(partition);
  }

  private static boolean isActive(LeaderPartition partition) {
    return partition.getMarkerStatus() == LeaderPartition.Status.ACTIVE;
  }

  private static <T> CompletableFuture<T> failAsNotLeader() {
    return CompletableFuture.failedFuture(Errors.NOT_LEADER_OR_FOLLOWER.exception());
  }

  private long requestCommit() {
    var commitSequence = new MutableLong();
    scheduler.runOrHalt(() -> commitSequence.set(log.requestCommit()));
    return commitSequence.get();
  }
}
