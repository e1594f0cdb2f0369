package io.tidelog.broker.share;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.share.DeliveryWindow.Acknowledgement;
import io.tidelog.broker.share.DeliveryWindow.AvailableRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.common.errors.InvalidRecordStateException;
import org.apache.kafka.coordinator.group.ShareGroupAutoOffsetResetStrategy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DeliveryWindowTest {
  private static final int OFFSET_COUNT = 400;
  private static final int DELIVERY_LIMIT = 4;
  private static final ShareGroupPolicy POLICY =
      new ShareGroupPolicy(
          1000, DELIVERY_LIMIT, 50, false, true, ShareGroupAutoOffsetResetStrategy.latest());

  private DeliveryWindow window = new DeliveryWindow(0, new byte[0]);

  // The reference, with one element for each offset.
  private final int[] failureCounts = new int[OFFSET_COUNT + 1];
  private final String[] holders = new String[OFFSET_COUNT + 1];
  private final long[] deadlinesNs = new long[OFFSET_COUNT + 1];
  private final BitSet completed = new BitSet();

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithAStateForEachOffset(int seed) {
    var random = new Random(seed);
    for (long nowNs = 0; window.getStartOffset() < OFFSET_COUNT - 100; nowNs += 20_000_000) {
      String memberId = "member" + random.nextInt(2);
      switch (random.nextInt(20)) {
        case 0 -> {
          window = new DeliveryWindow(window.getStartOffset(), window.encodeRuns());
          Arrays.fill(holders, null);
        }
        case 1 -> {
          window.releaseLocks(memberId, POLICY);
          listOffsets()
              .filter(offset -> memberId.equals(holders[offset]))
              .forEach(this::failDelivery);
        }
        case 2, 3 -> {
          long timeNs = nowNs;
          window.expireLocks(nowNs, POLICY);
          listOffsets()
              .filter(offset -> holders[offset] != null && deadlinesNs[offset] <= timeNs)
              .forEach(this::failDelivery);
        }
        case 4, 5, 6, 7, 8, 9 -> acquireRange(random, memberId, nowNs);
        default -> acknowledgeRange(random, memberId, nowNs);
      }
      int startOffset = completed.nextClearBit(0);
      assertEquals(startOffset, window.getStartOffset());
      assertEquals(completed.cardinality() - startOffset, window.countCompletedOffsets());
      assertEquals(Arrays.stream(holders).anyMatch(Objects::nonNull), window.hasLocks());
    }
  }

  @Test
  void stopsAtTheLockLimitUntilTheFirstRecordIsFinished() {
    window.acquireOffsets(0, 50, "member", 0);
    window.acknowledgeOffsets(
        List.of(new Acknowledgement(1, 49, List.of(AcknowledgeType.ACCEPT.id))),
        "member",
        0,
        POLICY);
    assertNull(window.findAvailableRange(0, POLICY));

    window.acknowledgeOffsets(
        List.of(new Acknowledgement(0, 0, List.of(AcknowledgeType.REJECT.id))),
        "member",
        0,
        POLICY);

    assertEquals(
        new AvailableRange(50, Long.MAX_VALUE, 0, 50), window.findAvailableRange(0, POLICY));
  }

  @Test
  void deliversFailingRecordsInSmallerSetsAndFinallyAlone() {
    List<Integer> maxCounts = new ArrayList<>();
    for (int attempt = 1; attempt < DELIVERY_LIMIT; attempt++) {
      window.acquireOffsets(0, 40, "member", 0);
      window.expireLocks(0, POLICY);
      maxCounts.add(window.findAvailableRange(0, POLICY).maxCount());
    }

    assertEquals(List.of(40, 20, 1), maxCounts);
  }

  private void acquireRange(Random random, String memberId, long nowNs) {
    int firstOffset =
        listOffsets()
            .filter(offset -> !completed.get(offset) && holders[offset] == null)
            .findFirst()
            .orElseThrow();
    AvailableRange range = window.findAvailableRange(0, POLICY);
    if (range == null) {
      assertTrue(firstOffset >= window.getStartOffset() + POLICY.maxLockCount());
      return;
    }
    assertEquals(firstOffset, range.startOffset());
    int endOffset = firstOffset + 1 + random.nextInt(range.maxCount());
    if (random.nextInt(10) == 0) {
      window.skipOffsets(firstOffset, endOffset);
      completed.set(firstOffset, endOffset);
      return;
    }
    window.acquireOffsets(firstOffset, endOffset, memberId, nowNs + POLICY.getLockDurationNs());
    for (int offset = firstOffset; offset < endOffset; offset++) {
      assertEquals(failureCounts[offset], range.failureCount());
      assertTrue(holders[offset] == null && !completed.get(offset));
      holders[offset] = memberId;
      deadlinesNs[offset] = nowNs + POLICY.getLockDurationNs();
    }
  }

  private void acknowledgeRange(Random random, String memberId, long nowNs) {
    int startOffset = completed.nextClearBit(0);
    int firstOffset = Math.max(0, startOffset - 2 + random.nextInt(random.nextBoolean() ? 3 : 50));
    int count = 1 + random.nextInt(8);
    List<Byte> types =
        random.ints(random.nextBoolean() ? 1 : count, 0, 5).mapToObj(type -> (byte) type).toList();
    Runnable acknowledgement =
        () ->
            window.acknowledgeOffsets(
                List.of(new Acknowledgement(firstOffset, firstOffset + count - 1L, types)),
                memberId,
                nowNs,
                POLICY);
    if (!IntStream.range(Math.max(firstOffset, startOffset), firstOffset + count)
        .allMatch(offset -> memberId.equals(holders[offset]))) {
      assertThrows(InvalidRecordStateException.class, acknowledgement::run);
      return;
    }
    acknowledgement.run();
    for (int offset = Math.max(firstOffset, startOffset); offset < firstOffset + count; offset++) {
      byte type = types.get((offset - firstOffset) % types.size());
      if (type == AcknowledgeType.RELEASE.id) {
        failDelivery(offset);
      } else if (type == AcknowledgeType.RENEW.id) {
        deadlinesNs[offset] = nowNs + POLICY.getLockDurationNs();
      } else {
        holders[offset] = null;
        completed.set(offset);
      }
    }
  }

  private void failDelivery(int offset) {
    holders[offset] = null;
    completed.set(offset, ++failureCounts[offset] == DELIVERY_LIMIT);
  }

  private static IntStream listOffsets() {
    return IntStream.range(0, OFFSET_COUNT);
  }
}
