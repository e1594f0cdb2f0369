package org.apache.kafka.coordinator.group;

import com.yammer.metrics.core.MetricsRegistry;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.tidelog.common.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEvent;
import org.apache.kafka.coordinator.common.runtime.CoordinatorEventProcessor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorRuntimeMetrics;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.server.util.timer.Timer;
import org.apache.kafka.server.util.timer.TimerTask;
import org.apache.kafka.server.util.timer.TimerTaskEntry;

/**
 * Kafka's group coordinator, with its events and timers on one {@link Scheduler}. It is in Kafka's
 * package because the public builder always starts threads.
 */
public final class ScheduledGroupCoordinator extends ShareStateCoordinator {
  private ScheduledGroupCoordinator(
      CoordinatorFactory parts,
      CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime) {
    super(parts, runtime);
  }

  public static <L extends PartitionWriter & CoordinatorLoader<CoordinatorRecord>>
      GroupCoordinator createCoordinator(
          GroupCoordinatorConfig config,
          GroupConfigManager groupConfigs,
          L log,
          Scheduler scheduler,
          Time time,
          GroupBudget budget,
          IntSupplier featureLevel,
          Function<String, Uuid> topicIdLookup,
          OffsetNames offsetNames) {
    var registry = new Metrics();
    var metrics = new GroupCoordinatorMetrics(new MetricsRegistry(), registry);
    var timer = new ScheduledTimer(scheduler);
    var parts =
        new CoordinatorFactory(
            new LogContext(),
            config,
            groupConfigs,
            Optional.empty(),
            metrics,
            timer,
            time,
            budget,
            featureLevel,
            topicIdLookup,
            (_, _) -> {},
            offsetNames);
    var runtime =
        parts.createRuntime(
            new CoordinatorRuntime.Builder<GroupCoordinatorShard, CoordinatorRecord>()
                .withEventProcessor(new ScheduledEvents(scheduler, new ArrayDeque<>()))
                .withPartitionWriter(log)
                .withLoader(log)
                .withCoordinatorRuntimeMetrics(new GroupCoordinatorRuntimeMetrics(registry))
                .withExecutorService(ImmediateEventExecutor.INSTANCE));
    return new ScheduledGroupCoordinator(parts, runtime);
  }

  /** Omits {@code delta}, because a deleted topic would block the scheduler's only thread. */
  @Override
  public void onMetadataUpdate(MetadataDelta delta, MetadataImage image) {
    super.onMetadataUpdate(new MetadataDelta.Builder().setImage(image).build(), image);
  }

  private record ScheduledEvents(Scheduler scheduler, Deque<CoordinatorEvent> events)
      implements CoordinatorEventProcessor {
    @Override
    public void enqueueLast(CoordinatorEvent event) {
      events.addLast(event);
      scheduler.execute(() -> events.removeFirst().run());
    }

    @Override
    public void enqueueFirst(CoordinatorEvent event) {
      events.addFirst(event);
      scheduler.execute(() -> events.removeFirst().run());
    }

    @Override
    public void close() {}
  }

  private record ScheduledTimer(Scheduler scheduler) implements Timer {
    @Override
    public void add(TimerTask task) {
      // A task counts as cancelled while it has no entry.
      var _ = new TimerTaskEntry(task, 0);
      scheduler.scheduleMs(
          task.delayMs,
          () -> {
            if (!task.isCancelled()) {
              task.run();
            }
          });
    }

    @Override
    public boolean advanceClock(long timeoutMs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int size() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
