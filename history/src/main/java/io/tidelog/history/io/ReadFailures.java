package io.tidelog.history.io;

import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.common.Completions;
import io.tidelog.metadata.history.CorruptDataException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Tells a missing or corrupt object from a failed request. */
public final class ReadFailures {
  private ReadFailures() {}

  /** Returns whether a failure means that the object does not exist, or is too short. */
  public static boolean isMissing(Throwable failure) {
    return Completions.unwrapFailure(failure) instanceof ObjectStoreException refusal
        && (refusal.getKind() == ObjectStoreException.Kind.NOT_FOUND
            || refusal.getKind() == ObjectStoreException.Kind.INVALID_RANGE);
  }

  /** Returns whether a failure is caused by the object, rather than by the request. */
  public static boolean isMissingOrCorrupt(Throwable failure) {
    return isMissing(failure) || Completions.unwrapFailure(failure) instanceof CorruptDataException;
  }

  /** Passes a missing or corrupt block to {@code onDamage}. Any other failure fails the result. */
  public static CompletableFuture<Void> handleDamage(
      CompletableFuture<Void> operation, Consumer<Throwable> onDamage) {
    return operation.exceptionallyCompose(
        failure -> {
          if (!isMissingOrCorrupt(failure)) {
            return CompletableFuture.failedFuture(failure);
          }
          onDamage.accept(Completions.unwrapFailure(failure));
          return CompletableFuture.completedFuture(null);
        });
  }
}
