package io.tidelog.broker.control;

import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * Calls the controller on behalf of Kafka requests: each call has a deadline and fails with a Kafka
 * exception. Thread-safe. Futures complete on the given executor.
 */
public final class ControllerAccess {
  /** For requests that have no timeout, or one that is not positive. */
  public static final int DEFAULT_TIMEOUT_MS = 20_000;

  /** Bounds the calls that accumulate while no controller leader answers. */
  static final int MAX_PENDING_CALL_COUNT = 4096;

  private static final int MAX_TIMEOUT_MS = 120_000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long FIRST_VIEW_CHECK_DELAY_MS = 2;

  private final Semaphore callPermits = new Semaphore(MAX_PENDING_CALL_COUNT);
  private final int brokerId;
  private final CurrentViewReader viewReader;
  private final ControllerClient client;
  private final LogAccess logAccess;
  private final Scheduler scheduler;
  private final Executor executor;

  public ControllerAccess(
      int brokerId,
      ControllerClient client,
      LogAccess logAccess,
      Scheduler scheduler,
      Executor executor) {
    this.brokerId = brokerId;
    viewReader = new CurrentViewReader(client, logAccess::getView, executor);
    this.client = client;
    this.logAccess = logAccess;
    this.scheduler = scheduler;
    this.executor = executor;
  }

  /** Submits a command, again while it is UNAVAILABLE, and fails unless its status becomes OK. */
  public CompletableFuture<CommandResult> submitCommand(Command command, int timeoutMs) {
    return submitBefore(command, Actor.NODE, computeDeadlineNs(timeoutMs));
  }

  /** As {@link #submitCommand}, and then waits until this broker's view includes the command. */
  public CompletableFuture<CommandResult> submitAndAwaitView(Command command, int timeoutMs) {
    return submitAndAwaitView(command, Actor.NODE, timeoutMs);
  }

  /** As {@link #submitAndAwaitView(Command, int)}, on behalf of {@code actor}. */
  public CompletableFuture<CommandResult> submitAndAwaitView(
      Command command, Actor actor, int timeoutMs) {
    long deadlineNs = computeDeadlineNs(timeoutMs);
    return submitBefore(command, actor, deadlineNs)
        .thenCompose(result -> awaitVersion(result.version(), deadlineNs).thenApply(_ -> result));
  }

  /** Must be called before the request waits for anything. */
  public ChangeSubmitter createSubmitter(KafkaRequest request) {
    return new ChangeSubmitter(
        this,
        logAccess,
        brokerId,
        request.arrivalTimeNs(),
        request.getActor(),
        request.isCancelled(),
        request.executor());
  }

  /** As {@link #createSubmitter}, for a second change of resources that the request has changed. */
  public ChangeSubmitter createDependentSubmitter(KafkaRequest request) {
    return new ChangeSubmitter(
        this,
        logAccess,
        brokerId,
        scheduler.getTimeNs(),
        request.getActor(),
        request.isCancelled(),
        request.executor());
  }

  /** As {@link #createSubmitter}, for a change that several requests share. */
  public ChangeSubmitter createSharedSubmitter() {
    return new ChangeSubmitter(
        this, logAccess, brokerId, scheduler.getTimeNs(), Actor.NODE, () -> false, executor);
  }

  /** Returns whether the request is so old that its client may have given up on it. */
  public boolean mayBeAbandoned(KafkaRequest request) {
    return scheduler.getTimeNs() - request.arrivalTimeNs()
        > TimeUnit.MILLISECONDS.toNanos(ChangeSubmitter.MAX_REBASE_AGE_MS);
  }

  public <R> CompletableFuture<R> runQuery(Query<R> query, int timeoutMs) {
    return startCall(() -> client.runQuery(query), computeDeadlineNs(timeoutMs));
  }

  /** Returns the Kafka error for an outcome of a command or of one of its items. */
  public static ApiError toApiError(CommandResult.Status status, String message) {
    return switch (status) {
      case OK -> ApiError.NONE;
      case NOT_FOUND -> new ApiError(Errors.UNKNOWN_TOPIC_OR_PARTITION, message);
      case ALREADY_EXISTS -> new ApiError(Errors.TOPIC_ALREADY_EXISTS, message);
      case INVALID -> new ApiError(Errors.INVALID_REQUEST, message);
      case INSUFFICIENT_CAPACITY -> new ApiError(Errors.POLICY_VIOLATION, message);
      case STALE_EPOCH, UNAVAILABLE, CONFLICT -> new ApiError(Errors.REQUEST_TIMED_OUT, message);
    };
  }

  /** Returns the leader's current state. */
  public CompletableFuture<ClusterView> fetchCurrentView(int timeoutMs) {
    return readCurrentView(computeDeadlineNs(timeoutMs));
  }

  CompletableFuture<ClusterView> readCurrentView(long deadlineNs) {
    return startCall(viewReader::readView, deadlineNs);
  }

