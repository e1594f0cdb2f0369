package io.tidelog.tools.bench.traffic;

import java.util.random.RandomGenerator;

/** A log-uniform distribution of value sizes. */
public record RecordSizes(int minBytes, int maxBytes) {
  public int drawSize(RandomGenerator random) {
    return minBytes == maxBytes
        ? minBytes
        : (int) (minBytes * Math.pow((double) maxBytes / minBytes, random.nextDouble()));
  }

  public double getMeanBytes() {
    return minBytes == maxBytes
        ? minBytes
        : (maxBytes - minBytes) / Math.log((double) maxBytes / minBytes);
  }
}
