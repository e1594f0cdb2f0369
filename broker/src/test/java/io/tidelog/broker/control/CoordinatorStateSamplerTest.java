package io.tidelog.broker.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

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

  @Test
  void reportsTheHeapOfGroupsUpToTheBrokersCapacity() {
    Map<Long, StateSize> sizes = Map.of(1L, new StateSize(10, 3000), 2L, new StateSize(10, 1000));

    assertEquals(Map.of(1L, 3000L, 2L, 1000L), CoordinatorStateSampler.limitHeapSizes(sizes, 8000));
    assertEquals(Map.of(1L, 1500L, 2L, 500L), CoordinatorStateSampler.limitHeapSizes(sizes, 2000));
  }
}
