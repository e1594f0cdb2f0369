package io.tidelog.broker.control;

import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the owners of partitions for their last stable offsets. No ownership is confirmed, so a
 * result may be too low, but never too high. Thread-safe.
 */
public final class EndOffsetLookup {
  private static final long RPC_TIMEOUT_MS = 1500;
  private static final RpcMethod<Query, Answer> METHOD =
      new RpcMethod<>("group.findEndOffsets.v1", Query.class, Answer.class);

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
  }

  /** Returns the offsets by partition id, without those whose owner does not answer. */
  public CompletableFuture<Map<Long, Long>> findEndOffsets(Query query) {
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
                        METHOD,
                        new Query(part.getValue(), query.onlyIfEmpty()),
                        RPC_TIMEOUT_MS)
                    .exceptionally(_ -> new Answer(Map.of())))
        .thenApply(
            answers -> {
              Map<Long, Long> offsets = new HashMap<>();
              answers.forEach(answer -> offsets.putAll(answer.offsetByPartitionId()));
              return offsets;
            });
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
