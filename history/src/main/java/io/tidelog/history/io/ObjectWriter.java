package io.tidelog.history.io;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.cloud.object.ObjectStoreException.Kind;
import io.tidelog.common.Completions;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes objects and commits them, with retries. Thread-safe. */
public final class ObjectWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectWriter.class);
  private static final long MIN_RETRY_DELAY_MS = 100;
  private static final long MAX_RETRY_DELAY_MS = 2000;
  private static final int ATTEMPTS_PER_WARNING = 30;

  private final HistoryContext context;
  private final ObjectStore store;
  private final String purpose;
  private final IntPredicate retries;

  /**
   * Creates a writer whose requests are counted under the label {@code purpose}.
   *
   * @param retries decides from the number of failed attempts whether a PUT is retried
   */
  public ObjectWriter(
      HistoryContext context, ObjectStore store, String purpose, IntPredicate retries) {
    this.context = context;
    this.store = store;
    this.purpose = purpose;
    this.retries = retries;
  }

  /**
   * Writes a new object, and succeeds only after a successful PUT. Every attempt is conditional, so
   * that one that arrives after the commit cannot undo an erasure. The payloads are not read after
   * the future completes.
   */
  public CompletableFuture<Void> writeObject(ObjectContent content) {
    return writeNewObject(content, () -> Long.MAX_VALUE, store::putObjectIfAbsent);
  }

  /**
   * Also ends a first attempt that {@code watchdog} finds stalled. See {@link
   * ObjectStore.ObjectBody#getMaxBytesPerSecond} for {@code rateLimit}.
   */
  public CompletableFuture<Void> writeObject(
      ObjectContent content, LongSupplier rateLimit, PutWatchdog watchdog) {
    return writeNewObject(
        content,
        rateLimit,
        (key, body) -> watchdog.watchPut(body, () -> store.putObjectIfAbsent(key, body)));
  }

  private CompletableFuture<Void> writeNewObject(
      ObjectContent content,
      LongSupplier rateLimit,
      BiFunction<String, ObjectContent.Body, CompletableFuture<Void>> firstPut) {
    var attempted = new AtomicBoolean();
    return sendObject(
        content,
        rateLimit,
        (key, body) -> attempted.getAndSet(true) ? repeatPut(key, body) : firstPut.apply(key, body),
        Set.of());
  }

  /** Replaces a committed object, or fails if it no longer has {@code entityTag}. */
  public CompletableFuture<Void> replaceObject(ObjectContent content, String entityTag) {
    return sendObject(
        content,
        (key, body) -> store.replaceObject(key, body, entityTag),
        Set.of(Kind.ALREADY_EXISTS, Kind.NOT_FOUND));
  }

  /** Replaces a damaged object, whatever its content. */
  public CompletableFuture<Void> overwriteObject(ObjectContent content) {
    return sendObject(content, store::putObject, Set.of());
  }

  /** Writes a committed object that is missing, or fails if its key exists. */
  public CompletableFuture<Void> restoreObject(ObjectContent content) {
    return sendObject(content, store::putObjectIfAbsent, Set.of(Kind.ALREADY_EXISTS));
  }

  /** Replaces what a failed attempt may have stored: an existing key does not prove its content. */
  private CompletableFuture<Void> repeatPut(String key, ObjectStore.ObjectBody body) {
    return context
        .trackRequest(purpose, "get", 0, store.readEntityTag(key))
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .thenCompose(
            entityTag ->
                entityTag.isPresent()
                    ? store.replaceObject(key, body, entityTag.get())
                    : store.putObjectIfAbsent(key, body));
  }

  private CompletableFuture<Void> sendObject(
      ObjectContent content,
      BiFunction<String, ObjectContent.Body, CompletableFuture<Void>> put,
      Set<Kind> finalKinds) {
    return sendObject(content, () -> Long.MAX_VALUE, put, finalKinds);
  }

  /** Retries {@code put} after any failure whose kind is not in {@code finalKinds}. */
  private CompletableFuture<Void> sendObject(
      ObjectContent content,
      LongSupplier rateLimit,
      BiFunction<String, ObjectContent.Body, CompletableFuture<Void>> put,
      Set<Kind> finalKinds) {
    String key = context.formatKey(content.getUsage().objectId());
    var attemptCount = new AtomicInteger();
    return AsyncLoops.repeatWhile(
        context.executor(),
        () -> {
          ObjectContent.Body body = content.openBody(rateLimit);
          return context
              .trackRequest(
                  purpose,
                  "put",
                  body.getSizeBytes(),
                  body.getMaxBytesPerSecond(),
                  put.apply(key, body))
              .whenComplete((_, _) -> body.revokeAccess())
              .thenApply(_ -> false)
              .exceptionallyCompose(
                  failure ->
                      prepareRetry(
                          key,
                          body,
                          attemptCount.incrementAndGet(),
                          Completions.unwrapFailure(failure),
                          finalKinds));
        });
  }

  /** Submits a command, and completes with its state version unless it is refused. */
  public CompletableFuture<Long> commitCommand(HistoryCommand command) {
    return context
        .controller()
        .submitCommand(command)
        .thenApply(
            result -> {
              if (result.status() != CommandResult.Status.OK) {
                throw new IllegalStateException(
                    "%s was refused with status=%s: %s"
                        .formatted(
                            command.getClass().getSimpleName(), result.status(), result.message()));
              }
              return result.version();
            });
  }

  private CompletableFuture<Boolean> prepareRetry(
      String key,
      ObjectContent.Body body,
      int attemptCount,
      Throwable failure,
      Set<Kind> finalKinds) {
    if ((failure instanceof ObjectStoreException refusal && finalKinds.contains(refusal.getKind()))
        || !retries.test(attemptCount)) {
      // ReadFailures does not match an IOException, so no handler takes it for a damaged input.
      return CompletableFuture.failedFuture(
          new IOException("Cannot write key=" + key + ": " + failure.getMessage(), failure));
    }
    if (attemptCount % ATTEMPTS_PER_WARNING == 2) {
      LOG.warn(
          "Retrying PUT: key={}, kind={}, attemptCount={}: {}",
          key,
          body.getKind(),
          attemptCount,
          failure.getMessage());
    }
    long delayMs = Math.min(MAX_RETRY_DELAY_MS, MIN_RETRY_DELAY_MS * attemptCount * attemptCount);
    // The key spreads the retries of different writers over time.
    return context
        .awaitDelay(delayMs / 2 + Math.floorMod(key.hashCode(), delayMs / 2))
        .thenApply(_ -> true);
  }
}
