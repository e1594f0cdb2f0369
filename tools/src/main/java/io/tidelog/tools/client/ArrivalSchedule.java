package io.tidelog.tools.client;

import java.time.Duration;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;

/**
 * The intended times of one sender's operations, which do not depend on the server's responses.
 * Times are rounded to ticks of 1 ms with a random phase, so that a sender wakes at most 1,000
 * times a second. Not thread-safe.
 */
public final class ArrivalSchedule {
  private static final long TICK_NS = 1_000_000;
  private static final long MAX_WAIT_NS = 50 * TICK_NS;

  private final LoadPeriod period;
  private final LongToDoubleFunction drawIntervalNs;
  private final long phaseNs = new Random().nextLong(TICK_NS);
  private double elapsedNs;

  private ArrivalSchedule(LoadPeriod period, LongToDoubleFunction drawIntervalNs) {
    this.period = period;
    this.drawIntervalNs = drawIntervalNs;
  }

  /** {@code getRate} maps the elapsed nanoseconds to operations per second. */
  public static ArrivalSchedule createPoisson(LoadPeriod period, LongToDoubleFunction getRate) {
    var random = new SplittableRandom(new Random().nextLong());
    var schedule =
        new ArrivalSchedule(
            period, timeNs -> random.nextExponential() * 1e9 / getRate.applyAsDouble(timeNs));
    schedule.drawNextArrival();
    return schedule;
  }

  /** Returns an endless schedule with equal intervals, which starts now. */
  public static ArrivalSchedule createPeriodic(int operationsPerSecond) {
    return new ArrivalSchedule(
        new LoadPeriod(Duration.ofNanos(Long.MAX_VALUE)), _ -> 1e9 / operationsPerSecond);
  }

  /** Returns false after the last operation, or at the end time if the sender has fallen behind. */
  public boolean hasNext(long nowNs) {
    long durationNs = period.getDurationNs();
    return elapsedNs < durationNs && nowNs - period.getStartTimeNs() < durationNs;
  }

  public long getIntendedTimeNs() {
    return period.getStartTimeNs() + (long) elapsedNs / TICK_NS * TICK_NS + phaseNs;
  }

  /** Runs the next operation with its intended time if it is due, and returns whether it was. */
  public boolean runIfDue(long nowNs, LongConsumer operation) {
    if (!hasNext(nowNs) || getIntendedTimeNs() - nowNs > 0) {
      return false;
    }
    operation.accept(getIntendedTimeNs());
    drawNextArrival();
    return true;
  }

  /** Runs all operations on this thread, or until an interrupt. {@code waitNs} may return early. */
  public void runAll(LongConsumer waitNs, LongConsumer operation) {
    while (!Thread.currentThread().isInterrupted() && hasNext(System.nanoTime())) {
      waitNs.accept(Math.min(getIntendedTimeNs() - System.nanoTime(), MAX_WAIT_NS));
      var _ = runIfDue(System.nanoTime(), operation);
    }
  }

  private void drawNextArrival() {
    elapsedNs += drawIntervalNs.applyAsDouble((long) elapsedNs);
  }
}
