package io.tidelog.broker.transaction;

import io.tidelog.broker.control.ControlSettings;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.ShardTable;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.transaction.TransactionRpc.ProducerQuery;
import io.tidelog.broker.transaction.TransactionRpc.ProducerQueryResponse;
import io.tidelog.broker.transaction.TransactionRpc.VerifyRequest;
import io.tidelog.broker.transaction.TransactionRpc.VerifyResponse;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionLosses;
import io.tidelog.metadata.model.ProducerIdRanges;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Routes the operations on transactional ids to their shards. Thread-safe. Futures fail with a
 * Kafka exception; {@link CoordinatorTopic#toCoordinatorError} gives the error for clients.
 */
final class TransactionCoordinator {
  private static final int ALLOCATION_TIMEOUT_MS = 5000;

  private static final long MIN_BROKER_ID_BYTES = 50 << 20;

  private final LogAccess logAccess;
  private final ProducerIdPool producerIds;
  private final TransactionTransitions rules;
  private final ShardTable<TransactionShard> shards;
  private final int maxTimeoutMs;

  TransactionCoordinator(
      Settings settings,
      LogAccess logAccess,
      Scheduler scheduler,
      Executor loadExecutor,
      ClusterClock clock,
      ControllerAccess controller,
      TransactionMarkerSender markerSender) {
    this.logAccess = logAccess;
    maxTimeoutMs = settings.getValue(ControlSettings.MAX_TRANSACTION_TIMEOUT_MS);
    producerIds =
        new ProducerIdPool(
            count ->
                controller
                    .submitCommand(
                        new BrokerCommand.AllocateProducerIds(
                            count, hasOwnIdRange(logAccess.getView())),
                        ALLOCATION_TIMEOUT_MS)
                    .thenApply(CommandResult::value),
            scheduler);
    var losses = new PartitionLosses();
    rules =
        new TransactionTransitions(
            producerIds::takeId,
            clock::getTimeMs,
            partitionId -> losses.getLossCount(logAccess.getView().entries(), partitionId));
    var context =
        new TransactionShard.Context(
            logAccess,
            scheduler,
            loadExecutor,
            clock,
            rules,
            producerIds,
            markerSender,
            settings.getValue(ControlSettings.TRANSACTIONAL_ID_EXPIRATION_MS),
            Math.max(MIN_BROKER_ID_BYTES, HeapShare.TRANSACTIONAL_IDS.getBytes()),
            settings.getValue(ControlSettings.TRANSACTION_STATE_MAX_BYTES));
    shards =
        new ShardTable<>(
            logAccess.getLog(),
            CoordinatorTopic.TRANSACTIONS,
            partition -> new TransactionShard(partition, context));
    logAccess.getLog().addListener(shards);
    logAccess
        .getLog()
        .addListener(
            new Log.Listener() {
              @Override
              public void onViewChanged(ClusterView view) {
                if (producerIds.isEmpty() || (producerIds.hasSharedIds() && hasOwnIdRange(view))) {
                  producerIds.requestRefill();
                }
              }
            });
  }

  private static boolean hasOwnIdRange(ClusterView view) {
    return ActiveFeatureLevel.getLevel(view.entries()) >= FeatureLevel.LINKS;
  }

  /** Returns the identity of a new idempotent producer that has no transactional id. */
  CompletableFuture<ProducerIdentity> allocateProducer() {
    return logAccess.callOnLogThread(
        () -> producerIds.refreshBlock().thenCompose(_ -> takeProducerId()));
  }

  /**
   * Changes nothing once {@code isCancelled} holds. The client repeats a request whose connection
   * has closed, and the original could otherwise fence the identity that the retry received.
   */
  CompletableFuture<ProducerIdentity> initializeProducer(
      String transactionalId,
      ProducerIdentity expected,
      int timeoutMs,
      BooleanSupplier isCancelled) {
    if (timeoutMs <= 0 || (timeoutMs > maxTimeoutMs && expected.equals(ProducerIdentity.NONE))) {
      return CompletableFuture.failedFuture(Errors.INVALID_TRANSACTION_TIMEOUT.exception());
    }
    return logAccess
        .callOnLogThread(producerIds::refreshBlock)
        .thenCompose(
            _ ->
                applyTransition(
                    transactionalId,
                    current -> {
                      if (isCancelled.getAsBoolean()) {
                        throw Errors.CONCURRENT_TRANSACTIONS.exception();
                      }
                      TransactionTransitions.checkTimeout(current, timeoutMs, maxTimeoutMs);
                      return current != null
                              && expected.equals(ProducerIdentity.NONE)
                              && shouldReplaceProducerId(current.producer().id())
                          ? rules.replaceProducerId(current, timeoutMs)
                          : rules.initializeProducer(current, expected, timeoutMs);
                    }))
        .thenCompose(
            record ->
                record.state().isPrepared()
                    ? initializeProducer(transactionalId, expected, timeoutMs, isCancelled)
                    : CompletableFuture.completedFuture(record.producer()));
  }

  /** Returns whether a linked topic refuses {@code producerId}, and the pool has a usable one. */
  private boolean shouldReplaceProducerId(long producerId) {
    return ProducerIdRanges.isShared(producerId)
        && !producerIds.isEmpty()
        && !producerIds.hasSharedIds()
        && logAccess.getView().topicsByName().values().stream()
            .anyMatch(topic -> topic.link() != null && producerId < topic.link().minProducerId());
  }

  /**
   * The partitions must exist in this broker's view.
   *
   * @param connectionId the producer's connection, or null to bind the transaction to none
   */
  CompletableFuture<TransactionRecord> addPartitions(
      String transactionalId,
      ProducerIdentity producer,
      List<Long> partitionIds,
      @Nullable String connectionId) {
    return callShard(
        transactionalId,
        shard ->
            shard.applyTransition(
                transactionalId,
                current -> {
                  TransactionRecord next = rules.addPartitions(current, producer, partitionIds);
                  if (connectionId != null
                      && shard.bindConnection(transactionalId, connectionId)
                      && current != null
                      && current.state() == TransactionRecord.State.ONGOING) {
                    // Either connection may be the abandoned one, so neither stays bound.
                    shard.bindConnection(transactionalId, "");
                  }
                  return next;
                }));
  }

  /**
   * Returns the identity for the next transaction, once the outcome is durable.
   *
   * <p>Without {@code newEpoch}, a request from another {@code connectionId} than the transaction's
   * may be a delayed one of an earlier transaction. It gets a retriable error once, since a
   * producer sends no retry on a connection that it has closed.
   */
  CompletableFuture<ProducerIdentity> endTransaction(
      String transactionalId,
      ProducerIdentity producer,
      boolean commit,
      boolean newEpoch,
      @Nullable String connectionId) {
    return callShard(
            transactionalId,
            shard ->
                shard.applyTransition(
                    transactionalId,
                    current -> {
                      if (newEpoch) {
                        return rules.endWithNewEpoch(current, producer, commit);
                      }
                      if (connectionId != null
                          && current != null
                          && current.state() == TransactionRecord.State.ONGOING
                          && current.producer().equals(producer)
                          && shard.bindConnection(transactionalId, connectionId)) {
                        throw Errors.CONCURRENT_TRANSACTIONS.exception();
                      }
                      return rules.endWithSameEpoch(current, producer, commit);
                    }))
        .thenApply(TransactionRecord::producer);
  }

  /** Answers the owner of partitions before a producer appends to them. Never fails. */
  CompletableFuture<VerifyResponse> verifyPartitions(VerifyRequest request) {
    BooleanSupplier allKnown =
        () ->
            request.partitionIds().stream()
                .allMatch(id -> logAccess.getView().findPartition(id) != null);
    return logAccess
        .waitUntil(allKnown, LogAccess.MAX_WAIT_MS)
        .thenCompose(
            _ -> {
              if (!allKnown.getAsBoolean()) {
                throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
              }
              return request.add()
                  ? addPartitions(
                      request.transactionalId(), request.producer(), request.partitionIds(), null)
                  : applyTransition(
                      request.transactionalId(),
                      current ->
                          TransactionTransitions.verifyProducer(current, request.producer()));
            })
        .thenApply(
            record ->
                new VerifyResponse(
                    Errors.NONE.code(),
                    request.partitionIds().stream()
                        .filter(id -> !record.containsPartition(id))
                        .toList()))
        .exceptionally(
            failure -> {
              Errors error =
                  request.abortAfterTimeout()
                          && Errors.maybeUnwrapException(failure)
                              instanceof TransactionTimedOutException
                      ? Errors.INVALID_PRODUCER_ID_MAPPING
                      : CoordinatorTopic.toCoordinatorError(failure);
              return new VerifyResponse(error.code(), List.of());
            });
  }

  CompletableFuture<TransactionRecord> describeTransaction(String transactionalId) {
    return callShard(
            transactionalId,
            shard ->
                logAccess.confirmAnswer(
                    shard.getPartition(),
                    Optional.ofNullable(shard.getTable().findRecord(transactionalId))))
        .thenApply(record -> record.orElseThrow(Errors.TRANSACTIONAL_ID_NOT_FOUND::exception));
  }

  /** Returns the transactional ids that this broker coordinates, with their records. */
  CompletableFuture<List<Map.Entry<String, TransactionRecord>>> listTransactions() {
    return logAccess.callOnLogThread(
        () -> {
          List<TransactionShard> owned = listLoadedShards();
          return logAccess.confirmCompleteListing(
              shards,
              owned,
              owned.stream()
                  .flatMap(shard -> shard.getTable().getRecords().entrySet().stream())
                  .map(Map.Entry::copyOf)
                  .toList());
        });
  }

  CompletableFuture<ProducerQueryResponse> findActiveProducers(ProducerQuery query) {
    return logAccess.callOnLogThread(
        () -> {
          List<TransactionShard> owned = listLoadedShards();
          Set<Long> activeIds = new HashSet<>();
          owned.forEach(shard -> activeIds.addAll(shard.getTable().getActiveProducerIds()));
          return logAccess.confirmListing(
              owned,
              new ProducerQueryResponse(
                  owned.stream().map(shard -> shard.getPartition().getPartitionId()).toList(),
                  query.producerIds().stream().filter(activeIds::contains).toList()));
        });
  }

  private CompletableFuture<ProducerIdentity> takeProducerId() {
    return producerIds.isEmpty()
        ? producerIds.requestRefill().thenCompose(_ -> takeProducerId())
        : CompletableFuture.completedFuture(new ProducerIdentity(producerIds.takeId(), (short) 0));
  }

  private CompletableFuture<TransactionRecord> applyTransition(
      String transactionalId, TransactionShard.Transition transition) {
    return callShard(transactionalId, shard -> shard.applyTransition(transactionalId, transition));
  }

  private <T> CompletableFuture<T> callShard(
      String transactionalId, Function<TransactionShard, CompletableFuture<T>> operation) {
    return transactionalId.isEmpty()
        ? CompletableFuture.failedFuture(Errors.INVALID_REQUEST.exception())
        : logAccess.callAsCoordinator(
            CoordinatorTopic.TRANSACTIONS,
            transactionalId,
            partition -> {
              TransactionShard shard = shards.getShard(partition);
              return shard.isLoaded()
                  ? operation.apply(shard)
                  : shard.awaitLoad().thenCompose(_ -> callShard(transactionalId, operation));
            });
  }

  /** A listing that lacks a shard counts as incomplete, as it does while the shard is moving. */
  private List<TransactionShard> listLoadedShards() {
    return shards.getShards().stream().filter(TransactionShard::isLoaded).toList();
  }
}
