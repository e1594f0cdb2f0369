package io.tidelog.broker.transaction;

import io.tidelog.broker.control.Marker;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.transaction.TransactionRpc.MarkerRequest;
import io.tidelog.broker.transaction.TransactionRpc.MarkerResponse;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Delivers markers to the current owners of partitions until each is durable. Confined to the
 * scheduler.
 */
final class TransactionMarkerSender {
  private static final long MIN_RETRY_DELAY_MS = 5;
  private static final long MAX_RETRY_DELAY_MS = 100;

  private final Supplier<ClusterView> views;
  private final Scheduler scheduler;
  private final BiFunction<Broker, MarkerRequest, CompletableFuture<MarkerResponse>> transport;

  TransactionMarkerSender(
      Supplier<ClusterView> views,
      Scheduler scheduler,
      BiFunction<Broker, MarkerRequest, CompletableFuture<MarkerResponse>> transport) {
    this.views = views;
    this.scheduler = scheduler;
    this.transport = transport;
  }

  /**
   * Runs {@code onDurable} once every partition that still exists has the marker, unless {@code
   * cancelled} holds first. A partition joins a transaction only after the coordinator's view has
   * it, and a later coordinator's view is newer, so one that is missing from the view was deleted.
   */
  void sendMarker(
      Marker marker, List<Long> partitionIds, BooleanSupplier cancelled, Runnable onDurable) {
    new Delivery(marker, cancelled, onDurable, partitionIds.size())
        .sendTo(partitionIds, MIN_RETRY_DELAY_MS);
  }

  private final class Delivery {
    private final Marker marker;
    private final BooleanSupplier cancelled;
    private final Runnable onDurable;
    private int remainingCount;

    Delivery(Marker marker, BooleanSupplier cancelled, Runnable onDurable, int partitionCount) {
      this.marker = marker;
      this.cancelled = cancelled;
      this.onDurable = onDurable;
      this.remainingCount = partitionCount;
    }

    void sendTo(List<Long> partitionIds, long retryDelayMs) {
      if (cancelled.getAsBoolean()) {
        return;
      }
      ClusterView view = views.get();
      Map<Broker, List<Long>> idsByLeader = new LinkedHashMap<>();
      List<Long> leaderlessIds = new ArrayList<>();
      int deletedCount = 0;
      for (long partitionId : partitionIds) {
        Broker leader = TopicLookup.findLeader(view, partitionId);
        if (leader != null) {
          idsByLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(partitionId);
        } else if (view.findPartition(partitionId) != null) {
          leaderlessIds.add(partitionId);
        } else {
          deletedCount++;
        }
      }
      idsByLeader.forEach(
          (leader, ids) ->
              scheduler.onCompletion(
                  transport.apply(leader, new MarkerRequest(marker, ids)),
                  response ->
                      recordOutcome(
                          ids.size() - response.failedPartitionIds().size(),
                          response.failedPartitionIds(),
                          retryDelayMs),
                  _ -> recordOutcome(0, ids, retryDelayMs)));
      recordOutcome(deletedCount, leaderlessIds, retryDelayMs);
    }

    private void recordOutcome(int finishedCount, List<Long> failedIds, long retryDelayMs) {
      remainingCount -= finishedCount;
      if (remainingCount == 0) {
        onDurable.run();
      } else if (!failedIds.isEmpty()) {
        scheduler.scheduleMs(
            retryDelayMs, () -> sendTo(failedIds, Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS)));
      }
    }
  }
}
