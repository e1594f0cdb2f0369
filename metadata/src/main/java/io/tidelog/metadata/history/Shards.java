package io.tidelog.metadata.history;

/**
 * Divides partitions and objects into the units that one index job rewrites. Part of the format.
 */
public final class Shards {
  /** Also the number of key prefixes in the bucket, so that each shard's objects share one. */
  public static final int MIN_COUNT = 32;

  public static final int MAX_COUNT = 1024;

  private Shards() {}

  public static boolean isValidCount(int shardCount) {
    return Integer.bitCount(shardCount) == 1 && shardCount >= MIN_COUNT && shardCount <= MAX_COUNT;
  }

  /** Returns the shard of a partition id or of any other number, by Fibonacci hashing. */
  public static int getShard(long number, int shardCount) {
    return (int) Math.unsignedMultiplyHigh(number * 0x9E3779B97F4A7C15L, shardCount);
  }
}
