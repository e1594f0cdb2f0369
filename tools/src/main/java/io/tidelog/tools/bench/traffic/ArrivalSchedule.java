package io.tidelog.tools.bench.traffic;

import java.util.Random;
import java.util.SplittableRandom;

/**
 * The intended send times of a share of the traffic: a Poisson process that does not depend on the
 * server's responses. Times are rounded to ticks of 1 ms with a random phase, so that a sender
 * wakes at most 1,000 times a second. Not thread-safe.
 */
public final class ArrivalSchedule {
  private static final long TICK_NS = 1_000_000;

  private final Traffic traffic;
  private final double share;
  private final LoadPeriod period;
  private final SplittableRandom random = new SplittableRandom(new Random().nextLong());
  private final long phaseNs = random.nextLong(TICK_NS);
  private double elapsedNs;

  public ArrivalSchedule(Traffic traffic, double share, LoadPeriod period) {
    this.traffic = traffic;
    this.share = share;
    this.period = period;
    drawNextArrival();
  }

  /** Returns false after the last record, or at the end time if the sender has fallen behind. */
  public boolean hasNext(long nowNs) {
    long durationNs = period.getDurationNs();
    return elapsedNs < durationNs && nowNs - period.getStartTimeNs() < durationNs;
  }

  public long getIntendedTimeNs() {
    return period.getStartTimeNs() + (long) elapsedNs / TICK_NS * TICK_NS + phaseNs;
  }

  public void drawNextArrival() {
    elapsedNs +=
        random.nextExponential()
            * 1e9
            * traffic.recordSizes().getMeanBytes()
            / (traffic.getBytesPerSecond((long) elapsedNs) * share);
  }
}
