package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.group.GroupStateLimit.Growth;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.log.api.StateUsage;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.apache.kafka.coordinator.group.GroupBudget;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.StateSize;
import org.junit.jupiter.api.Test;

class GroupStateLimitTest {
  private static final String GROUP_ID = "reader";
  private static final long RING_BYTES = 16 << 20;
  private static final long GROUP_BYTES = 1 << 20;

  private int refusalCount;
  private boolean heapHasCapacity = true;
  private boolean walHasCapacity = true;
  private ReadablePartition.Status status = ReadablePartition.Status.ACTIVE;

  @Test
  void refusesOffsetsBeyondWhatTheOtherStateLeavesOfTheRing() {
    GroupStateLimit limit = createLimit(createUsage((4 << 20) - 100_000));

    assertTrue(limit.hasCapacity(GROUP_ID, Growth.OFFSETS, new StateSize(100_000, 0)));
    assertFalse(limit.hasCapacity(GROUP_ID, Growth.OFFSETS, new StateSize(100_001, 0)));
    assertEquals(1, refusalCount);
  }

  @Test
  void admitsMembersAndSmallCommitsAfterATakeoverHasFilledTheRing() {
    GroupStateLimit limit = createLimit(createUsage(RING_BYTES / 3 - GROUP_BYTES));

    assertTrue(limit.hasCapacity(GROUP_ID, Growth.OFFSETS, new StateSize(1_000, 0)));
    assertTrue(limit.hasCapacity(GROUP_ID, Growth.MEMBERSHIP, new StateSize(100_000, 0)));
  }

  @Test
  void admitsOnlyMembersAndSmallCommitsWhileStateFillsTheHeap() {
    heapHasCapacity = false;
    GroupStateLimit limit = createLimit(createUsage(0));

    assertFalse(limit.hasCapacity(GROUP_ID, Growth.OFFSETS, new StateSize(100_000, 0)));
    assertTrue(limit.hasCapacity(GROUP_ID, Growth.OFFSETS, new StateSize(1_000, 0)));
    assertTrue(limit.hasCapacity(GROUP_ID, Growth.MEMBERSHIP, new StateSize(100_000, 0)));
  }

  @Test
  void admitsOffsetsBetweenTwoWals() {
    GroupStateLimit limit = createLimit(StateUsage.EMPTY);

    assertTrue(limit.hasCapacity(GROUP_ID, Growth.OFFSETS, new StateSize(100_000, 0)));
  }

  @Test
  void hasNoSpareCapacityNearALimitOrDuringAMove() {
    int index = CoordinatorTopic.getPartitionIndex(GROUP_ID);
    assertTrue(createLimit(createUsage(0)).hasSpareCapacity(index));
    assertFalse(createLimit(createUsage((4 << 20) - 1000)).hasSpareCapacity(index));

    walHasCapacity = false;
    assertFalse(createLimit(createUsage(0)).hasSpareCapacity(index));

    walHasCapacity = true;
    status = ReadablePartition.Status.PAUSED;
    assertFalse(createLimit(createUsage(0)).hasSpareCapacity(index));
  }

  private static StateUsage createUsage(long producerBytes) {
    return new StateUsage(
        RING_BYTES, 1, producerBytes + GROUP_BYTES, producerBytes, 0, 0, GROUP_BYTES);
  }

  private GroupStateLimit createLimit(StateUsage usage) {
    int index = CoordinatorTopic.getPartitionIndex(GROUP_ID);
    LeaderPartition partition =
        createStub(
            LeaderPartition.class,
            Map.of(
                "getKeyedSizeBytes",
                GROUP_BYTES,
                "getPartitionId",
                (long) index,
                "getStatus",
                status,
                "getLeaderEpoch",
                0));
    var limit =
        new GroupStateLimit(
            () -> RING_BYTES / 6,
            usage::computeOffsetLimitBytes,
            1L << 30,
            () -> heapHasCapacity,
            () -> walHasCapacity,
            () -> refusalCount++);
    var shard = new GroupShard(partition, createStub(GroupCoordinator.class, Map.of()));
    shard.getLoading().complete(null);
    limit.setShards(List.of(shard));
    limit.setUsage(
        index,
        createStub(
            GroupBudget.Usage.class,
            Map.of(
                "getHeapBytes", 0L, "getSmallGroupsSize", StateSize.ZERO, "isSmallGroup", false)));
    return limit;
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultsByMethodName.get(method.getName())));
  }
}
