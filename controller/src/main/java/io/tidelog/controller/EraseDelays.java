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
  private long maxGraceMs;

  /** The highest limit so far, which is unknown after an election. Is 0 if there has been none. */
  private long highestLimitMs;

  /** {@code storedGraceMs} is the limit until brokers report, unless it is 0. */
  EraseDelays(long storedGraceMs) {
    maxGraceMs = storedGraceMs > 0 ? storedGraceMs : Long.MAX_VALUE;
    highestLimitMs = storedGraceMs > 0 ? Long.MAX_VALUE : 0;
  }

  void recordDelay(long brokerEpoch, long delayMs, Collection<Broker> brokers) {
    Set<Long> runningEpochs =
        brokers.stream()
            .filter(Broker::isRunning)
            .map(Broker::brokerEpoch)
            .collect(Collectors.toSet());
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

  /** Returns 0 before the first report. */
  long getMinDelayMs() {
    return delaysMsByBrokerEpoch.values().stream().min(Long::compare).orElse(0L);
  }
}
