package io.tidelog.broker.transaction;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.transaction.TransactionRpc.ProducerQuery;
import io.tidelog.broker.transaction.TransactionRpc.ProducerQueryResponse;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Topic;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Aborts the open transactions of this broker's partitions that no coordinator knows, which happens
 * when a coordinator's WAL is abandoned. A coordinator stores a transaction before its first append
 * and until its last marker, so the interval affects only the delay. Confined to the log's
 * scheduler.
 */
final class OrphanedTransactionAborter implements Log.Listener {
  private static final long CHECK_INTERVAL_MS = 5000;

  private final Supplier<ClusterView> views;
  private final Scheduler scheduler;
  private final TransactionMarkerWriter markerWriter;
  private final BiFunction<Broker, ProducerQuery, CompletableFuture<ProducerQueryResponse>>
      transport;

  /** The owned partitions, with their high watermarks at the previous check. */
  private final Map<LeaderPartition, Long> checkedOffsets = new LinkedHashMap<>();

  OrphanedTransactionAborter(
      Supplier<ClusterView> views,
      Scheduler scheduler,
      TransactionMarkerWriter markerWriter,
      BiFunction<Broker, ProducerQuery, CompletableFuture<ProducerQueryResponse>> transport) {
    this.views = views;
    this.scheduler = scheduler;
    this.markerWriter = markerWriter;
    this.transport = transport;
  }

  void scheduleCheck() {
    scheduler.scheduleTick(CHECK_INTERVAL_MS, this::checkTransactions);
  }

  @Override
  public void onPartitionsChanged(List<? extends LeaderPartition> partitions) {
    for (LeaderPartition partition : partitions) {
      if (partition.getStatus() == LeaderPartition.Status.CLOSED) {
        checkedOffsets.remove(partition);
      } else {
        checkedOffsets.putIfAbsent(partition, partition.getHighWatermark());
      }
    }
  }

  private void checkTransactions() {
    Map<LeaderPartition, List<OpenTransaction>> candidates = findOldTransactions();
    if (candidates.isEmpty()) {
      scheduleCheck();
      return;
    }
    var query =
        new ProducerQuery(
            candidates.values().stream()
                .flatMap(List::stream)
                .map(OpenTransaction::producerId)
                .distinct()
                .toList());
    scheduler.onCompletion(
        Futures.mapConcurrently(listCoordinators(), broker -> transport.apply(broker, query)),
        responses -> {
          abortUnknownTransactions(candidates, responses);
          scheduleCheck();
        },
        _ -> scheduleCheck());
  }

  /** Returns the transactions that were already open at the previous check. */
  private Map<LeaderPartition, List<OpenTransaction>> findOldTransactions() {
    Map<LeaderPartition, List<OpenTransaction>> found = new LinkedHashMap<>();
    checkedOffsets.replaceAll(
        (partition, offset) -> {
          if (partition.getLastStableOffset() < offset && partition.findMirror() == null) {
            found.put(
                partition,
                partition.listOpenTransactions().stream()
                    .filter(open -> open.firstOffset() < offset)
                    .toList());
          }
          return partition.getHighWatermark();
        });
    return found;
  }

  private List<Broker> listCoordinators() {
    ClusterView view = views.get();
    return IntStream.range(0, CoordinatorTopic.PARTITION_COUNT)
        .mapToLong(index -> TopicLookup.findPartitionId(view, Topic.TRANSACTION_STATE, index))
        .mapToObj(partitionId -> TopicLookup.findLeader(view, partitionId))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void abortUnknownTransactions(
      Map<LeaderPartition, List<OpenTransaction>> candidates,
      List<ProducerQueryResponse> responses) {
    Set<Long> shardIds = new HashSet<>();
    Set<Long> activeProducerIds = new HashSet<>();
    for (ProducerQueryResponse response : responses) {
      shardIds.addAll(response.shardPartitionIds());
      activeProducerIds.addAll(response.activeProducerIds());
    }
    if (shardIds.size() == CoordinatorTopic.PARTITION_COUNT) {
      candidates.forEach(
          (partition, transactions) ->
              markerWriter.abortIfOpen(
                  partition,
                  transactions.stream()
                      .filter(open -> !activeProducerIds.contains(open.producerId()))
                      .toList()));
    }
  }
}
