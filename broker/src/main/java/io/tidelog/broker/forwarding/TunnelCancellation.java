package io.tidelog.broker.forwarding;

import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Holds the unanswered writes of a closed {@link Tunnel}, which may still reach the peer. They fail
 * in their order, once the peer has confirmed the tunnel's cancellation or they are obsolete. No
 * timeout ends the wait. Confined to the scheduler.
 */
final class TunnelCancellation {
  private static final long CHECK_INTERVAL_MS = 20;
  private static final long RETRY_INTERVAL_MS = 100;

  private record HeldCall(BooleanSupplier isObsolete, Runnable fail) {}

  private final Scheduler scheduler;
  private final Supplier<CompletableFuture<Void>> sendCancellation;
  private final ArrayDeque<HeldCall> calls = new ArrayDeque<>();
  private boolean confirmed;

  TunnelCancellation(Scheduler scheduler, Supplier<CompletableFuture<Void>> sendCancellation) {
    this.scheduler = scheduler;
    this.sendCancellation = sendCancellation;
  }

  /** Precedes {@link #startCancellation}, or adds to calls that are still held. */
  void holdCall(BooleanSupplier isObsolete, Runnable fail) {
    calls.add(new HeldCall(isObsolete, fail));
  }

  boolean holdsCalls() {
    return !calls.isEmpty();
  }

  void startCancellation() {
    checkPeriodically();
    sendUntilConfirmed();
  }

  private void sendUntilConfirmed() {
    if (!calls.isEmpty()) {
      scheduler.onCompletion(
          sendCancellation.get(),
          _ -> confirmCancellation(),
          error -> {
            // Release 0.4.0 cannot confirm it, and would stall its clients until its upgrade.
            if (RpcException.isUnknownMethod(Completions.unwrapFailure(error))) {
              confirmCancellation();
            } else {
              scheduler.scheduleMs(RETRY_INTERVAL_MS, this::sendUntilConfirmed);
            }
          });
    }
  }

  private void confirmCancellation() {
    confirmed = true;
    failCalls();
  }

  private void checkPeriodically() {
    failCalls();
    if (!calls.isEmpty()) {
      scheduler.scheduleMs(CHECK_INTERVAL_MS, this::checkPeriodically);
    }
  }

  private void failCalls() {
    while (!calls.isEmpty() && (confirmed || calls.getFirst().isObsolete().getAsBoolean())) {
      calls.removeFirst().fail().run();
    }
  }
}
