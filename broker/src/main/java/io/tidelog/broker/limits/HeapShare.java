package io.tidelog.broker.limits;

/** Derives memory limits from the maximum size of the Java heap. */
public final class HeapShare {
  private HeapShare() {}

  /** Returns the maximum heap size divided by {@code divisor}. */
  public static long getBytes(int divisor) {
    return Runtime.getRuntime().maxMemory() / divisor;
  }
}
