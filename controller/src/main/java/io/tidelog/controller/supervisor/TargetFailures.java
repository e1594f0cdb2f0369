package io.tidelog.controller.supervisor;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The target WALs of recently aborted attempts. Confined to the supervisor's scheduler. */
final class TargetFailures {
  /** How long after an abort its target is avoided. */
  private static final long BACKOFF_MS = 2_000;

  /**
   * How long takeovers and drains avoid that target, unless it accepts another handoff. One attempt
   * takes 3 s.
   */
  private static final long FAILURE_EXPIRY_MS = 30_000;

  private final Map<Long, Long> backoffEndMsByWalEpoch = new HashMap<>();
  private final Map<Long, Long> failureExpiryMsByWalEpoch = new HashMap<>();
  private final Set<Long> repeatedlyFailedWalEpochs = new HashSet<>();

  boolean isBackedOff(long walEpoch) {
    return backoffEndMsByWalEpoch.containsKey(walEpoch);
  }

  boolean hasFailedRecently(long walEpoch) {
    return failureExpiryMsByWalEpoch.containsKey(walEpoch);
  }

  Set<Long> getFailedWalEpochs() {
    return Set.copyOf(failureExpiryMsByWalEpoch.keySet());
  }

  boolean hasFailedRepeatedly(long walEpoch) {
    return repeatedlyFailedWalEpochs.contains(walEpoch);
  }

  /** The aborts within one backoff count as one failure. */
  void recordFailure(long walEpoch, long nowMs) {
    if (hasFailedRecently(walEpoch) && !isBackedOff(walEpoch)) {
      repeatedlyFailedWalEpochs.add(walEpoch);
    }
    backoffEndMsByWalEpoch.put(walEpoch, nowMs + BACKOFF_MS);
    failureExpiryMsByWalEpoch.put(walEpoch, nowMs + FAILURE_EXPIRY_MS);
  }

  void recordSuccess(long walEpoch) {
    failureExpiryMsByWalEpoch.remove(walEpoch);
  }

  void removeExpiredFailures(long nowMs) {
    backoffEndMsByWalEpoch.values().removeIf(endMs -> endMs <= nowMs);
    failureExpiryMsByWalEpoch.values().removeIf(endMs -> endMs <= nowMs);
    repeatedlyFailedWalEpochs.retainAll(failureExpiryMsByWalEpoch.keySet());
  }
}
