package io.tidelog.broker.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.CoordinatorState;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.coordinator.group.StateSize;
import org.junit.jupiter.api.Test;

class CoordinatorStateSamplerTest {
  private static final StateSize CAPACITY = new StateSize(128 << 20, 256 << 20);

  @Test
  void reportsTheLargerShareOfEachPartition() {
    assertEquals(
        Map.of(1L, 7000L, 2L, 1000L),
        CoordinatorStateSampler.convertSizes(
            Map.of(1L, new StateSize(1000, 14_000), 2L, new StateSize(1000, 1100)), CAPACITY));
  }

  @Test
  void reportsExistingStateAboveTheHeapCapacityAsExactlyFull() {
    Map<Long, StateSize> sizes =
        LongStream.range(0, 50)
            .boxed()
            .collect(Collectors.toMap(id -> id, _ -> new StateSize(450_000, 6_500_000)));

    assertEquals(
        CAPACITY.storedBytes(),
        CoordinatorStateSampler.convertSizes(sizes, CAPACITY).values().stream()
            .mapToLong(CoordinatorState::roundSize)
            .sum());
  }

  /** Both brokers have the same WAL, and the source has eight times the heap of the target. */
  @Test
  @ExpectedFailure(bug = "guards-7")
  void reportsGroupsThatExceedTheHeapOfASmallerBrokerAboveItsCapacity() {
    var sourceCapacity = new StateSize(CAPACITY.storedBytes(), 8 * CAPACITY.heapBytes());
    var smallGroups = new StateSize(40 << 20, 2 * CAPACITY.heapBytes());

    long reportedBytes =
        CoordinatorStateSampler.convertSizes(Map.of(1L, smallGroups), sourceCapacity).get(1L);
    assertTrue(reportedBytes > CAPACITY.storedBytes(), "reportedBytes=" + reportedBytes);
  }
}
