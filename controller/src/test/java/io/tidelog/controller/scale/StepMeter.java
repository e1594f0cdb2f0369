package io.tidelog.controller.scale;

import io.tidelog.common.Scheduler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;

/** The scheduler of the controller's state, which measures each task that it runs. */
final class StepMeter implements Scheduler {
  /**
   * The steps of one phase. CPU time excludes collections, which other threads perform.
   *
   * @param maxReadCount the most entries of the partition tables that one step has read
   */
  record Totals(long stepCount, long cpuNs, long maxCpuNs, long readCount, long maxReadCount) {
    static final Totals EMPTY = new Totals(0, 0, 0, 0, 0);
  }

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  LongSupplier getReadCount = () -> 0;
  private final Scheduler delegate;
  private Totals totals = Totals.EMPTY;
  private boolean inStep;

  StepMeter(Scheduler delegate) {
    this.delegate = delegate;
  }

  boolean isInStep() {
    return inStep;
  }

  /** Returns the totals since the previous call. */
  Totals takeTotals() {
    Totals taken = totals;
    totals = Totals.EMPTY;
    return taken;
  }

  @Override
  public long getTimeNs() {
    return delegate.getTimeNs();
  }

  @Override
  public long getWallTimeMs() {
    return delegate.getWallTimeMs();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(() -> runStep(task));
  }

  @Override
  public Timer scheduleNs(long delayNs, Runnable task) {
    return delegate.scheduleNs(delayNs, () -> runStep(task));
  }

  private void runStep(Runnable task) {
    long startReadCount = getReadCount.getAsLong();
    long startCpuNs = THREADS.getCurrentThreadCpuTime();
    inStep = true;
    task.run();
    inStep = false;
    long cpuNs = THREADS.getCurrentThreadCpuTime() - startCpuNs;
    long readCount = getReadCount.getAsLong() - startReadCount;
    totals =
        new Totals(
            totals.stepCount() + 1,
            totals.cpuNs() + cpuNs,
            Math.max(totals.maxCpuNs(), cpuNs),
            totals.readCount() + readCount,
            Math.max(totals.maxReadCount(), readCount));
  }
}
