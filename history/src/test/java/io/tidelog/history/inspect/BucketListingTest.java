package io.tidelog.history.inspect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketListingTest {
  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, 2, false", "UNAVAILABLE, 3, true", "DENIED, 1, true"})
  void repeatsOnlyAListingWithoutAResponse(
      ObjectStoreException.Kind kind, int failureCount, boolean expectedFailure) {
    Map<Object, Integer> attemptCountsByPrefix = new HashMap<>();
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, arguments) ->
                    attemptCountsByPrefix.merge(arguments[0], 1, Integer::sum) <= failureCount
                        ? CompletableFuture.failedFuture(
                            new ObjectStoreException(kind, "failed", null))
                        : CompletableFuture.completedFuture(
                            new ObjectStore.ObjectPage(List.of(), null)));

    var listing = BucketListing.listObjectSizes(store, "cluster", Runnable::run);

    assertEquals(expectedFailure, listing.handle((_, failure) -> failure != null).join());
  }
}
