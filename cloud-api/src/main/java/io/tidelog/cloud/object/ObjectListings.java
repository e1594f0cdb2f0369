package io.tidelog.cloud.object;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists across the pages of an {@link ObjectStore}. */
public final class ObjectListings {
  private ObjectListings() {}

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
    return store
        .listObjects(prefix, continuationToken)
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
