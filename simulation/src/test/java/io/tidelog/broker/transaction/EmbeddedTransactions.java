package io.tidelog.broker.transaction;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.group.OffsetCommitVerifier;
import io.tidelog.broker.network.TransactionVerifier;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.rpc.RpcMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;

/** Gives the simulation a broker's {@link TransactionService}. */
public final class EmbeddedTransactions {
  /** Runs {@code call} in another broker's process. */
  public interface Network {
    CompletableFuture<?> callBroker(
        int brokerId, Function<EmbeddedTransactions, CompletableFuture<?>> call);
  }

  /** A coordinator's answer. The identity is valid if {@code error} is NONE. */
  public record Answer(Errors error, long producerId, short epoch) {
    ProducerIdentity toIdentity() {
      return new ProducerIdentity(producerId, epoch);
    }
  }

  private final Map<RpcMethod<?, ?>, Function<?, ?>> handlers = new HashMap<>();
  private final Network network;
  private final TransactionService service;

  public EmbeddedTransactions(
      Settings settings,
      Log log,
      ClusterClock clock,
      ControllerClient client,
      OffsetsMarkerWriter offsetsWriter,
      Network network) {
    this.network = network;
    Scheduler scheduler = log.getScheduler();
    var logAccess = new LogAccess(log, scheduler);
    log.addListener(logAccess);
    var controller =
        new ControllerAccess(Broker.NO_BROKER, client, logAccess, scheduler, scheduler);
    service =
        new TransactionService(
            settings,
            logAccess,
            scheduler,
            scheduler,
            clock,
            controller,
            this::bindMethod,
            offsetsWriter);
  }

  public TransactionVerifier getVerifier() {
    return service.verifier;
  }

  public OffsetCommitVerifier getOffsetCommitVerifier() {
    return service.verifier;
  }

  public CompletableFuture<Answer> allocateProducer() {
    return toAnswer(service.coordinator.allocateProducer());
  }

  public CompletableFuture<Answer> initializeProducer(String transactionalId, int timeoutMs) {
    return initializeProducer(transactionalId, timeoutMs, () -> false);
  }

  /** {@code isCancelled} returns whether the request's connection has closed. */
  public CompletableFuture<Answer> initializeProducer(
      String transactionalId, int timeoutMs, BooleanSupplier isCancelled) {
    return toAnswer(
        service.coordinator.initializeProducer(
            transactionalId, ProducerIdentity.NONE, timeoutMs, isCancelled));
  }

  public CompletableFuture<Answer> addPartitions(
      String transactionalId, Answer producer, List<Long> partitionIds) {
    return toAnswer(
        service
            .coordinator
            .addPartitions(transactionalId, producer.toIdentity(), partitionIds, null)
            .thenApply(TransactionRecord::producer));
  }

  public CompletableFuture<Answer> endTransaction(
      String transactionalId, Answer producer, boolean commit, boolean newEpoch) {
    return toAnswer(
        service.coordinator.endTransaction(
            transactionalId, producer.toIdentity(), commit, newEpoch, null));
  }

  @SuppressWarnings("unchecked") // A method determines the types of its handler.
  private <Q, R> BiFunction<Broker, Q, CompletableFuture<R>> bindMethod(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(method, handler);
    return (broker, request) ->
        (CompletableFuture<R>)
            network.callBroker(
                broker.brokerId(),
                peer ->
                    ((Function<Q, CompletableFuture<R>>) peer.handlers.get(method)).apply(request));
  }

  private static CompletableFuture<Answer> toAnswer(CompletableFuture<ProducerIdentity> result) {
    return result.handle(
        (identity, failure) ->
            failure == null
                ? new Answer(Errors.NONE, identity.id(), identity.epoch())
                : new Answer(CoordinatorTopic.toCoordinatorError(failure), -1, (short) -1));
  }
}
