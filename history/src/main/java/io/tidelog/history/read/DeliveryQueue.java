package io.tidelog.history.read;

import io.tidelog.common.Scheduler;
import io.tidelog.history.api.ReadResult;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the results of cold reads to the {@link ReadRateLimit}. The cache can have many seconds of
 * a replay, so a limit on the store's requests alone would act too late. Confined to the scheduler.
 */
final class DeliveryQueue {
  /** A smaller result does not wait behind those of a replay. */
  private static final int MIN_BULK_BYTES = 64 << 10;

  private final Scheduler scheduler;
  private final ReadRateLimit.Pacer pacer;
  private final LinkedHashMap<CompletableFuture<ReadResult>, ReadResult> deliveries =
      new LinkedHashMap<>();
  private boolean running;

  DeliveryQueue(Scheduler scheduler, ReadRateLimit rateLimit) {
    this.scheduler = scheduler;
    pacer = rateLimit.createPacer();
  }

  /** Completes {@code read}. If it is cancelled first, {@code result} is released at once. */
  void submitDelivery(ReadResult result, CompletableFuture<ReadResult> read) {
    if (result.batches().readableBytes() < MIN_BULK_BYTES) {
      completeRead(read, result);
      return;
    }
    deliveries.put(read, result);
    var _ =
        read.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                scheduler.execute(() -> cancelDelivery(read));
              }
            });
    if (!running) {
      runDeliveries();
    }
  }

  private void cancelDelivery(CompletableFuture<ReadResult> read) {
    ReadResult result = deliveries.remove(read);
    if (result != null) {
      result.batches().release();
    }
  }

  private void runDeliveries() {
    running = true;
    while (!deliveries.isEmpty()) {
      long delayNs = pacer.computeDelayNs();
      if (delayNs > 0) {
        scheduler.scheduleNs(delayNs, this::runDeliveries);
        return;
      }
      var delivery = deliveries.pollFirstEntry();
      pacer.chargeBytes(delivery.getValue().batches().readableBytes());
      completeRead(delivery.getKey(), delivery.getValue());
    }
    running = false;
  }

  private static void completeRead(CompletableFuture<ReadResult> read, ReadResult result) {
    if (!read.complete(result)) {
      result.batches().release();
    }
  }
}
