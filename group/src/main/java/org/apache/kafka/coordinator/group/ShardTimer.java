package org.apache.kafka.coordinator.group;

import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/** Lets a {@link CorrectedShard} intercept the timers of Kafka's groups. Confined to its events. */
final class ShardTimer implements CoordinatorTimer<CoordinatorRecord> {
  /** That of Kafka's timer. */
  private static final long RETRY_BACKOFF_MS = 500;

  private final CoordinatorTimer<CoordinatorRecord> delegate;
  private final LoadedTimers loadedTimers;
  private UnaryOperator<TimeoutOperation<CoordinatorRecord>> wrapper = operation -> operation;

  ShardTimer(CoordinatorTimer<CoordinatorRecord> delegate, LoadedTimers loadedTimers) {
    this.delegate = delegate;
    this.loadedTimers = loadedTimers;
  }

  LoadedTimers getLoadedTimers() {
    return loadedTimers;
  }

  /** {@code wrapper} is applied to each operation when it is scheduled. */
  void setWrapper(UnaryOperator<TimeoutOperation<CoordinatorRecord>> wrapper) {
    this.wrapper = wrapper;
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    schedule(key, delay, unit, retry, RETRY_BACKOFF_MS, operation);
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      long retryBackoffMs,
      TimeoutOperation<CoordinatorRecord> operation) {
    TimeoutOperation<CoordinatorRecord> wrapped = wrapper.apply(operation);
    delegate.schedule(
        key,
        loadedTimers.startTimer(key, unit.toMillis(delay)),
        TimeUnit.MILLISECONDS,
        retry,
        retryBackoffMs,
        () -> {
          loadedTimers.expireTimer(key);
          return wrapped.generateRecords();
        });
  }

  @Override
  public void scheduleIfAbsent(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    if (!isScheduled(key)) {
      schedule(key, delay, unit, retry, operation);
    }
  }

  @Override
  public void cancel(String key) {
    loadedTimers.cancelTimer(key);
    delegate.cancel(key);
  }

  @Override
  public boolean isScheduled(String key) {
    return delegate.isScheduled(key);
  }
}
