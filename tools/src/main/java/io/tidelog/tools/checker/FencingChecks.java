package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Fault;
import io.tidelog.tools.checker.Event.Fencing;
import io.tidelog.tools.checker.Event.TransactionCall;
import io.tidelog.tools.checker.Event.TransactionOperation;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Checks that a producer is fenced only by its transaction's timeout, or by an InitProducerId
 * request that a client abandoned and that took effect later.
 */
record FencingChecks(ClientTrace trace, Violations<Anomaly> violations) {
  /** The default transaction.timeout.ms of both client libraries. */
  private static final long TRANSACTION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

  /** Allows for TCP's retransmission backoff after the fault that delayed a request has ended. */
  private static final long MAX_DELIVERY_DELAY_NS = TimeUnit.SECONDS.toNanos(15);

  void runChecks() {
    List<TransactionCall> abandonedCalls =
        trace.getEvents(TransactionCall.class).stream()
            .filter(call -> call.operation() == TransactionOperation.INITIALIZE && call.resent())
            .toList();
    for (Fencing fencing : trace.getEvents(Fencing.class)) {
      if (fencing.endNs() - fencing.startNs() >= TRANSACTION_TIMEOUT_NS) {
        continue;
      }
      List<TransactionCall> earlierCalls =
          abandonedCalls.stream()
              .filter(
                  call ->
                      call.producer().equals(fencing.producer())
                          && call.startNs() <= fencing.endNs())
              .toList();
      if (earlierCalls.isEmpty()) {
        violations.addViolation(Anomaly.FALSE_FENCING, "%s", fencing);
      } else if (earlierCalls.stream().noneMatch(call -> isWithinDeliveryDelay(call, fencing))) {
        violations.addViolation(Anomaly.LATE_FENCING, "%s", fencing);
      }
    }
  }

  private boolean isWithinDeliveryDelay(TransactionCall call, Fencing fencing) {
    long delayEndNs =
        trace.getEvents(Fault.class).stream()
            .filter(fault -> fault.startNs() <= call.endNs())
            .mapToLong(Fault::endNs)
            .reduce(call.endNs(), Math::max);
    return fencing.startNs() <= delayEndNs + MAX_DELIVERY_DELAY_NS;
  }
}
