package io.tidelog.metadata.history;

/**
 * Divides partitions and objects into the units that one index job rewrites. Part of the format.
 */
public final class Shards {
  private static final int BIT_COUNT = 5;
  public static final int COUNT = 1 << BIT_COUNT;

  private Shards() {}

  /** Returns the shard of a partition id or of any other number, by Fibonacci hashing. */
  public static int getShard(long number) {
    return (int) ((number * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BIT_COUNT));
  }
}
