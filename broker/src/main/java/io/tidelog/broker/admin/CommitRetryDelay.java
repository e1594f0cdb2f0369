package io.tidelog.broker.admin;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.broker.network.ClientState;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps librdkafka's commits in order when their coordinator changes. It repeats the refused ones
 * after a backoff, but sends newer ones as soon as it knows the new coordinator, so that the older
 * ones would overwrite them. FindCoordinator therefore takes longer than the backoff. Thread-safe.
 */
final class CommitRetryDelay {
  /** By default, the two retries wait for 100 and 200 ms, each with a jitter of 20%. */
  private static final long DELAY_NS = TimeUnit.MILLISECONDS.toNanos(300);

  @GuardedBy("this")
  private final Map<ClientState, Long> deadlineNsByClient = new WeakHashMap<>();

  /**
   * Each refused commit causes a lookup. Those that are queued behind the first share its delay.
   */
  synchronized CompletableFuture<Void> awaitRetries(ClientState client) {
    long nowNs = System.nanoTime();
    long deadlineNs =
        deadlineNsByClient.merge(
            client,
            nowNs + DELAY_NS,
            (previousNs, nextNs) -> nowNs - previousNs < DELAY_NS / 3 ? previousNs : nextNs);
    return new CompletableFuture<Void>()
        .completeOnTimeout(null, deadlineNs - nowNs, TimeUnit.NANOSECONDS);
  }
}
