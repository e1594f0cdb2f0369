package io.tidelog.broker.limits;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.ConfigurationException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapPlanTest {
  private static final long HEAP_BYTES = 2L << 30;
  private static final long KEY_MAP_BYTES = HEAP_BYTES / 16;
  private static final int ALLOCATION_BYTES = 4096;

  private final HeapPlan plan = new HeapPlan(HEAP_BYTES, KEY_MAP_BYTES);

  @ParameterizedTest
  @ValueSource(longs = {0, HEAP_BYTES / 4, HEAP_BYTES / 2})
  void keepsAllUsesTogetherWithinTheHeap(long stateBytes) {
    plan.addState(() -> stateBytes);
    long fixedBytes = KEY_MAP_BYTES;
    for (HeapShare share : HeapShare.values()) {
      if (share.kind == HeapShare.Kind.FIXED) {
        fixedBytes += HEAP_BYTES / share.divisor;
      } else if (share.kind == HeapShare.Kind.ELASTIC) {
        HeapAccount account = plan.openAccount(share);
        for (int tenant = 0; tenant < 20; tenant++) {
          var _ = fillAccount(account, tenant, HEAP_BYTES / share.divisor);
        }
      }
    }

    assertTrue(plan.sumUsedBytes() > plan.getPoolBytes());
    assertTrue(plan.sumUsedBytes() + fixedBytes <= HEAP_BYTES);
  }

  @Test
  void letsEachUseReachItsLimitAlone() {
    Arrays.stream(HeapShare.values())
        .filter(share -> share.kind == HeapShare.Kind.ELASTIC)
        .forEach(
            share -> {
              HeapAccount account = new HeapPlan(HEAP_BYTES, KEY_MAP_BYTES).openAccount(share);
              long limitBytes = HEAP_BYTES / share.divisor;
              assertTrue(fillAccount(account, "tenant", limitBytes) >= limitBytes, share.name());
            });
  }

  @Test
  void keepsAReserveForATenantAfterAnotherHasFilledThePool() {
    HeapAccount account = plan.openAccount(HeapShare.CLIENT_REQUESTS);
    account.addUsage("large", plan.getPoolBytes());

    assertFalse(account.admitsGrowth("large"));
    assertEquals(HEAP_BYTES / 32 / 16, fillAccount(account, "small", HEAP_BYTES));
    assertTrue(plan.hasRoomForState());
  }

  @Test
  void admitsGrowthAgainOnceStateHasMovedAway() {
    var stateBytes = new AtomicLong(plan.getPoolBytes());
    plan.addState(stateBytes::get);
    HeapAccount account = plan.openAccount(HeapShare.FETCH_SESSIONS);
    var _ = fillAccount(account, "tenant", HEAP_BYTES);
    assertFalse(account.admitsGrowth("tenant"));
    assertFalse(plan.hasRoomForState());

    stateBytes.set(0);

    assertTrue(account.admitsGrowth("tenant"));
    assertTrue(plan.hasRoomForState());
  }

  @Test
  void startsAWaitingTaskOnceAnotherTenantReleasesTheReserve() throws Exception {
    plan.addState(plan::getPoolBytes);
    HeapAccount account = plan.openAccount(HeapShare.CLIENT_REQUESTS);
    long reserveBytes = HEAP_BYTES / 32 / 8;
    try (var executor = new FairExecutor("test", 2, HEAP_BYTES, HEAP_BYTES, account)) {
      executor.addUsage("first", reserveBytes);
      executor.addUsage("second", reserveBytes);
      var started = new CompletableFuture<Boolean>();
      assertTrue(executor.trySubmitTask("third", 1, () -> started.complete(true)));
      assertTrue(executor.isBlockingTasks("third"));

      executor.addUsage("first", -reserveBytes);

      assertTrue(started.get(30, TimeUnit.SECONDS));
    }
  }

  @Test
  void refusesAHeapWithoutRoomForThePool() {
    var error = assertThrows(ConfigurationException.class, () -> new HeapPlan(48 << 20, 3 << 20));
    assertTrue(error.getMessage().contains("jvm.options"), error.getMessage());
  }

  /** Returns the bytes that {@code account} admitted. */
  private static long fillAccount(HeapAccount account, Object tenant, long limitBytes) {
    long usedBytes = 0;
    while (usedBytes < limitBytes && account.admitsGrowth(tenant)) {
      account.addUsage(tenant, ALLOCATION_BYTES);
      usedBytes += ALLOCATION_BYTES;
    }
    return usedBytes;
  }
}
