package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterSettings;
import io.tidelog.metadata.model.DynamicSettings;
import io.tidelog.metadata.model.Homes;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.metadata.state.FleetTable;
import io.tidelog.metadata.state.PartitionTable;
import io.tidelog.metadata.state.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the parts of one {@link Supervisor} share: the state, the clock and command submission.
 * After {@link #close} no task or callback that was registered here runs. Confined to the
 * supervisor's scheduler.
 */
final class LeaderContext {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderContext.class);
  private static final long RETRY_DELAY_MS = 100;
  private static final int BROKERS_PER_RECONCILIATION_MS = 30;

  final Settings settings;
  final DynamicSettings dynamicSettings;
  final SupervisorMetrics metrics;
  private final Scheduler scheduler;
  private final ClusterState state;
  private final Function<Command, CompletableFuture<CommandResult>> submitter;
  private final PacedTask reconciler;
  private final Runnable beforeTask;
  private final Set<Object> pendingKeys = new HashSet<>();
  private long lastSubmitFailureTimeMs = Long.MIN_VALUE;
  private boolean closed;
  private Map<Long, List<Long>> internalIdsByWalEpoch = Map.of();
  private long internalIdsVersion;

  LeaderContext(
      Settings settings,
      SupervisorMetrics metrics,
      Scheduler scheduler,
      ClusterState state,
      Function<Command, CompletableFuture<CommandResult>> submitter,
      Runnable reconciler,
      Runnable beforeTask) {
    this.beforeTask = beforeTask;
    this.settings = settings;
    dynamicSettings = DynamicSettings.forController(settings, state::getEntries);
    this.metrics = metrics;
    this.scheduler = scheduler;
    this.state = state;
    this.submitter = submitter;
    this.reconciler = new PacedTask(this, BROKERS_PER_RECONCILIATION_MS, reconciler);
  }

  /**
   * An override of either bound prevails over a conflicting value of the other in the settings
   * file.
   */
  int getMinBrokerCount() {
    Integer override = dynamicSettings.findOverride(ClusterSettings.AUTOSCALE_MIN_BROKERS);
    return override != null
        ? override
        : Math.min(
            settings.getValue(ClusterSettings.AUTOSCALE_MIN_BROKERS),
            dynamicSettings.getValue(ClusterSettings.AUTOSCALE_MAX_BROKERS));
  }

  int getMaxBrokerCount() {
    return Math.max(
        getMinBrokerCount(), dynamicSettings.getValue(ClusterSettings.AUTOSCALE_MAX_BROKERS));
  }

  FleetTable getFleet() {
    return state.getFleet();
  }

  PartitionTable getPartitions() {
    return state.getPartitions();
  }

  Map<String, byte[]> getEntries() {
    return state.getEntries();
  }

  long getVersion() {
    return state.getVersion();
  }

  int getFeatureLevel() {
    return state.getFeatureLevel();
  }

  Placement getPlacement() {
    return state.getPlacement();
  }

  /** Returns whether {@code wal} owns no partition, and its broker still writes its predecessor. */
  boolean isEmptySuccessor(Wal wal) {
    List<Wal> wals = getFleet().getWritableWals(wal.holderBrokerId());
    return wals.size() > 1
        && wals.getLast().walEpoch() == wal.walEpoch()
        && getOwnedCount(wal) == 0;
  }

  int getOwnedCount(Wal wal) {
    return getPartitions().getOwnedIds(wal.walEpoch()).size();
  }

  /** Returns how many partitions a WAL owns, without those of the internal topics. */
  int getUserPartitionCount(long walEpoch) {
    return getPartitions().getOwnedIds(walEpoch).size()
        - getInternalIdsByWalEpoch().getOrDefault(walEpoch, List.of()).size();
  }

  Map<Long, List<Long>> getInternalIdsByWalEpoch() {
    if (internalIdsVersion != state.getVersion()) {
      internalIdsVersion = state.getVersion();
      internalIdsByWalEpoch = state.groupInternalIdsByWalEpoch();
    }
    return internalIdsByWalEpoch;
  }

  Homes getHomes() {
    return state.getHomes();
  }

  /** See {@link Topic#computeRangePosition}. */
  double computeRangePosition(long partitionId) {
    return requireNonNull(findTopic(PartitionIds.getTopicNumber(partitionId)))
        .computeRangePosition(PartitionIds.getPartitionIndex(partitionId));
  }

  boolean isInternalPartition(long partitionId) {
    return state.isInternalPartition(partitionId);
  }

  @Nullable Topic findTopic(int topicNumber) {
    return state.findTopic(topicNumber);
  }

  List<Topic> listDeletingTopics() {
    return state.listDeletingTopics();
  }

  List<Topic> listInternalTopics() {
    return state.listInternalTopics();
  }

  /** Returns a monotonic time. Thread-safe. */
  long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
  }

  long getWallTimeMs() {
    return scheduler.getWallTimeMs();
  }

  /** Runs the reconciler soon, once for any number of requests. */
  void requestReconciliation() {
    reconciler.requestRun();
  }

  void scheduleMs(long delayMs, Runnable task) {
    scheduler.scheduleMs(delayMs, () -> runUnlessClosed(task));
  }

  /** See {@link Scheduler#scheduleTick}. */
  void scheduleTick(long intervalMs, Runnable task) {
    scheduler.scheduleTick(intervalMs, () -> runUnlessClosed(task));
  }

  <T> void onCompletion(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    scheduler.onCompletion(
        future,
        value -> runUnlessClosed(() -> onSuccess.accept(value)),
        error -> runUnlessClosed(() -> onFailure.accept(error)));
  }

  /** Submits {@code command} unless an equal one is pending. */
  void submitCommand(Command command) {
    submitCommand(command, command);
  }

  /**
   * Submits {@code command} unless one with an equal {@code key} is pending. A command that fails
   * or is refused is not repeated: the next reconciliation decides again, from the state.
   */
  void submitCommand(Object key, Command command) {
    if (pendingKeys.add(key)) {
      Runnable releaseKey =
          () -> {
            pendingKeys.remove(key);
            requestReconciliation();
          };
      Consumer<Object> onRefusal =
          cause -> {
            LOG.debug("{} was not applied: {}", command.getClass().getSimpleName(), cause);
            scheduleMs(RETRY_DELAY_MS, releaseKey);
          };
      onCompletion(
          submitter.apply(command),
          result -> {
            if (result.status() == CommandResult.Status.OK) {
              releaseKey.run();
            } else {
              onRefusal.accept(result);
            }
          },
          error -> {
            lastSubmitFailureTimeMs = getTimeMs();
            onRefusal.accept(error);
          });
    }
  }

  /** Returns whether the log has failed to take a command within {@code durationMs}. */
  boolean hasSubmitFailedWithin(long durationMs) {
    return lastSubmitFailureTimeMs > getTimeMs() - durationMs;
  }

  boolean isPending(Object key) {
    return pendingKeys.contains(key);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  private void runUnlessClosed(Runnable task) {
    if (!closed) {
      beforeTask.run();
      task.run();
    }
  }
}
