package org.apache.kafka.coordinator.group;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.util.timer.Timer;

/** Assembles Kafka's group coordinator with {@link CorrectedShard}s, which its builder cannot. */
public record CoordinatorFactory(
    LogContext logContext,
    GroupCoordinatorConfig config,
    GroupConfigManager groupConfigs,
    Optional<Plugin<Authorizer>> authorizer,
    GroupCoordinatorMetrics metrics,
    Timer timer,
    Time time,
    GroupBudget budget,
    IntSupplier featureLevel,
    Function<String, Uuid> topicIdLookup,
    RebalanceListener rebalanceListener,
    OffsetNames offsetNames) {
  /** {@code builder} must have the log, the threads and their metrics. */
  public ShareStateCoordinator createCoordinator(
      CoordinatorRuntime.Builder<GroupCoordinatorShard, CoordinatorRecord> builder) {
    return new ShareStateCoordinator(this, createRuntime(builder));
  }

  CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> createRuntime(
      CoordinatorRuntime.Builder<GroupCoordinatorShard, CoordinatorRecord> builder) {
    return builder
        .withCoordinatorShardBuilderSupplier(
            () ->
                new CorrectedShardBuilder(
                    config,
                    groupConfigs,
                    authorizer,
                    budget,
                    featureLevel,
                    topicIdLookup,
                    rebalanceListener,
                    offsetNames))
        .withLogContext(logContext)
        .withTime(time)
        .withTimer(timer)
        .withCoordinatorMetrics(metrics)
        .withSerializer(new TopicIdRecordSerde())
        .withWriteTimeout(Duration.ofMillis(config.offsetCommitTimeoutMs()))
        .withAppendLingerMs(config.appendLingerMs())
        .withCachedBufferMaxBytesSupplier(config::cachedBufferMaxBytes)
        .build();
  }
}
