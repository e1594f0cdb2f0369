package io.tidelog.link.control;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/** Advances only in {@link #sleep}, and then runs {@link #onSleep}. */
final class FakeTime implements Time {
  Runnable onSleep = () -> {};
  private long timeMs;

  @Override
  public long milliseconds() {
    return timeMs;
  }

  @Override
  public long nanoseconds() {
    return TimeUnit.MILLISECONDS.toNanos(timeMs);
  }

  @Override
  public void sleep(long durationMs) {
    timeMs += durationMs;
    if (durationMs > 0) {
      onSleep.run();
    }
  }

  @Override
  public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMs) {
    throw new UnsupportedOperationException();
  }
}
