package io.tidelog.broker.control;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Asks the owners of partitions for their end offsets. No ownership is confirmed, so a result may
 * be too low, but never too high. Thread-safe.
 */
public final class EndOffsetLookup {
  private static final long RPC_TIMEOUT_MS = 1500;
  private static final RpcMethod<Query, Answer> METHOD =
      new RpcMethod<>("group.findEndOffsets.v1", Query.class, Answer.class);

  private static final RpcMethod<Query, Ranges> RANGES_METHOD =
      new RpcMethod<>("group.findRanges.v1", Query.class, Ranges.class);

  /** The offsets that a partition has. */
  public record Range(long logStartOffset, long highWatermark, List<LostRange> lostRanges) {}

  /** Omits the partitions that the broker does not own. */
  public record Ranges(Map<Long, Range> rangeByPartitionId) {}

  /** With {@code onlyIfEmpty}, a partition that has stable records gets no result. */
  public record Query(List<Long> partitionIds, boolean onlyIfEmpty) {}

  /** Omits the partitions that the broker does not own. */
  public record Answer(Map<Long, Long> offsetByPartitionId) {}

  private final LogAccess logAccess;
  private final RpcClient client;

  public EndOffsetLookup(LogAccess logAccess, RpcServer server, RpcClient client) {
    this.logAccess = logAccess;
    this.client = client;
    server.addHandler(
        METHOD,
        query ->
            logAccess.callOnLogThread(() -> CompletableFuture.completedFuture(answerQuery(query))));
    server.addHandler(RANGES_METHOD, query -> CompletableFuture.completedFuture(listRanges(query)));
  }

  /** Returns the last stable offsets by partition id, without those whose owner does not answer. */
  public CompletableFuture<Map<Long, Long>> findEndOffsets(Query query) {
    return askOwners(METHOD, query, Answer::offsetByPartitionId);
  }

  /** Returns the ranges by partition id, without those whose owner does not answer. */
  public CompletableFuture<Map<Long, Range>> findRanges(List<Long> partitionIds) {
    return askOwners(RANGES_METHOD, new Query(partitionIds, false), Ranges::rangeByPartitionId);
  }

  private <A, V> CompletableFuture<Map<Long, V>> askOwners(
      RpcMethod<Query, A> method, Query query, Function<A, Map<Long, V>> getValues) {
    ClusterView view = logAccess.getView();
    Map<Broker, List<Long>> idsByOwner = new HashMap<>();
    for (long partitionId : query.partitionIds()) {
      Broker owner = TopicLookup.findLeader(view, partitionId);
      if (owner != null) {
        idsByOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(partitionId);
      }
    }
    return Futures.mapConcurrently(
            idsByOwner.entrySet(),
            part ->
                client
                    .callMethod(
                        part.getKey().rpcAddress(),
                        method,
                        new Query(part.getValue(), query.onlyIfEmpty()),
                        RPC_TIMEOUT_MS)
                    .thenApply(getValues)
                    .exceptionally(_ -> Map.of()))
        .thenApply(
            answers -> {
              Map<Long, V> values = new HashMap<>();
              answers.forEach(values::putAll);
              return values;
            });
  }

  private Ranges listRanges(Query query) {
    Map<Long, Range> ranges = new HashMap<>();
    for (long partitionId : query.partitionIds()) {
      ReadablePartition partition = logAccess.getLog().findReadablePartition(partitionId);
      if (partition != null) {
        ranges.put(
            partitionId,
            new Range(
                partition.getLogStartOffset(),
                partition.getHighWatermark(),
                partition.getLostRanges()));
      }
    }
    return new Ranges(ranges);
  }

  private Answer answerQuery(Query query) {
    Map<Long, Long> offsets = new HashMap<>();
    for (long partitionId : query.partitionIds()) {
      LeaderPartition partition = logAccess.getLog().findPartition(partitionId);
      if (partition != null && partition.getStatus() == LeaderPartition.Status.ACTIVE) {
        long offset = Math.max(partition.getLogStartOffset(), partition.getLastStableOffset());
        if (!query.onlyIfEmpty() || offset == partition.getLogStartOffset()) {
          offsets.put(partitionId, offset);
        }
      }
    }
    return new Answer(offsets);
  }
}
