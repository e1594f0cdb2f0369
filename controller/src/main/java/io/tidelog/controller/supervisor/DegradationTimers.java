package io.tidelog.controller.supervisor;

import org.jspecify.annotations.Nullable;

/** The times and backoffs of one broker's changes of weight. Not thread-safe. */
final class DegradationTimers {
  /**
   * The initial time without a symptom after which a weight doubles, and between two reductions.
   */
  static final long STEP_INTERVAL_MS = 10_000;

  private static final long MAX_EVACUATION_MS = 80_000;

  private static final long MAX_REFILL_INTERVAL_MS = 640_000;

  /** Among slow brokers, the cause of a symptom tends to last, and each trial costs moves. */
  static final long MIN_UNHEALTHY_REFILL_INTERVAL_MS = 40_000;

  /** The time of the first report of the current symptom. */
  @Nullable Long symptomStartMs;

  /** The last symptom or change of weight. */
  long stepStartMs;

  long nextReductionMs = Long.MIN_VALUE;

  /** The last attempt to shed load for congestion. */
  long sheddingTimeMs = Long.MIN_VALUE;

  /** The last such attempt that lowered the weight. */
  long reliefTimeMs = Long.MIN_VALUE;

  /** The weight in the broker's last SetDegradation, which may be pending. */
  int submittedWeightPercent;

  /**
   * Doubles if a latency symptom returns after an increase, so a slow broker does not oscillate.
   */
  long refillIntervalMs = STEP_INTERVAL_MS;

  /** The time of the last increase, or null if a latency symptom has followed it. */
  @Nullable Long increaseTimeMs;

  /** Doubles with each evacuation until the broker has its full weight and awaits no host. */
  long evacuationMs;

  /** Whether the symptom of the last evacuation was partial. */
  boolean partialFault;

  long getIncreaseAgeMs(long nowMs) {
    return increaseTimeMs == null ? Long.MAX_VALUE : nowMs - increaseTimeMs;
  }

  void recordEvacuation(boolean partial) {
    partialFault = partial;
    evacuationMs = Math.clamp(2 * evacuationMs, STEP_INTERVAL_MS, MAX_EVACUATION_MS);
  }

  void recordLatencyReduction(long nowMs, boolean transientCause) {
    recordFailedIncrease(nowMs);
    if (!transientCause) {
      refillIntervalMs = Math.max(refillIntervalMs, MIN_UNHEALTHY_REFILL_INTERVAL_MS);
    }
  }

  void recordFailedIncrease(long nowMs) {
    if (increaseTimeMs != null) {
      refillIntervalMs =
          nowMs - increaseTimeMs < MAX_REFILL_INTERVAL_MS
              ? Math.min(MAX_REFILL_INTERVAL_MS, 2 * refillIntervalMs)
              : STEP_INTERVAL_MS;
      increaseTimeMs = null;
    }
  }
}
