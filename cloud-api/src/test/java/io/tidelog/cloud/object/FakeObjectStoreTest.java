package io.tidelog.cloud.object;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.common.ManualScheduler;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FakeObjectStoreTest extends ObjectStoreContract {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final FakeObjectStore store = new FakeObjectStore(scheduler, new Random(1));

  @Override
  protected ObjectStore getStore() {
    return store;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return scheduler.awaitResult(future);
  }

  @Test
  void appliesLatePutAfterItFailed() {
    store.setFaultProbability(FakeObjectStore.Fault.LATE_PUT, 1);
    assertFailure(Kind.UNAVAILABLE, () -> putObject("a", createContent(3)));
    assertEquals(List.of(), store.getKeys());
    scheduler.runFor(600_000);
    assertArrayEquals(createContent(3), readRange("a", 0, 3));
  }

  @Test
  void appliesPutWithLostResponseButNotDuringOutage() {
    store.setUnavailable(true);
    assertFailure(Kind.UNAVAILABLE, () -> putObject("a", createContent(3)));
    store.clearFaults();
    store.setFaultProbability(FakeObjectStore.Fault.LOST_RESPONSE, 1);
    assertFailure(Kind.UNAVAILABLE, () -> putObject("b", createContent(3)));
    assertEquals(List.of(prefix + "b"), store.getKeys());
  }

  /** The fake has no transit, so only its fault damages a body. */
  @Override
  @Test
  public void refusesBodyThatDiffersFromItsChecksum() {
    store.setFaultProbability(FakeObjectStore.Fault.CORRUPT_PUT, 1);
    assertFailure(Kind.UNAVAILABLE, () -> putObject("a", createContent(3)));
    assertEquals(List.of(), store.getKeys());
  }
}
