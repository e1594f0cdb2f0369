package io.tidelog.broker.control;

import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.Precondition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Submits the changes of one administrative request. Each is computed from the leader's current
 * state, takes effect at most once and only if its resources are still in that state, and is
 * otherwise computed again. Thread-safe.
 *
 * <p>A client repeats its request elsewhere once its connection has closed. So the connection must
 * be open after each read: a repetition then follows the read, and causes a conflict. librdkafka
 * leaves the connection open after a timeout, so an old request does not adopt a newer version.
 */
public final class ChangeSubmitter {
  static final int MAX_REBASE_AGE_MS = 1000;

  private final ControllerAccess controller;
  private final @Nullable Broker registration;
  private final Actor actor;
  private final BooleanSupplier isCancelled;
  private final Executor executor;
  private final long rebaseDeadlineNs;

  /** The latest version that precedes any request that the client sent after giving up this one. */
  private final AtomicLong maxBaseVersion;

  /** The latest version in which an answer of this submitter holds. */
  private final AtomicLong answerVersion = new AtomicLong();

  ChangeSubmitter(
      ControllerAccess controller,
      LogAccess logAccess,
      int brokerId,
      long arrivalTimeNs,
      Actor actor,
      BooleanSupplier isCancelled,
      Executor executor) {
    this.actor = actor;
    this.controller = controller;
    registration = logAccess.getView().brokers().get(brokerId);
    maxBaseVersion = new AtomicLong(logAccess.getViewVersionAt(arrivalTimeNs));
    rebaseDeadlineNs = arrivalTimeNs + TimeUnit.MILLISECONDS.toNanos(MAX_REBASE_AGE_MS);
    this.isCancelled = isCancelled;
    this.executor = executor;
  }

  /**
   * Completes with the decision's answer once this broker's view includes its command. {@code
   * computeDecision} may run several times, and may throw an ApiException.
   */
  public <T> CompletableFuture<T> submitChange(
      int timeoutMs, Function<ClusterView, Decision<T>> computeDecision) {
    return attemptChange(computeDecision, controller.computeDeadlineNs(timeoutMs));
  }

  /**
   * Fails unless every node that serves clients has the completed changes within the timeout. A
   * decision without a command counts too, since it may repeat such a failure. The error says that
   * the change is committed, so a request calls this only after its last command.
   */
  public CompletableFuture<Void> awaitAllViews(int timeoutMs) {
    return controller.awaitAllViews(answerVersion.get(), controller.computeDeadlineNs(timeoutMs));
  }

  /** As {@link #submitChange}, and then fails unless {@code hasEffect} holds within the timeout. */
  public <T> CompletableFuture<T> submitAndAwaitEffect(
      int timeoutMs,
      Function<ClusterView, Decision<T>> computeDecision,
      BiPredicate<T, ClusterView> hasEffect) {
    long deadlineNs = controller.computeDeadlineNs(timeoutMs);
    return attemptChange(computeDecision, deadlineNs)
        .thenCompose(
            answer ->
                controller
                    .awaitEffect(view -> hasEffect.test(answer, view), deadlineNs)
                    .thenApply(_ -> answer));
  }

  private <T> CompletableFuture<T> attemptChange(
      Function<ClusterView, Decision<T>> computeDecision, long deadlineNs) {
    return controller
        .readCurrentView(deadlineNs)
        .thenComposeAsync(
            view -> {
              long brokerEpoch = verifyRequest(view);
              boolean mayRebase = controller.getRemainingMs(rebaseDeadlineNs) > 0;
              long baseVersion =
                  Math.min(
                      view.version(),
                      maxBaseVersion.accumulateAndGet(mayRebase ? view.version() : 0, Math::max));
              Decision<T> decision = computeDecision.apply(view);
              if (decision.command() == null) {
                answerVersion.accumulateAndGet(view.version(), Math::max);
                return CompletableFuture.completedFuture(decision.buildAnswer().apply(List.of()));
              }
              Command command =
                  decision.command().withPrecondition(new Precondition(baseVersion, brokerEpoch));
              return controller
                  .sendCommand(command, actor, deadlineNs)
                  .thenCompose(
                      result -> {
                        if (result.status() == CommandResult.Status.OK) {
                          answerVersion.accumulateAndGet(result.version(), Math::max);
                          return controller
                              .awaitVersion(result.version(), deadlineNs)
                              .thenApply(_ -> decision.buildAnswer().apply(result.items()));
                        }
                        if (result.status() == CommandResult.Status.CONFLICT && !mayRebase) {
                          throw Errors.NOT_CONTROLLER.exception(
                              "The resource may have changed while this request waited for the controller. Repeat the request.");
                        }
                        return controller
                            .prepareRetry(result, deadlineNs)
                            .thenCompose(_ -> attemptChange(computeDecision, deadlineNs));
                      });
            },
            executor);
  }

  /** Returns the request's brokerEpoch, or throws if its client may have sent a later request. */
  private long verifyRequest(ClusterView view) {
    if (isCancelled.getAsBoolean()) {
      throw Errors.NETWORK_EXCEPTION.exception("The request's connection has closed.");
    }
    Broker current = registration == null ? null : view.brokers().get(registration.brokerId());
    if (registration != null
        && current != null
        && current.brokerEpoch() == registration.brokerEpoch()
        && current.phase() != Broker.Phase.FENCED) {
      return current.brokerEpoch();
    }
    throw Errors.NOT_CONTROLLER.exception(
        "This broker was fenced before it submitted the change. Repeat the request.");
  }
}
