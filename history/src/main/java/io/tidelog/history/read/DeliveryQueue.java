package io.tidelog.history.read;

import io.tidelog.common.Scheduler;
import io.tidelog.history.api.ReadResult;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the results of cold reads to the {@link ReadRateLimit}. The cache can have many seconds of
 * a replay, so a limit on the store's requests alone would act too late. Confined to the scheduler.
 */
final class DeliveryQueue {
  /** A smaller result does not wait behind those of a replay. */
  private static final int MIN_BULK_BYTES = 64 << 10;

  /** Equal only to itself, because the hash code of a result would read all of its bytes. */
  private static final class Delivery {
    final ReadResult result;
    final CompletableFuture<ReadResult> read;

    Delivery(ReadResult result, CompletableFuture<ReadResult> read) {
      this.result = result;
      this.read = read;
    }

    void completeRead() {
      if (!read.complete(result)) {
        result.batches().release();
      }
    }
  }

  private final Scheduler scheduler;
  private final ReadRateLimit.Pacer pacer;
  private final WeightedReadQueue<Delivery> deliveries;
  private boolean running;

  DeliveryQueue(Scheduler scheduler, ReadRateLimit rateLimit) {
    this.scheduler = scheduler;
    deliveries = new WeightedReadQueue<>(rateLimit);
    pacer = rateLimit.createPacer();
  }

  /** Completes {@code read}. If it is cancelled first, {@code result} is released at once. */
  void submitDelivery(ReadResult result, CompletableFuture<ReadResult> read, Requester requester) {
    var delivery = new Delivery(result, read);
    if (result.batches().readableBytes() < MIN_BULK_BYTES) {
      delivery.completeRead();
      return;
    }
    deliveries.addRead(
        delivery, result.batches().readableBytes(), requester.ingestBytesPerSecond());
    var _ =
        read.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                scheduler.execute(() -> cancelDelivery(delivery));
              }
            });
    if (!running) {
      runDeliveries();
    }
  }

  private void cancelDelivery(Delivery delivery) {
    if (deliveries.removeRead(delivery)) {
      delivery.result.batches().release();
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
      Delivery delivery = deliveries.selectNextRead();
      var _ = deliveries.removeRead(delivery);
      pacer.chargeBytes(delivery.result.batches().readableBytes());
      delivery.completeRead();
    }
    running = false;
  }
}
