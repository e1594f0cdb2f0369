package io.tidelog.controller.supervisor;

/**
 * Tracks a cut of most brokers' connections. TCP doubles its retransmission timeout, so after the
 * cut a connection may stay silent for as long again. Not thread-safe.
 */
final class CommonOutage {
  /** By then, request timeouts have replaced the silent connections. */
  private static final long MAX_RECOVERY_MS = 30_000;

  /** The time from the start of a cut until the reports show it. */
  private static final long DETECTION_DELAY_MS = 2_000;

  private long startTimeMs;
  private long recoveryDeadlineMs = Long.MIN_VALUE;

  void recordOutage(long nowMs) {
    if (!isRecent(nowMs)) {
      startTimeMs = nowMs - DETECTION_DELAY_MS;
    }
    recoveryDeadlineMs = nowMs + Math.min(nowMs - startTimeMs, MAX_RECOVERY_MS);
  }

  /** Returns whether some connections may not have recovered yet. */
  boolean isRecent(long nowMs) {
    return nowMs < recoveryDeadlineMs;
  }
}
