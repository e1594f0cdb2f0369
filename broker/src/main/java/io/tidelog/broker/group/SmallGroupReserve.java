package io.tidelog.broker.group;

/**
 * Lets the small groups of a partition or a broker grow by a reserve from their size when its limit
 * was reached, whatever large groups have added since. All sizes are fractions of that limit.
 * Thread-safe.
 */
final class SmallGroupReserve {
  private double maxBaseUsage;
  private double baseSmallUsage = Double.NaN;

  /** Large groups may exceed the limit by up to {@code maxReserve}. */
  SmallGroupReserve(double maxReserve) {
    maxBaseUsage = 1 + maxReserve;
  }

  /** Call this before every growth, with a {@code reserve} of 0 for a large group or request. */
  synchronized boolean admitsGrowth(double usage, double smallUsage, double added, double reserve) {
    if (Double.isNaN(baseSmallUsage) || usage <= 1) {
      baseSmallUsage = Math.min(1, smallUsage);
      maxBaseUsage = Math.max(maxBaseUsage, usage);
    }
    // A group that becomes large leaves smallUsage, so the total needs a bound too.
    return reserve > 0
        && smallUsage + added <= baseSmallUsage + reserve
        && usage + added <= maxBaseUsage + reserve;
  }
}
