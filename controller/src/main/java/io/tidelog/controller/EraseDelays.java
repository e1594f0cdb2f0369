package io.tidelog.controller;

import io.tidelog.metadata.model.Broker;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The erase delays that the running brokers have reported in one term, and the limit that they
 * impose on the grace period of deletions. Confined to the state's scheduler.
 */
final class EraseDelays {
  private final Map<Long, Long> delaysMsByBrokerEpoch = new HashMap<>();
  private Set<Long> runningEpochs = Set.of();
  private long minNewDeletionId;
  private long maxGraceMs;

  /** The highest limit so far, which is unknown after an election. Is 0 if there has been none. */
  private long highestLimitMs;

  /** {@code storedGraceMs} is the limit until brokers report, unless it is 0. */
  EraseDelays(long storedGraceMs) {
    maxGraceMs = storedGraceMs > 0 ? storedGraceMs : Long.MAX_VALUE;
    highestLimitMs = storedGraceMs > 0 ? Long.MAX_VALUE : 0;
  }

  /** Must be called after each registration and before {@link #recordDelay}. */
  void updateBrokers(Collection<Broker> brokers, long stateVersion) {
    Set<Long> epochs =
        brokers.stream()
            .filter(Broker::isRunning)
            .map(Broker::brokerEpoch)
            .collect(Collectors.toSet());
    if (runningEpochs.isEmpty() || !epochs.containsAll(runningEpochs)) {
      minNewDeletionId = stateVersion + 1;
    }
    runningEpochs = epochs;
  }

  void recordDelay(long brokerEpoch, long delayMs) {
    delaysMsByBrokerEpoch.put(brokerEpoch, delayMs);
    delaysMsByBrokerEpoch.keySet().retainAll(runningEpochs);
    if (!delaysMsByBrokerEpoch.isEmpty()) {
      long maxDelayMs = Collections.max(delaysMsByBrokerEpoch.values());
      maxGraceMs =
          delaysMsByBrokerEpoch.size() == runningEpochs.size()
              ? maxDelayMs
              : Math.max(maxGraceMs, maxDelayMs);
      if (maxGraceMs < Long.MAX_VALUE) {
        highestLimitMs = Math.max(highestLimitMs, maxGraceMs);
      }
    }
  }

  /**
   * The grace period overlaps the erase delay, so it cannot be longer without missing the deadline.
   * A lower limit applies only once every running broker has it.
   */
  long getMaxGraceMs() {
    return maxGraceMs;
  }

  /**
   * Returns the limit for pending deletions. They keep their period when the limit falls, which may
   * be a mistake in one broker's settings. Only a cluster's first limit shortens them.
   */
  long getMaxPendingGraceMs() {
    return highestLimitMs > 0 ? highestLimitMs : Long.MAX_VALUE;
  }

  /**
   * Returns the id from which deletions get the current limit even if it has fallen since: every
   * broker that has run since then is still running, and may have reported late. Is 0 if unknown.
   */
  long getMinNewDeletionId() {
    return minNewDeletionId;
  }

  /** Returns 0 before the first report. */
  long getMinDelayMs() {
    return delaysMsByBrokerEpoch.values().stream().min(Long::compare).orElse(0L);
  }
}
