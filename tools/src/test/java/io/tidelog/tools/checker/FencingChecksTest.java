package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Anomaly.FALSE_FENCING;

import io.tidelog.tools.checker.Event.TransactionOperation;
import org.junit.jupiter.api.Test;

/** The check that every fencing of a transactional producer has a cause. */
class FencingChecksTest extends TraceFixture {
  @Test
  void detectsFencingBeforeTheTransactionTimeoutDuringAFault() {
    trace.addEvent(new Event.Fault("kill broker", "broker-0", 0, 60 * SECOND_NS));
    addInitialization("producer", false);
    addFencing(3, 63);
    assertAnomalies();
    addFencing(3, 62);
    assertAnomalies(FALSE_FENCING);
  }

  @Test
  void acceptsFencingOnlyByAnAbandonedInitializationOfTheSameId() {
    addFencing(4, 5);
    addInitialization("other-producer", true);
    assertAnomalies(FALSE_FENCING);
    addInitialization("producer", true);
    assertAnomalies();
  }

  @Test
  void acceptsLateInitializationOnlyWhileAFaultCanDelayIt() {
    addInitialization("producer", true);
    addFencing(40, 41);
    assertAnomalies(Anomaly.LATE_FENCING);
    trace.addEvent(new Event.Fault("pause broker", "broker-0", 0, 39 * SECOND_NS));
    assertAnomalies();
  }

  private void addInitialization(String producer, boolean resent) {
    trace.addEvent(
        new Event.TransactionCall(
            producer,
            PARTITION.topic(),
            TransactionOperation.INITIALIZE,
            0,
            3 * SECOND_NS,
            true,
            resent,
            false));
  }

  private void addFencing(long startSeconds, long endSeconds) {
    trace.addEvent(
        new Event.Fencing(
            "producer",
            "ProducerFencedException",
            startSeconds * SECOND_NS,
            endSeconds * SECOND_NS));
  }
}
