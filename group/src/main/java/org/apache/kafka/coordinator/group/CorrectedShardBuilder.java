package org.apache.kafka.coordinator.group;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetrics;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorShardBuilder;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.api.streams.assignor.TaskAssignor;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;

/** Collects what Kafka's runtime provides for one {@link CorrectedShard}. */
final class CorrectedShardBuilder
    implements CoordinatorShardBuilder<GroupCoordinatorShard, CoordinatorRecord> {
  private final GroupCoordinatorConfig config;
  private final GroupConfigManager groupConfigs;
  private final Optional<Plugin<Authorizer>> authorizer;
  private final GroupBudget budget;
  private final IntSupplier featureLevel;
  private final Function<String, Uuid> topicIdLookup;
  private final RebalanceListener rebalanceListener;
  private final OffsetNames offsetNames;
  private @Nullable SnapshotRegistry snapshots;
  private @Nullable LogContext logContext;
  private @Nullable Time time;
  private @Nullable CoordinatorTimer<CoordinatorRecord> timer;
  private @Nullable CoordinatorExecutor<CoordinatorRecord> executor;
  private @Nullable CoordinatorMetrics metrics;
  private @Nullable TopicPartition partition;

  CorrectedShardBuilder(
      GroupCoordinatorConfig config,
      GroupConfigManager groupConfigs,
      Optional<Plugin<Authorizer>> authorizer,
      GroupBudget budget,
      IntSupplier featureLevel,
      Function<String, Uuid> topicIdLookup,
      RebalanceListener rebalanceListener,
      OffsetNames offsetNames) {
    this.offsetNames = offsetNames;
    this.rebalanceListener = rebalanceListener;
    this.featureLevel = featureLevel;
    this.topicIdLookup = topicIdLookup;
    this.budget = budget;
    this.config = config;
    this.groupConfigs = groupConfigs;
    this.authorizer = authorizer;
  }

  @Override
  public CorrectedShardBuilder withSnapshotRegistry(SnapshotRegistry snapshots) {
    this.snapshots = snapshots;
    return this;
  }

  @Override
  public CorrectedShardBuilder withLogContext(LogContext logContext) {
    this.logContext = logContext;
    return this;
  }

  @Override
  public CorrectedShardBuilder withTime(Time time) {
    this.time = time;
    return this;
  }

  @Override
  public CorrectedShardBuilder withTimer(CoordinatorTimer<CoordinatorRecord> timer) {
    this.timer = timer;
    return this;
  }

  @Override
  public CorrectedShardBuilder withExecutor(CoordinatorExecutor<CoordinatorRecord> executor) {
    this.executor = executor;
    return this;
  }

  @Override
  public CorrectedShardBuilder withCoordinatorMetrics(CoordinatorMetrics metrics) {
    this.metrics = metrics;
    return this;
  }

  @Override
  public CorrectedShardBuilder withTopicPartition(TopicPartition partition) {
    this.partition = partition;
    return this;
  }

  @Override
  public GroupCoordinatorShard build() {
    var shardMetrics =
        ((GroupCoordinatorMetrics) requireNonNull(metrics)).newMetricsShard(snapshots, partition);
    var shardTimer =
        new ShardTimer(
            requireNonNull(timer),
            new LoadedTimers(requireNonNull(snapshots), timer, featureLevel));
    GroupMetadataManager groups =
        new GroupMetadataManager.Builder()
            .withConfig(config)
            .withShareGroupAssignor(config.shareGroupAssignors().getFirst())
            .withStreamsGroupAssignors(
                config.streamsGroupAssignors().stream()
                    .<TaskAssignor>map(AssignmentLimit.LimitedTaskAssignor::new)
                    .toList())
            .withGroupConfigManager(groupConfigs)
            .withAuthorizerPlugin(authorizer)
            .withSnapshotRegistry(requireNonNull(snapshots))
            .withLogContext(new RebalanceLogContext(requireNonNull(logContext), rebalanceListener))
            .withTime(requireNonNull(time))
            .withTimer(shardTimer)
            .withExecutor(requireNonNull(executor))
            .withGroupCoordinatorMetricsShard(shardMetrics)
            .build();
    var offsets =
        new RetainingOffsetManager(
            snapshots, logContext, time, groups, config, shardMetrics, offsetNames, timer);
    int partitionIndex = requireNonNull(partition).partition();
    var sizes = new GroupSizes(snapshots, groups, offsets, timer);
    return new CorrectedShard(
        logContext,
        groups,
        offsets,
        time,
        timer,
        shardTimer,
        config,
        metrics,
        shardMetrics,
        sizes,
        new ShareStates(snapshots, groups, sizes, budget),
        budget,
        new OffsetTopicIdMigration(
            snapshots,
            offsets,
            timer,
            () -> budget.hasSpareCapacity(partitionIndex),
            topicIdLookup));
  }
}
