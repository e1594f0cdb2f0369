package io.tidelog.controller.supervisor;

import java.util.ArrayList;
import java.util.Collections;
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

  /** A report covers 2 s, so a burst of one second is in fewer samples than this. */
  private static final int CONFIRMATION_SECONDS = 4;

  /** How long a rise counts after its last forecast. Noise interrupts the forecasts of a rise. */
  private static final int RISE_HOLD_SECONDS = 15;

  private final List<Double> demands = new ArrayList<>();
  private int secondsSinceForecast = RISE_HOLD_SECONDS;

  boolean isRising() {
    return secondsSinceForecast < RISE_HOLD_SECONDS;
  }

  /** Returns the lowest demand of the last seconds, which follows a step sooner than a mean. */
  double getConfirmedDemand() {
    return demands.size() < CONFIRMATION_SECONDS
        ? 0
        : Collections.min(demands.subList(demands.size() - CONFIRMATION_SECONDS, demands.size()));
  }

  /**
   * Must be called once a second with the demand that has not been smoothed. Returns the forecast,
   * or 0 unless the demand has risen in every recent interval.
   */
  double updateForecast(double demand) {
    demands.add(demand);
    secondsSinceForecast = Math.min(RISE_HOLD_SECONDS, secondsSinceForecast + 1);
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
    secondsSinceForecast = 0;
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