  CompletableFuture<CommandResult> sendCommand(Command command, Actor actor, long deadlineNs) {
    return startCall(() -> client.submitCommand(command, actor), deadlineNs);
  }

  /** Completes when another attempt may start, or throws the refusal's error. */
  CompletableFuture<Void> prepareRetry(CommandResult refusal, long deadlineNs) {
    boolean conflict = refusal.status() == CommandResult.Status.CONFLICT;
    if ((!conflict && refusal.status() != CommandResult.Status.UNAVAILABLE)
        || getRemainingMs(deadlineNs) <= RETRY_DELAY_MS) {
      throw toApiError(refusal.status(), refusal.message()).exception();
    }
    return createDelay(conflict ? 0 : RETRY_DELAY_MS);
  }

  /** Completes once this broker's view has {@code version}, or at the deadline. */
  CompletableFuture<Void> awaitVersion(long version, long deadlineNs) {
    return logAccess
        .waitUntil(() -> logAccess.getView().version() >= version, getRemainingMs(deadlineNs))
        .thenRunAsync(() -> {}, executor);
  }

  /** Completes once no broker or reader serves clients from a view that lacks {@code version}. */
  CompletableFuture<Void> awaitAllViews(long version, long deadlineNs) {
    if (ActiveFeatureLevel.getLevel(logAccess.getView().entries())
        < FeatureLevel.AWAITED_ACCESS_CHANGES) {
      return CompletableFuture.completedFuture(null);
    }
    return awaitAllViews(version, deadlineNs, FIRST_VIEW_CHECK_DELAY_MS);
  }

  private CompletableFuture<Void> awaitAllViews(long version, long deadlineNs, long delayMs) {
    return startCall(() -> client.runQuery(new ClusterQuery.ListStaleViews(version)), deadlineNs)
        .thenCompose(
            stale -> {
              if (stale.holders().isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              if (getRemainingMs(deadlineNs) <= 2 * RETRY_DELAY_MS) {
                throw Errors.REQUEST_TIMED_OUT.exception(
                    "The change is committed, but may not be enforced yet by "
                        + String.join(", ", stale.holders()));
              }
              return createDelay(delayMs)
                  .thenComposeAsync(
                      _ ->
                          awaitAllViews(version, deadlineNs, Math.min(2 * delayMs, RETRY_DELAY_MS)),
                      executor);
            });
  }

  private CompletableFuture<Void> createDelay(long delayMs) {
    var delay = new CompletableFuture<Void>();
    scheduler.execute(() -> scheduler.scheduleMs(delayMs, () -> delay.complete(null)));
    return delay;
  }

  CompletableFuture<Void> awaitEffect(Predicate<ClusterView> hasEffect, long deadlineNs) {
    BooleanSupplier condition = () -> hasEffect.test(logAccess.getView());
    return logAccess
        .waitUntil(condition, getRemainingMs(deadlineNs))
        .thenRunAsync(
            () -> {
              if (!condition.getAsBoolean()) {
                throw Errors.REQUEST_TIMED_OUT.exception(
                    "The request is committed, and takes effect once every broker has applied it or been fenced.");
              }
            },
            executor);
  }

  private CompletableFuture<CommandResult> submitBefore(
      Command command, Actor actor, long deadlineNs) {
    return sendCommand(command, actor, deadlineNs)
        .thenCompose(
            result ->
                result.status() == CommandResult.Status.OK
                    ? CompletableFuture.completedFuture(result)
                    : prepareRetry(result, deadlineNs)
                        .thenComposeAsync(_ -> submitBefore(command, actor, deadlineNs), executor));
  }

  private <T> CompletableFuture<T> startCall(
      Supplier<CompletableFuture<T>> sendRequest, long deadlineNs) {
    if (!callPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          Errors.REQUEST_TIMED_OUT.exception("Too many requests are waiting for the controller."));
    }
    CompletableFuture<T> call = sendRequest.get();
    var _ = call.whenComplete((_, _) -> callPermits.release());
    scheduler.execute(
        () -> {
          Scheduler.Timer timer =
              scheduler.scheduleMs(getRemainingMs(deadlineNs), () -> call.cancel(false));
          scheduler.onCompletion(call, _ -> timer.cancelTask(), _ -> timer.cancelTask());
        });
    return call.handleAsync(
        (value, failure) -> {
          if (call.isCancelled()) {
            throw Errors.REQUEST_TIMED_OUT.exception(
                "The controller did not answer in time; the request may still take effect.");
          }
          if (failure != null) {
            throw new UnknownServerException("The controller call failed: " + failure, failure);
          }
          return value;
        },
        executor);
  }

  long computeDeadlineNs(int timeoutMs) {
    return scheduler.getTimeNs()
        + TimeUnit.MILLISECONDS.toNanos(
            timeoutMs <= 0 ? DEFAULT_TIMEOUT_MS : Math.min(timeoutMs, MAX_TIMEOUT_MS));
  }

  long getRemainingMs(long deadlineNs) {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadlineNs - scheduler.getTimeNs()));
  }
}
