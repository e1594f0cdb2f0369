package io.tidelog.broker.transaction;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.ShardTable;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.StateUsage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates the transactional ids of one partition during one leader epoch. Confined to the log's
 * scheduler. No answer leaves, and no marker is sent, before the state that it rests on is
 * confirmed, so a former owner can neither mislead a client nor end a transaction differently from
 * its successor.
 */
final class TransactionShard implements ShardTable.Shard {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionShard.class);
  private static final long RETRY_DELAY_MS = 20;
  private static final long MAX_EXPIRY_INTERVAL_MS = 600_000;

  /** A producer has one request in progress at each broker. */
  private static final int MAX_WAITERS_PER_ID = 1024;

  /** Bounds the partitions of open transactions, whatever the limit for the ids is. */
  private static final long PARTITION_SHARE_BYTES = 1 << 20;

  private static final long WARNING_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  /** A small transaction has up to 128 partitions with the default transaction.state.max.bytes. */
  private static final int SMALL_TRANSACTION_DIVISOR = 1024;

  /** What all shards of a broker share. */
  record Context(
      LogAccess logAccess,
      Scheduler scheduler,
      Executor loadExecutor,
      ClusterClock clock,
      TransactionTransitions rules,
      ProducerIdPool producerIds,
      TransactionMarkerSender markerSender,
      long idExpirationMs,
      long maxBrokerIdBytes,
      long maxStateBytes) {}

  /** One of the {@link TransactionTransitions}, applied to a request. */
  @FunctionalInterface
  interface Transition {
    TransactionRecord applyToRecord(@Nullable TransactionRecord current);
  }

  private final LeaderPartition partition;
  private final Context context;
  private final LogAccess logAccess;
  private final Scheduler scheduler;
  private final TransactionTable table;

  private final Map<String, Scheduler.Timer> timeoutsById = new LinkedHashMap<>();
  private final Map<String, List<CompletableFuture<Void>>> completionWaitersById =
      new LinkedHashMap<>();

  /** The connection that may end each ongoing transaction without a retry. */
  private final Map<String, String> connectionIdsById = new LinkedHashMap<>();

  private final CompletableFuture<Void> loadCompletion = new CompletableFuture<>();
  private Scheduler.@Nullable Timer expiryTimer;
  private long nextWarningTimeNs;

  TransactionShard(LeaderPartition partition, Context context) {
    this.partition = partition;
    this.context = context;
    logAccess = context.logAccess();
    scheduler = context.scheduler();
    nextWarningTimeNs = scheduler.getTimeNs();
    table = new TransactionTable(partition, logAccess, context.clock()::getTimeMs);
    Supplier<List<KeyedRecord>> storedRecords = partition.copyKeyedRecords();
    // Decoding a full shard takes up to 0.8 s, which would delay every append of the broker.
    scheduler.onCompletion(
        CompletableFuture.runAsync(
            () -> table.loadRecords(storedRecords.get()), context.loadExecutor()),
        _ -> finishLoad(),
        failure -> {
          throw new IllegalStateException(
              "Cannot load the transactions of partitionId=" + partition.getPartitionId(), failure);
        });
  }

  /** Until this is true, no other method may use the table. */
  boolean isLoaded() {
    return loadCompletion.isDone();
  }

  /** Completes on the log's scheduler once the shard is loaded, even if it has been closed. */
  CompletableFuture<Void> awaitLoad() {
    return loadCompletion;
  }

  @Override
  public LeaderPartition getPartition() {
    return partition;
  }

  TransactionTable getTable() {
    return table;
  }

  /**
   * Applies a transition once the id's previous transaction has completed, and returns the
   * resulting record when it is durable. The partition must be ACTIVE.
   */
  CompletableFuture<TransactionRecord> applyTransition(
      String transactionalId, Transition transition) {
    if (!context.clock().isSynchronized()) {
      // An update time from this broker's clock alone could expire the id.
      return CompletableFuture.failedFuture(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
    }
    TransactionRecord current = table.findRecord(transactionalId);
    if (current != null && current.state().isPrepared()) {
      return repeatAfter(awaitCompletion(transactionalId), transactionalId, transition);
    }
    if (TransactionTransitions.mayNeedProducerId(current) && context.producerIds().isEmpty()) {
      return repeatAfter(context.producerIds().requestRefill(), transactionalId, transition);
    }
    TransactionRecord next;
    try {
      next = transition.applyToRecord(current);
    } catch (ApiException refusal) {
      if (refusal instanceof InvalidTxnStateException) {
        // The response has no message, and the error is fatal for the producer.
        LOG.info("Refused to end transactionalId={} in its state: {}", transactionalId, current);
      } else if (refusal instanceof ProducerFencedException) {
        LOG.info("Refused a fenced producer of transactionalId={}: {}", transactionalId, current);
      }
      return logAccess
          .confirmAnswer(partition, refusal)
          .thenCompose(CompletableFuture::failedFuture);
    }
    return next.equals(current)
        ? logAccess.confirmAnswer(partition, next)
        : Futures.captureApiException(
            () -> {
              reserveSpace(current, next);
              return storeRecord(transactionalId, next);
            });
  }

  /** Binds the ongoing transaction to {@code connectionId}. Returns whether it had another one. */
  @CanIgnoreReturnValue
  boolean bindConnection(String transactionalId, String connectionId) {
    String previousId = connectionIdsById.put(transactionalId, connectionId);
    return previousId != null && !previousId.equals(connectionId);
  }

  @Override
  public void close() {
    scheduler.execute(
        () -> {
          timeoutsById.values().forEach(Scheduler.Timer::cancelTask);
          if (expiryTimer != null) {
            expiryTimer.cancelTask();
          }
          List.copyOf(completionWaitersById.keySet()).forEach(this::releaseWaiters);
        });
  }

  /** Loaded records are confirmed, so a prepared transaction continues at once. */
  private void finishLoad() {
    table
        .copyActiveRecords()
        .forEach((id, record) -> advanceTransaction(id, record, getRemainingMs(record)));
    expireIds();
    loadCompletion.complete(null);
  }

  private CompletableFuture<TransactionRecord> repeatAfter(
      CompletableFuture<Void> condition, String transactionalId, Transition transition) {
    return condition.thenCompose(
        _ ->
            logAccess.callWhenActive(
                partition.getPartitionId(),
                _ ->
                    isClosed()
                        ? CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception())
                        : applyTransition(transactionalId, transition)));
  }

  /**
   * Waits here instead of answering CONCURRENT_TRANSACTIONS at once, which costs a client backoff.
   */
  private CompletableFuture<Void> awaitCompletion(String transactionalId) {
    var waiter = new CompletableFuture<Void>();
    List<CompletableFuture<Void>> waiters =
        completionWaitersById.computeIfAbsent(transactionalId, _ -> new ArrayList<>());
    waiters.removeIf(CompletableFuture::isDone);
    if (waiters.size() == MAX_WAITERS_PER_ID) {
      return CompletableFuture.failedFuture(Errors.CONCURRENT_TRANSACTIONS.exception());
    }
    waiters.add(waiter);
    scheduler.execute(
        () -> {
          Scheduler.Timer timer =
              scheduler.scheduleMs(
                  LogAccess.MAX_WAIT_MS,
                  () -> waiter.completeExceptionally(Errors.CONCURRENT_TRANSACTIONS.exception()));
          scheduler.onCompletion(waiter, _ -> timer.cancelTask(), _ -> {});
        });
    return waiter;
  }

  private void releaseWaiters(String transactionalId) {
    List<CompletableFuture<Void>> waiters = completionWaitersById.remove(transactionalId);
    if (waiters != null) {
      waiters.forEach(waiter -> waiter.complete(null));
    }
  }

  /**
   * Throws a retriable error if a new id or new partitions do not fit. Partitions get up to twice
   * their share, and small transactions have a reserve above that. Ending a transaction always
   * fits.
   */
  private void reserveSpace(@Nullable TransactionRecord current, TransactionRecord next) {
    if (current == null) {
      checkIdLimit();
      return;
    }
    long maxBytes = Math.min(PARTITION_SHARE_BYTES, context.maxStateBytes());
    long addedBytes = next.getPartitionBytes() - current.getPartitionBytes();
    long maxPartitionBytes =
        next.getPartitionBytes() <= Math.max(Long.BYTES, maxBytes / SMALL_TRANSACTION_DIVISOR)
            ? 2 * maxBytes + maxBytes / 4
            : 2 * maxBytes - Math.min(maxBytes, table.getIdBytes());
    if (addedBytes > 0 && table.getPartitionBytes() + addedBytes > maxPartitionBytes) {
      logAccess.getLog().recordStateRefusal();
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "The partitions of open transactions fill limitBytes=" + maxPartitionBytes);
    }
  }

  /** No id is evicted: a stopped job needs its id to repeat its last commit. */
  private void checkIdLimit() {
    StateUsage usage = logAccess.getLog().getStateUsage();
    long walLimitBytes = usage.computeTransactionalIdLimitBytes();
    long heapLimitBytes =
        context.maxBrokerIdBytes() / Math.max(1, usage.transactionPartitionCount());
    if (table.getIdBytes()
        < Math.min(context.maxStateBytes(), Math.min(walLimitBytes, heapLimitBytes))) {
      return;
    }
    logAccess.getLog().recordStateRefusal();
    String message =
        "New transactional ids are refused until others expire: partitionId=%d has idCount=%d with sizeBytes=%d. Raise the lowest limit (transaction.state.max.bytes allows %d, wal.capacity.bytes %d, memory.bytes %d), add brokers, or lower transactional.id.expiration.ms"
            .formatted(
                partition.getPartitionId(),
                table.getRecords().size(),
                table.getIdBytes(),
                context.maxStateBytes(),
                walLimitBytes,
                heapLimitBytes);
    // The response has no message.
    if (scheduler.getTimeNs() - nextWarningTimeNs >= 0) {
      nextWarningTimeNs = scheduler.getTimeNs() + WARNING_INTERVAL_NS;
      LOG.warn("{}", message);
    }
    throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(message);
  }

  @CanIgnoreReturnValue
  private CompletableFuture<TransactionRecord> storeRecord(
      String transactionalId, TransactionRecord record) {
    CompletableFuture<TransactionRecord> durability =
        logAccess.confirmCommit(table.storeRecord(transactionalId, record), record);
    if (record.state() != TransactionRecord.State.ONGOING) {
      connectionIdsById.remove(transactionalId);
    }
    if (!record.state().isIdle()) {
      // A failed commit closes the partition, and its next owner continues from the confirmed
      // state.
      scheduler.onCompletion(
          durability,
          _ -> advanceTransaction(transactionalId, record, record.timeoutMs()),
          _ -> {});
    }
    return durability;
  }

  /**
   * The start is an upper bound of the time, so the lower bound never ends the timeout early. While
   * that bound lags, a load restarts the timeout.
   */
  private long getRemainingMs(TransactionRecord loaded) {
    return Math.clamp(
        loaded.startTimeMs() + loaded.timeoutMs() - context.clock().getAgreedTimeMs(),
        0,
        loaded.timeoutMs());
  }

  /** Starts the timeout of an ongoing transaction, or the markers of a prepared one. */
  private void advanceTransaction(
      String transactionalId, TransactionRecord confirmed, long remainingMs) {
    // The records of one commit are confirmed in any order, and only the latest may start anything.
    if (isClosed()
        || confirmed.state().isIdle()
        || !confirmed.equals(table.findRecord(transactionalId))) {
      return;
    }
    if (confirmed.state() == TransactionRecord.State.ONGOING) {
      timeoutsById.computeIfAbsent(
          transactionalId,
          _ -> scheduler.scheduleMs(remainingMs, () -> abortTransaction(transactionalId)));
      return;
    }
    Scheduler.Timer timeout = timeoutsById.remove(transactionalId);
    if (timeout != null) {
      timeout.cancelTask();
    }
    context
        .markerSender()
        .sendMarker(
            requireNonNull(confirmed.marker()),
            confirmed.partitionIds(),
            this::isClosed,
            () -> completeTransaction(transactionalId, confirmed));
  }

  private void completeTransaction(String transactionalId, TransactionRecord prepared) {
    if (isClosed()) {
      return;
    }
    try {
      // Nothing waits for this record: a later one confirms it, and without it markers are
      // repeated.
      storeRecord(transactionalId, prepared.completeTransaction(context.clock().getTimeMs()));
    } catch (ApiException e) {
      scheduler.scheduleMs(RETRY_DELAY_MS, () -> completeTransaction(transactionalId, prepared));
      return;
    }
    releaseWaiters(transactionalId);
  }

  private void abortTransaction(String transactionalId) {
    TransactionRecord current = table.findRecord(transactionalId);
    if (isClosed() || current == null || current.state() != TransactionRecord.State.ONGOING) {
      return;
    }
    // Preparing the transaction cancels this retry.
    timeoutsById.put(
        transactionalId,
        scheduler.scheduleMs(LogAccess.MAX_WAIT_MS, () -> abortTransaction(transactionalId)));
    if (TransactionTransitions.mayNeedProducerId(current) && context.producerIds().isEmpty()) {
      context.producerIds().requestRefill();
      return;
    }
    try {
      storeRecord(transactionalId, context.rules().abortAfterTimeout(current));
      LOG.info(
          "Aborting transactionalId={} after timeoutMs={}", transactionalId, current.timeoutMs());
    } catch (ApiException e) {
      // The partition is paused or the WAL is full, so the retry applies.
    }
  }

  private void expireIds() {
    if (isClosed()) {
      return;
    }
    connectionIdsById.keySet().removeIf(id -> table.findRecord(id) == null);
    boolean unfinished;
    try {
      unfinished =
          table.expireRecords(context.clock().getAgreedTimeMs() - context.idExpirationMs());
    } catch (ApiException e) {
      unfinished = true;
    }
    expiryTimer =
        scheduler.scheduleMs(
            unfinished
                ? RETRY_DELAY_MS
                : Math.min(MAX_EXPIRY_INTERVAL_MS, context.idExpirationMs()),
            this::expireIds);
  }

  private boolean isClosed() {
    return partition.getStatus() == LeaderPartition.Status.CLOSED;
  }
}
