package io.tidelog.cloud.object;

import io.tidelog.common.Completions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists across the pages of an {@link ObjectStore}. */
public final class ObjectListings {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private ObjectListings() {}

  /** Repeats a request without a response, as a healthy store loses one now and then. */
  public static CompletableFuture<ObjectStore.ObjectPage> listPage(
      ObjectStore store, String prefix, @Nullable String continuationToken) {
    CompletableFuture<ObjectStore.ObjectPage> page = store.listObjects(prefix, continuationToken);
    for (int attemptCount = 1; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      page =
          page.exceptionallyCompose(
              error ->
                  Completions.unwrapFailure(error) instanceof ObjectStoreException failure
                          && failure.getKind() == ObjectStoreException.Kind.UNAVAILABLE
                      ? store.listObjects(prefix, continuationToken)
                      : CompletableFuture.failedFuture(error));
    }
    return page;
  }

  /** Passes each object under {@code prefix} to {@code visitor}, in key order and one at a time. */
  public static CompletableFuture<Void> visitObjects(
      ObjectStore store,
      String prefix,
      Executor executor,
      Consumer<ObjectStore.ObjectSummary> visitor) {
    return visitPages(store, prefix, null, executor, visitor);
  }

  private static CompletableFuture<Void> visitPages(
      ObjectStore store,
      String prefix,
      @Nullable String continuationToken,
      Executor executor,
      Consumer<ObjectStore.ObjectSummary> visitor) {
    return listPage(store, prefix, continuationToken)
        .thenComposeAsync(
            page -> {
              page.objects().forEach(visitor);
              return page.continuationToken() == null
                  ? CompletableFuture.completedFuture(null)
                  : visitPages(store, prefix, page.continuationToken(), executor, visitor);
            },
            executor);
  }
}
