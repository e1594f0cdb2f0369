package io.tidelog.history.context;

import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.common.Completions;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The kinds of request that the object store currently denies. Thread-safe. */
public final class StoreAccess {
  private static final Logger LOG = LoggerFactory.getLogger(StoreAccess.class);

  private final Map<String, String> denialsByMethod = new ConcurrentSkipListMap<>();

  /** Returns the store's message for one denied kind of request, or null. */
  public @Nullable String findDenial() {
    return denialsByMethod.values().stream().findFirst().orElse(null);
  }

  public boolean isDenied(String method) {
    return denialsByMethod.containsKey(method);
  }

  /** Records the outcome of {@code request} once it completes, and returns it. */
  public <T> CompletableFuture<T> observeRequest(String method, CompletableFuture<T> request) {
    return request.whenComplete(
        (_, error) -> {
          if (error == null) {
            denialsByMethod.remove(method);
          } else if (Completions.unwrapFailure(error) instanceof ObjectStoreException failure) {
            if (failure.getKind() == ObjectStoreException.Kind.NOT_FOUND) {
              denialsByMethod.remove(method);
            } else if (failure.getKind() == ObjectStoreException.Kind.DENIED
                && denialsByMethod.put(method, String.valueOf(failure.getMessage())) == null) {
              LOG.error(
                  "The object store denies requests. Check object.bucket, object.region, the credentials and their permissions: {}",
                  failure.getMessage());
            }
          }
        });
  }
}
