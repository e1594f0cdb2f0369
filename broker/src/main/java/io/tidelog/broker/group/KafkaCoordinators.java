package io.tidelog.broker.group;

import com.yammer.metrics.core.MetricsRegistry;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.limits.StallDetector;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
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

/** Builds Kafka's group coordinator. */
final class KafkaCoordinators {
  private KafkaCoordinators() {}

  static GroupCoordinator startCoordinator(
      int brokerId,
      GroupSettings settings,
      OffsetsLog offsetsLog,
      Optional<Plugin<Authorizer>> authorizer,
      Time time,
      StallDetector stallDetector) {
    var metrics = new Metrics();
    GroupCoordinator coordinator =
        new GroupCoordinatorService.Builder(brokerId, settings.getCoordinatorConfig())
            .withWriter(offsetsLog)
            .withLoader(offsetsLog)
            .withTime(time)
            .withTimer(new SystemTimerReaper("group-timer", new SystemTimer("group-timer")))
            .withCoordinatorRuntimeMetrics(new EventMonitor(metrics, stallDetector))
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

  /**
   * An event thread records its idle time after each poll, and the queue time before each event.
   */
  private static final class EventMonitor extends GroupCoordinatorRuntimeMetrics {
    private final StallDetector stallDetector;

    EventMonitor(Metrics metrics, StallDetector stallDetector) {
      super(metrics);
      this.stallDetector = stallDetector;
    }

    @Override
    public void recordEventQueueTime(long durationMs) {
      stallDetector.beginTask();
    }

    @Override
    public void recordThreadIdleTime(double idleTimeMs) {
      stallDetector.endTask();
    }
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
