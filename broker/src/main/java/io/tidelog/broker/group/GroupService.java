package io.tidelog.broker.group;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.yammer.metrics.core.MetricsRegistry;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.Marker;
import io.tidelog.broker.control.ShardTable;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorRuntimeMetrics;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.share.persister.NoOpStatePersister;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.SystemTimerReaper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs Kafka's group coordinator over the log, and routes operations to it. Thread-safe. The
 * coordinator is built in the background, so that it does not delay the broker's start.
 */
public final class GroupService implements Log.Listener, AutoCloseable {
  /**
   * The transaction version that tells {@link OffsetsLog} to refuse a marker that it already has.
   */
  static final short DEDUPLICATED_MARKER = 2;

  private static final short UNCONDITIONAL_MARKER = 0;
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupService.class);

  private final LogAccess logAccess;
  private final Log log;
  private final ExecutorService metadataExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("group-metadata").daemon().factory());
  private final CompletableFuture<GroupCoordinator> coordinator;
  private final CompletableFuture<GroupMetadataPublisher> publisher;
  private final ShardTable<GroupShard> shards;
  // Completes once the coordinator knows the topics. A shard that loaded earlier would revoke the
  // assignments of its consumer groups.
  private final CompletableFuture<Void> readiness = new CompletableFuture<>();

  @GuardedBy("log.getLock()")
  private ClusterView publishedView = ClusterView.EMPTY;

  @GuardedBy("log.getLock()")
  private boolean publicationScheduled;

  @GuardedBy("log.getLock()")
  private boolean closed;

  public GroupService(
      int brokerId,
      GroupSettings settings,
      LogAccess logAccess,
      OffsetCommitVerifier verifier,
      Optional<Plugin<Authorizer>> authorizer) {
    this.logAccess = logAccess;
    log = logAccess.getLog();
    shards = new ShardTable<>(log, CoordinatorTopic.GROUPS, this::createShard);
    coordinator =
        CompletableFuture.supplyAsync(
            () ->
                startCoordinator(
                    brokerId,
                    settings,
                    new OffsetsLog(
                        logAccess, shards::findShard, verifier, settings.getMaxStateBytes()),
                    authorizer),
            metadataExecutor);
    publisher = coordinator.thenApply(GroupMetadataPublisher::new);
  }

  /**
   * Runs {@code operation} once the shard of {@code groupId} is loaded and not paused. Fails with
   * NOT_COORDINATOR if this broker does not own it.
   */
  <T> CompletableFuture<T> callCoordinator(
      String groupId, Function<GroupCoordinator, CompletableFuture<T>> operation) {
    return translateFailure(
        awaitShard(groupId).thenCompose(_ -> operation.apply(coordinator.join())));
  }

  /** As {@link #callCoordinator}, and withholds the answer until it cannot be a former owner's. */
  <T> CompletableFuture<T> readCoordinator(
      String groupId, Function<GroupCoordinator, CompletableFuture<T>> operation) {
    return translateFailure(
        awaitShard(groupId)
            .thenCompose(
                partition ->
                    operation
                        .apply(coordinator.join())
                        .thenCompose(answer -> logAccess.confirmAnswer(partition, answer))));
  }

  /** Describes each distinct group through {@link #readCoordinator}, or else its error. */
  <T> CompletableFuture<List<T>> describeGroups(
      List<String> groupIds,
      BiFunction<GroupCoordinator, List<String>, CompletableFuture<List<T>>> operation,
      BiFunction<String, Errors, T> describeError) {
    return Futures.mapConcurrently(
        new LinkedHashSet<>(groupIds),
        groupId ->
            readCoordinator(groupId, owner -> operation.apply(owner, List.of(groupId)))
                .thenApply(List::getFirst)
                .exceptionally(
                    failure -> describeError.apply(groupId, Errors.forException(failure))));
  }

  /** Runs {@code operation}, which reads every shard, once they are loaded. */
  <T> CompletableFuture<T> readAllShards(
      Function<GroupCoordinator, CompletableFuture<T>> operation) {
    return readiness.thenCompose(
        _ -> {
          synchronized (log.getLock()) {
            List<GroupShard> owned = shards.getShards();
            return Futures.mapConcurrently(owned, GroupShard::getLoading)
                .thenCompose(_ -> operation.apply(coordinator.join()))
                .thenCompose(answer -> logAccess.confirmListing(owned, answer));
          }
        });
  }

  /**
   * Appends a marker to an offsets partition. Fails with INVALID_PRODUCER_EPOCH if {@code
   * deduplicate} is set and the partition has it already.
   */
  public CompletableFuture<Void> writeMarker(long partitionId, Marker marker, boolean deduplicate) {
    var topicPartition =
        new TopicPartition(Topic.CONSUMER_OFFSETS, PartitionIds.getPartitionIndex(partitionId));
    return readiness
        .thenCompose(_ -> logAccess.callWhenActive(partitionId, this::awaitLoading))
        .thenCompose(
            _ ->
                coordinator
                    .join()
                    .completeTransaction(
                        topicPartition,
                        marker.producerId(),
                        marker.producerEpoch(),
                        marker.sequence(),
                        TransactionResult.forId(marker.commit()),
                        deduplicate ? DEDUPLICATED_MARKER : UNCONDITIONAL_MARKER));
  }

  @Override
  @GuardedBy("log.getLock()")
  public void onViewChanged(ClusterView view) {
    if (!closed
        && !publicationScheduled
        && GroupMetadataPublisher.hasChanges(publishedView, view)) {
      publicationScheduled = true;
      metadataExecutor.execute(this::publishView);
    }
    reconcileShards();
  }

  @Override
  @GuardedBy("log.getLock()")
  public void onPartitionsChanged(List<? extends LeaderPartition> partitions) {
    reconcileShards();
  }

  @Override
  @GuardedBy("log.getLock()")
  public void onFenced() {
    reconcileShards();
  }

  @Override
  public void close() {
    synchronized (log.getLock()) {
      closed = true;
    }
    metadataExecutor.close();
    coordinator.join().shutdown();
  }

  private GroupShard createShard(LeaderPartition partition) {
    return new GroupShard(partition, coordinator.join());
  }

  @GuardedBy("log.getLock()")
  private void reconcileShards() {
    if (readiness.isDone() && !closed) {
      shards.reconcileShards();
    }
  }

  private void publishView() {
    ClusterView view;
    synchronized (log.getLock()) {
      publicationScheduled = false;
      view = log.getView();
      publishedView = view;
    }
    publisher.join().publishView(view);
    if (readiness.complete(null)) {
      LOGGER.info("The group coordinator is ready");
      synchronized (log.getLock()) {
        reconcileShards();
      }
    }
  }

  private CompletableFuture<LeaderPartition> awaitShard(String groupId) {
    return readiness.thenCompose(
        _ -> logAccess.callAsCoordinator(CoordinatorTopic.GROUPS, groupId, this::awaitLoading));
  }

  private CompletableFuture<LeaderPartition> awaitLoading(LeaderPartition partition) {
    return shards.getShard(partition).getLoading().thenApply(_ -> partition);
  }

  private static <T> CompletableFuture<T> translateFailure(CompletableFuture<T> future) {
    return future.exceptionallyCompose(
        failure ->
            Errors.forException(failure) == Errors.NOT_LEADER_OR_FOLLOWER
                ? CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception())
                : future);
  }

  private static GroupCoordinator startCoordinator(
      int brokerId,
      GroupSettings settings,
      OffsetsLog offsetsLog,
      Optional<Plugin<Authorizer>> authorizer) {
    var metrics = new Metrics();
    GroupCoordinator coordinator =
        new GroupCoordinatorService.Builder(brokerId, settings.getCoordinatorConfig())
            .withWriter(offsetsLog)
            .withLoader(offsetsLog)
            .withTime(Time.SYSTEM)
            .withTimer(new SystemTimerReaper("group-timer", new SystemTimer("group-timer")))
            .withCoordinatorRuntimeMetrics(new GroupCoordinatorRuntimeMetrics(metrics))
            .withGroupCoordinatorMetrics(
                new GroupCoordinatorMetrics(new MetricsRegistry(), metrics))
            .withGroupConfigManager(
                new GroupConfigManager(
                    settings.getCoordinatorConfig(), settings.getShareGroupConfig()))
            .withPersister(new NoOpStatePersister())
            .withAuthorizerPlugin(authorizer)
            .withPartitionMetadataClient(new UnsupportedPartitionMetadataClient())
            .build();
    coordinator.startup(() -> CoordinatorTopic.PARTITION_COUNT);
    return coordinator;
  }

  /** The builder requires this client, which only share groups use. */
  private static final class UnsupportedPartitionMetadataClient implements PartitionMetadataClient {
    @Override
    public Map<TopicPartition, CompletableFuture<OffsetResponse>> listLatestOffsets(
        Set<TopicPartition> partitions) {
      throw new UnsupportedOperationException("Share groups are not supported");
    }

    @Override
    public void close() {}
  }
}
