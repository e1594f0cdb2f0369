package io.tidelog.log;

import io.tidelog.log.state.PartitionState;
import java.util.Comparator;
import java.util.List;

/** Bounds the producer state of one WAL in age and in bytes. Guarded by the log's lock. */
final class ProducerExpiry {
  /** Each tail is scanned once in this many seconds. */
  private static final int SWEEP_PERIOD_SECONDS = 600;

  private final LogContext context;
  private final int expirationSeconds;
  private final int periodSeconds;
  private int elapsedSeconds;

  ProducerExpiry(LogContext context) {
    this.context = context;
    expirationSeconds =
        Math.ceilDiv(context.getSetting(LogSettings.PRODUCER_EXPIRATION_MS), 1000) + 1;
    periodSeconds = Math.min(SWEEP_PERIOD_SECONDS, expirationSeconds);
  }

  /**
   * Counts one second. Above {@code budgetBytes}, the largest tables lose their least recently used
   * half.
   */
  void advanceSecond(List<WalTail> tails, long budgetBytes) {
    elapsedSeconds++;
    long totalBytes = 0;
    for (WalTail tail : tails) {
      tail.state.advanceTime(1);
      if ((tail.key.partitionId() + elapsedSeconds) % periodSeconds == 0) {
        tail.state.expireProducers(expirationSeconds);
      }
      totalBytes += tail.state.getProducerSizeBytes();
    }
    if (totalBytes <= budgetBytes) {
      return;
    }
    context.countEvent(LogEvent.PRODUCERS_EVICTED);
    List<PartitionState> largestFirst =
        tails.stream()
            .map(tail -> tail.state)
            .sorted(Comparator.comparingLong(PartitionState::getProducerSizeBytes).reversed())
            .toList();
    for (int index = 0; index < largestFirst.size() && totalBytes > budgetBytes; index++) {
      PartitionState state = largestFirst.get(index);
      totalBytes -= state.getProducerSizeBytes();
      state.expireProducers(state.getMedianProducerIdleSeconds());
      totalBytes += state.getProducerSizeBytes();
    }
  }
}
