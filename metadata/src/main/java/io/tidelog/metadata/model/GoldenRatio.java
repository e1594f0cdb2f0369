package io.tidelog.metadata.model;

/** A low-discrepancy sequence. */
public final class GoldenRatio {
  private static final double RATIO = (1 + Math.sqrt(5)) / 2;

  private GoldenRatio() {}

  /**
   * Maps {@code number} to a value from 0 to 1. Consecutive numbers have evenly spaced values, and
   * the numbers of an interval of values are evenly spaced too.
   */
  public static double scatterNumber(int number) {
    return number * RATIO % 1;
  }
}
