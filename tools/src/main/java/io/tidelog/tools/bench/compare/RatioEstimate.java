package io.tidelog.tools.bench.compare;

import java.util.Arrays;

/** The geometric mean of paired ratios, and its 95% confidence interval. */
public record RatioEstimate(double ratio, double lowerBound, double upperBound) {
  /** The 97.5% quantiles of Student's t distribution, from one degree of freedom. */
  private static final double[] T_QUANTILES = {
    12.706, 4.303, 3.182, 2.776, 2.571, 2.447, 2.365, 2.306, 2.262, 2.228
  };

  /** Applies Student's t interval to the logarithms of two or more positive {@code ratios}. */
  public static RatioEstimate estimateRatio(double... ratios) {
    double[] logarithms = Arrays.stream(ratios).map(Math::log).toArray();
    double mean = Arrays.stream(logarithms).average().orElseThrow();
    double variance =
        Arrays.stream(logarithms).map(value -> Math.pow(value - mean, 2)).sum()
            / (ratios.length - 1);
    double margin = getQuantile(ratios.length - 1) * Math.sqrt(variance / ratios.length);
    return new RatioEstimate(Math.exp(mean), Math.exp(mean - margin), Math.exp(mean + margin));
  }

  /** Beyond the table, the Cornish-Fisher expansion is within 0.1%. */
  private static double getQuantile(int degreesOfFreedom) {
    return degreesOfFreedom <= T_QUANTILES.length
        ? T_QUANTILES[degreesOfFreedom - 1]
        : 1.96 + 2.3723 / degreesOfFreedom + 2.8225 / Math.pow(degreesOfFreedom, 2);
  }
}
