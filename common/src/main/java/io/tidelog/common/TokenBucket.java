package io.tidelog.common;

import java.util.concurrent.TimeUnit;

/** A token bucket that starts full and refills continuously. Not thread-safe. */
public final class TokenBucket {
  private final double tokensPerNs;
  private final double capacity;
  private double tokenCount;
  private long refillTimeNs;

  public TokenBucket(double tokensPerSecond, double capacity, long timeNs) {
    tokensPerNs = tokensPerSecond / TimeUnit.SECONDS.toNanos(1);
    this.capacity = capacity;
    tokenCount = capacity;
    refillTimeNs = timeNs;
  }

  /** Takes one token if there is one. */
  public boolean tryTakeToken(long timeNs) {
    refillTokens(timeNs);
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }

  /** Takes {@code count} tokens, and returns the time until any resulting debt is repaid. */
  public long reserveTokens(long count, long timeNs) {
    refillTokens(timeNs);
    tokenCount -= (double) count;
    return (long) Math.max(0, -tokenCount / tokensPerNs);
  }

  private void refillTokens(long timeNs) {
    tokenCount = Math.min(capacity, tokenCount + (double) (timeNs - refillTimeNs) * tokensPerNs);
    refillTimeNs = timeNs;
  }
}
