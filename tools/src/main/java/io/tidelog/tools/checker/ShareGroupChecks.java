package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.ShareDelivery;
import io.tidelog.tools.checker.Event.ShareStartOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks what one share group with read_committed has received of one partition. */
record ShareGroupChecks(
    Event.ShareSubscription subscription, ObservedLog log, Violations<Anomaly> violations) {
  void checkDeliveries(List<ShareDelivery> deliveries, List<Event.FaultFreePeriod> periods) {
    Map<Long, List<ShareDelivery>> deliveriesByOffset =
        deliveries.stream().collect(Collectors.groupingBy(delivery -> delivery.entry().offset()));
    for (long offset : log.committedValuesByOffset().keySet()) {
      if (deliveriesByOffset.getOrDefault(offset, List.of()).stream()
          .allMatch(ShareDelivery::released)) {
        violations.addViolation(
            Anomaly.UNSEEN_WRITE,
            "%s never accepted offset=%d of %s",
            subscription.group(),
            offset,
            log.partition());
      }
    }
    long faultFreeEndNs =
        periods.stream().mapToLong(Event.FaultFreePeriod::endNs).min().orElse(Long.MIN_VALUE);
    for (List<ShareDelivery> repetitions : deliveriesByOffset.values()) {
      for (ShareDelivery delivery : repetitions) {
        checkContent(delivery);
        checkEarlierAcknowledgements(delivery, repetitions);
        if (subscription.keepsConnections()
            && delivery.receiptNs() < faultFreeEndNs
            && delivery.deliveryCount()
                > 1 + repetitions.stream().filter(ShareDelivery::released).count()) {
          violations.addViolation(
              Anomaly.WRONG_DELIVERY_COUNT,
              "%s counts a delivery that only a move has ended",
              delivery);
        }
      }
    }
  }

  /** {@code queries} are those of one client, in order. */
  void checkStartOffsets(List<ShareStartOffset> queries) {
    for (int index = 1; index < queries.size(); index++) {
      if (queries.get(index).offset() < queries.get(index - 1).offset()) {
        violations.addViolation(
            Anomaly.LOST_ACKNOWLEDGEMENT,
            "%s follows %s",
            queries.get(index),
            queries.get(index - 1));
      }
    }
  }

  private void checkContent(ShareDelivery delivery) {
    Long valueId = delivery.entry().valueId();
    long offset = delivery.entry().offset();
    if (!valueId.equals(log.committedValuesByOffset().get(offset))) {
      violations.addViolation(
          valueId.equals(log.valuesByOffset().get(offset))
              ? Anomaly.ABORTED_READ
              : Anomaly.UNCOMMITTED_READ,
          "%s",
          delivery);
    }
  }

  private void checkEarlierAcknowledgements(
      ShareDelivery delivery, List<ShareDelivery> repetitions) {
    for (ShareDelivery earlier : repetitions) {
      if (earlier.outcome() == Outcome.SUCCEEDED
          && earlier.endNs() < delivery.earliestNs()
          && (!earlier.released() || delivery.deliveryCount() <= earlier.deliveryCount())) {
        violations.addViolation(Anomaly.LOST_ACKNOWLEDGEMENT, "%s follows %s", delivery, earlier);
      }
    }
  }
}
