package io.tidelog.broker.group;

import com.yammer.metrics.core.MetricsRegistry;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.limits.StallDetector;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorBackgroundThreadPoolExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEvent;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.common.runtime.EventAccumulator;
import org.apache.kafka.coordinator.common.runtime.MultiThreadedEventProcessor;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.group.CoordinatorFactory;
import org.apache.kafka.coordinator.group.GroupBudget;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.RebalanceListener;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorRuntimeMetrics;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.SystemTimerReaper;
import org.apache.kafka.server.util.timer.TimerTask;
import org.jspecify.annotations.Nullable;

/** Runs Kafka's group coordinator on its own event threads. Thread-safe. */
final class KafkaCoordinatorThreads implements CoordinatorThreads {
  /** Replaces Kafka's timeouts of 200 and 300 ms. An event, a timer or a shutdown ends a wait. */
  private static final long IDLE_WAIT_MS = 60_000;

  private final int brokerId;
  private final LogAccess logAccess;
  private final Optional<Plugin<Authorizer>> authorizer;
  private final RebalanceListener rebalanceListener;
  private final StallDetector stallDetector = new StallDetector();
  private final ExecutorService metadataThread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("group-metadata").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  KafkaCoordinatorThreads(
      int brokerId,
      LogAccess logAccess,
      Optional<Plugin<Authorizer>> authorizer,
      RebalanceListener rebalanceListener) {
    this.rebalanceListener = rebalanceListener;
    this.brokerId = brokerId;
    this.logAccess = logAccess;
    this.authorizer = authorizer;
  }

  @Override
  public Executor getMetadataExecutor() {
    return metadataThread;
  }

  /** The runtime selects its response and its log level by the exception's type. */
  @Override
  public <T> T awaitLogOperation(Supplier<CompletableFuture<T>> operation) {
    try {
      return logAccess.callOnLogThread(operation).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public boolean isStalled(long nowNs) {
    return stallDetector.isStalled(nowNs);
  }

  @Override
  public void close() {
    metadataThread.close();
  }

  @Override
  public GroupCoordinator startCoordinator(
      GroupSettings settings, OffsetsLog offsetsLog, Time time, GroupBudget budget) {
    return startCoordinator(settings, offsetsLog, offsetsLog, time, budget);
  }

  GroupCoordinator startCoordinator(
      GroupSettings settings,
      PartitionWriter writer,
      CoordinatorLoader<CoordinatorRecord> loader,
      Time time,
      GroupBudget budget) {
    var metrics = new Metrics();
    GroupCoordinatorConfig config = settings.getCoordinatorConfig();
    String logPrefix = "GroupCoordinator id=" + brokerId;
    var logContext = new LogContext("[" + logPrefix + "] ");
    var monitor = new GroupCoordinatorRuntimeMetrics(metrics);
    var runtime =
        new CoordinatorRuntime.Builder<GroupCoordinatorShard, CoordinatorRecord>()
            .withPartitionWriter(writer)
            .withLoader(loader)
            .withLogPrefix(logPrefix)
            .withCoordinatorRuntimeMetrics(monitor)
            .withEventProcessor(
                new MultiThreadedEventProcessor(
                    logContext,
                    "group-coordinator-event-processor-",
                    config.numThreads(),
                    time,
                    monitor,
                    new EventQueue(stallDetector)))
            .withExecutorService(
                new CoordinatorBackgroundThreadPoolExecutor(
                    "group-coordinator-background-", config.numBackgroundThreads(), time, monitor));
    GroupCoordinator coordinator =
        new CoordinatorFactory(
                logContext,
                config,
                new GroupConfigManager(config, settings.getShareGroupConfig()),
                authorizer,
                new GroupCoordinatorMetrics(new MetricsRegistry(), metrics),
                new GroupTimer().startReaper(),
                time,
                budget,
                () -> ActiveFeatureLevel.getLevel(logAccess.getView().entries()),
                name -> TopicLookup.findTopicId(logAccess.getView(), name),
                rebalanceListener,
                new ViewOffsetNames(() -> logAccess.getView()))
            .createCoordinator(runtime);
    coordinator.startup(() -> CoordinatorTopic.PARTITION_COUNT);
    return coordinator;
  }

  private static final class GroupTimer extends SystemTimer {
    private volatile boolean closing;

    GroupTimer() {
      super("group-timer");
    }

    @Override
    public boolean advanceClock(long timeoutMs) throws InterruptedException {
      return super.advanceClock(closing ? timeoutMs : IDLE_WAIT_MS);
    }

    SystemTimerReaper startReaper() {
      return new SystemTimerReaper("group-timer", this) {
        @Override
        public void close() throws Exception {
          closing = true;
          // Ends the reaper's wait. A task without a delay may run without waking it.
          add(
              new TimerTask(2) {
                @Override
                public void run() {}
              });
          super.close();
        }
      };
    }
  }

  /** An event thread polls after each event. */
  private static final class EventQueue extends EventAccumulator<TopicPartition, CoordinatorEvent> {
    private final StallDetector stallDetector;

    EventQueue(StallDetector stallDetector) {
      this.stallDetector = stallDetector;
    }

    @Override
    public @Nullable CoordinatorEvent poll(long timeout, TimeUnit unit) {
      stallDetector.endTask();
      CoordinatorEvent event = super.poll(timeout == 0 ? 0 : IDLE_WAIT_MS, TimeUnit.MILLISECONDS);
      if (event != null) {
        stallDetector.beginTask();
      }
      return event;
    }
  }
}
