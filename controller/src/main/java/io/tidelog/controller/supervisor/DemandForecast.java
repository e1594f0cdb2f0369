package io.tidelog.controller.supervisor;

import java.util.ArrayList;
import java.util.List;

/**
 * Extrapolates a steady rise of the traffic to the time at which a broker that is requested now has
 * its load. A step is not extrapolated. Not thread-safe.
 */
final class DemandForecast {
  /** A machine's start, the broker's warm-up and the moves of its partitions. */
  private static final double LEAD_SECONDS = 40;

  private static final int INTERVAL_SECONDS = 3;
  private static final int INTERVAL_COUNT = 4;

  /** Below this growth between two intervals, a broker's headroom covers the lead time. */
  private static final double MIN_GROWTH_FACTOR = 1.01;

  /** A faster rise is the start of clients, or their backlog after an outage. */
  private static final double MAX_GROWTH_FACTOR = 1.1;

  private static final double MAX_FORECAST_FACTOR = 2;

  private final List<Double> demands = new ArrayList<>();

  /**
   * Must be called once a second with the demand that has not been smoothed. Returns the forecast,
   * or 0 unless the demand has risen in every recent interval.
   */
  double updateForecast(double demand) {
    demands.add(demand);
    if (demands.size() <= INTERVAL_COUNT * INTERVAL_SECONDS) {
      return 0;
    }
    demands.removeFirst();
    for (int index = 1; index < INTERVAL_COUNT; index++) {
      double previousMean = computeMean(index - 1);
      if (computeMean(index) <= MIN_GROWTH_FACTOR * previousMean
          || computeMean(index) > MAX_GROWTH_FACTOR * previousMean) {
        return 0;
      }
    }
    double lastMean = computeMean(INTERVAL_COUNT - 1);
    double exponent = LEAD_SECONDS / ((INTERVAL_COUNT - 1) * INTERVAL_SECONDS);
    return lastMean * Math.min(MAX_FORECAST_FACTOR, Math.pow(lastMean / computeMean(0), exponent));
  }

  private double computeMean(int intervalIndex) {
    return demands
            .subList(intervalIndex * INTERVAL_SECONDS, (intervalIndex + 1) * INTERVAL_SECONDS)
            .stream()
            .mapToDouble(demand -> demand)
            .sum()
        / INTERVAL_SECONDS;
  }
}
