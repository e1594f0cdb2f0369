package io.tidelog.history.read;

import io.tidelog.common.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds the results of cold reads to the {@link ReadRateLimit}. The cache can have many seconds of
 * a replay, so a limit on the store's requests alone would act too late. Confined to the scheduler.
 */
final class DeliveryQueue {
  /** A smaller result does not wait behind those of a replay. */
  private static final int MIN_BULK_BYTES = 64 << 10;

  private record Delivery(int sizeBytes, Runnable action) {}

  private final Scheduler scheduler;
  private final ReadRateLimit.Pacer pacer;
  private final Deque<Delivery> deliveries = new ArrayDeque<>();

  DeliveryQueue(Scheduler scheduler, ReadRateLimit rateLimit) {
    this.scheduler = scheduler;
    pacer = rateLimit.createPacer();
  }

  void submitDelivery(int sizeBytes, Runnable action) {
    if (sizeBytes < MIN_BULK_BYTES) {
      action.run();
      return;
    }
    deliveries.add(new Delivery(sizeBytes, action));
    if (deliveries.size() == 1) {
      runDeliveries();
    }
  }

  private void runDeliveries() {
    while (!deliveries.isEmpty()) {
      long delayNs = pacer.computeDelayNs();
      if (delayNs > 0) {
        scheduler.scheduleNs(delayNs, this::runDeliveries);
        return;
      }
      pacer.chargeBytes(deliveries.getFirst().sizeBytes());
      deliveries.getFirst().action().run();
      deliveries.removeFirst();
    }
  }
}
