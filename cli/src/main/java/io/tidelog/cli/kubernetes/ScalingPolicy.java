package io.tidelog.cli.kubernetes;

import io.tidelog.common.settings.ConfigurationException;
import java.util.OptionalInt;

/**
 * Chooses the size of one StatefulSet. It grows at once. It shrinks slowly and only while all pods
 * are ready, because a new controller leader knows neither the load nor the pods that are starting.
 */
final class ScalingPolicy {
  static final long DOWN_DELAY_MS = 60_000;
  private static final int MAX_STEP_DIVISOR = 4;

  private final int minCount;
  private final int maxCount;

  /** The highest desired count since {@link #lowSinceMs}, or 0 if nothing asks for fewer pods. */
  private int highestLowCount;

  private long lowSinceMs;

  ScalingPolicy(int minCount, int maxCount) {
    this.minCount = minCount;
    this.maxCount = maxCount;
  }

  /** Parses the {@code MIN:MAX} of {@code option}. */
  static ScalingPolicy parseRange(String option, String text) {
    if (text.matches("[1-9]\\d{0,4}:\\d{1,5}")) {
      int minCount = Integer.parseInt(text.substring(0, text.indexOf(':')));
      int maxCount = Integer.parseInt(text.substring(text.indexOf(':') + 1));
      if (minCount <= maxCount) {
        return new ScalingPolicy(minCount, maxCount);
      }
    }
    throw new ConfigurationException(
        "Invalid %s %s: expected MIN:MAX with 1 <= MIN <= MAX.".formatted(option, text));
  }

  /** {@code desiredCount} is empty while no controller leader knows it. */
  int selectCount(StatefulSetClient.Replicas replicas, OptionalInt desiredCount, long nowMs) {
    int count = replicas.count();
    int targetCount = Math.clamp(desiredCount.orElse(count), minCount, maxCount);
    if (targetCount >= count || replicas.readyCount() != count) {
      highestLowCount = 0;
      return Math.max(count, targetCount);
    }
    if (highestLowCount == 0) {
      lowSinceMs = nowMs;
    }
    highestLowCount = Math.max(highestLowCount, targetCount);
    if (nowMs - lowSinceMs < DOWN_DELAY_MS) {
      return count;
    }
    int nextCount = Math.max(highestLowCount, count - Math.max(1, count / MAX_STEP_DIVISOR));
    highestLowCount = 0;
    return nextCount;
  }
}
