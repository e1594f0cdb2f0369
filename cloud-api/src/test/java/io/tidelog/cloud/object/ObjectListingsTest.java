package io.tidelog.cloud.object;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.common.ManualScheduler;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectListingsTest {
  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, 2, false, 3", "UNAVAILABLE, 9, true, 3", "DENIED, 1, true, 1"})
  void repeatsOnlyARequestWithoutAResponse(
      Kind kind, int failureCount, boolean expectsFailure, int expectedRequestCount) {
    var scheduler = new ManualScheduler();
    var store = new FakeObjectStore(scheduler, new SplittableRandom(1));
    var requestCount = new AtomicInteger();
    store.setErrorInjector((_, _) -> requestCount.incrementAndGet() <= failureCount ? kind : null);

    var listing = ObjectListings.visitObjects(store, "log/", Runnable::run, _ -> {});
    scheduler.runUntil(listing::isDone, 60_000);

    assertEquals(expectsFailure, listing.isCompletedExceptionally());
    assertEquals(expectedRequestCount, requestCount.get());
  }
}
