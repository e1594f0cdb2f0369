package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;
import static io.tidelog.tools.checker.Event.Outcome.UNKNOWN;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShareGroupChecksTest extends TraceFixture {
  @BeforeEach
  void acceptAllButTheLastRecord() {
    addValidLog();
    trace.addEvent(new Event.ShareSubscription("group", List.of(PARTITION), true));
    addDelivery(0, 1, 10, false, SUCCEEDED);
    addDelivery(1, 1, 10, false, UNKNOWN);
    addDelivery(2, 1, 10, true, SUCCEEDED);
  }

  @Test
  void reportsAReleasedRecordUntilItIsAccepted() {
    assertAnomalies(Anomaly.UNSEEN_WRITE);
    addDelivery(2, 2, 20, false, SUCCEEDED);
    assertAnomalies();
  }

  @Test
  void allowsARedeliveryOnlyWithoutAnEarlierConfirmation() {
    addDelivery(2, 2, 20, false, SUCCEEDED);
    addDelivery(1, 1, 20, false, SUCCEEDED);
    addDelivery(0, 1, 11, false, UNKNOWN);
    assertAnomalies();
    addDelivery(0, 1, 20, false, UNKNOWN);
    assertAnomalies(Anomaly.LOST_ACKNOWLEDGEMENT);
  }

  @Test
  void reportsAForgottenRelease() {
    addDelivery(2, 1, 20, false, SUCCEEDED);
    assertAnomalies(Anomaly.LOST_ACKNOWLEDGEMENT);
  }

  @Test
  void reportsAStartOffsetThatDecreases() {
    addDelivery(2, 2, 20, false, SUCCEEDED);
    LongStream.of(1, 3, 2)
        .forEach(
            offset -> trace.addEvent(new Event.ShareStartOffset("group", PARTITION, offset, 30)));
    assertAnomalies(Anomaly.LOST_ACKNOWLEDGEMENT);
  }

  @Test
  void reportsAnAdditionalCountOnlyWithoutFaults() {
    addDelivery(2, 3, 20, false, SUCCEEDED);
    assertAnomalies();
    trace.addEvent(new Event.FaultFreePeriod(0, 100));
    assertAnomalies(Anomaly.WRONG_DELIVERY_COUNT);
  }

  @Test
  void reportsARecordThatTheLogLacks() {
    addDelivery(2, 2, 20, false, SUCCEEDED);
    addDelivery(3, 1, 20, false, SUCCEEDED);
    assertAnomalies(Anomaly.UNCOMMITTED_READ);
  }

  private void addDelivery(
      long offset, int deliveryCount, long earliestNs, boolean released, Event.Outcome outcome) {
    trace.addEvent(
        new Event.ShareDelivery(
            "group",
            PARTITION,
            new Event.Entry(offset, 100 + offset),
            deliveryCount,
            earliestNs,
            earliestNs + 1,
            released,
            outcome,
            earliestNs + 2));
  }
}
