package io.tidelog.broker.transaction;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.Marker;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.metadata.model.Broker;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The calls between transaction coordinators and the owners of partitions. */
final class TransactionRpc {
  static final RpcMethod<MarkerRequest, MarkerResponse> WRITE_MARKER =
      new RpcMethod<>("transaction.writeMarker.v1", MarkerRequest.class, MarkerResponse.class);
  static final RpcMethod<VerifyRequest, VerifyResponse> VERIFY_PARTITIONS =
      new RpcMethod<>("transaction.verifyPartitions.v1", VerifyRequest.class, VerifyResponse.class);

  static final RpcMethod<ProducerQuery, ProducerQueryResponse> FIND_ACTIVE_PRODUCERS =
      new RpcMethod<>(
          "transaction.findActiveProducers.v1", ProducerQuery.class, ProducerQueryResponse.class);

  static final RpcMethod<Long, ProducersResponse> DESCRIBE_PRODUCERS =
      new RpcMethod<>("transaction.describeProducers.v1", Long.class, ProducersResponse.class);

  /** Longer than a handler's wait for a handoff, and short enough to bypass a frozen broker. */
  private static final long TIMEOUT_MS = LogAccess.MAX_WAIT_MS + 500;

  record MarkerRequest(Marker marker, List<Long> partitionIds) {}

  /** The partitions on which the marker is not known to be durable. */
  record MarkerResponse(List<Long> failedPartitionIds) {}

  /**
   * With {@code add}, the partitions are added to the transaction instead of being verified. With
   * {@code abortAfterTimeout}, a producer whose epoch only a timeout has advanced gets
   * INVALID_PRODUCER_ID_MAPPING instead of PRODUCER_FENCED.
   */
  record VerifyRequest(
      String transactionalId,
      ProducerIdentity producer,
      List<Long> partitionIds,
      boolean add,
      boolean abortAfterTimeout) {}

  /** A Kafka error code, and if that is NONE, the partitions that are not in the transaction. */
  record VerifyResponse(short errorCode, List<Long> missingPartitionIds) {}

  record ProducerQuery(List<Long> producerIds) {}

  /** The queried producers that have an unfinished transaction in one of the listed shards. */
  record ProducerQueryResponse(List<Long> shardPartitionIds, List<Long> activeProducerIds) {}

  /** A Kafka error code, and if that is NONE, the producers of the requested partition. */
  record ProducersResponse(short errorCode, List<ProducerDescription> producers) {}

  /** Connects the brokers. */
  interface Transport {
    /** Serves {@code method} with {@code handler}, and returns its caller. */
    <Q, R> BiFunction<Broker, Q, CompletableFuture<R>> bindMethod(
        RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);
  }

  /** Node RPC, except that a call to this broker uses the handler directly. */
  record RpcTransport(
      int brokerId, RpcServer server, RpcClient client, PendingPeerCalls pendingCalls)
      implements Transport {
    @Override
    public <Q, R> BiFunction<Broker, Q, CompletableFuture<R>> bindMethod(
        RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      server.addHandler(method, handler);
      return (broker, request) ->
          broker.brokerId() == brokerId
              ? handler.apply(request)
              : pendingCalls.trackCall(
                  broker, client.callMethod(broker.rpcAddress(), method, request, TIMEOUT_MS));
    }
  }

  private TransactionRpc() {}
}
