package io.tidelog.log.remote;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How new a reader's copy of a partition is, and the polls that will renew it. Times are those at
 * which polls were sent, so an answer that was delayed proves nothing about later requests.
 * Thread-safe.
 */
final class Freshness {
  /** The copy's part in one poll, which all who asked before that poll share. */
  static final class Refresh {
    /** Completes with whether the copy has the broker's answer. */
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private boolean readsFence;
    private long sendTimeNs;

    boolean readsFence() {
      return readsFence;
    }
  }

  private final Runnable onQueued;
  private volatile OptionalLong answeredTimeNs = OptionalLong.empty();

  @GuardedBy("this")
  private @Nullable Refresh queued;

  @GuardedBy("this")
  private @Nullable Refresh sent;

  /** {@code onQueued} arranges a call of {@link #takeRefresh}, and must not block. */
  Freshness(Runnable onQueued) {
    this.onQueued = onQueued;
  }

  /** Returns whether the copy is at least as new as the broker's state at {@code timeNs}. */
  boolean isNewerThan(long timeNs) {
    return answeredTimeNs.orElse(timeNs) - timeNs > 0;
  }

  /** Returns the result of a poll that is sent after {@code timeNs}. */
  synchronized CompletableFuture<Boolean> requestRefresh(long timeNs) {
    return sent != null && sent.sendTimeNs - timeNs > 0 ? sent.result : queueRefresh(false);
  }

  /** Returns the result of a poll that has not been sent yet. */
  synchronized CompletableFuture<Boolean> queueRefresh(boolean readsFence) {
    if (queued == null) {
      queued = new Refresh();
      onQueued.run();
    }
    queued.readsFence |= readsFence;
    return queued.result;
  }

  /** Returns the queued refresh, if any, for a poll that is sent after {@code sendTimeNs}. */
  synchronized @Nullable Refresh takeRefresh(long sendTimeNs) {
    Refresh refresh = queued;
    if (refresh != null) {
      refresh.sendTimeNs = sendTimeNs;
      sent = refresh;
      queued = null;
    }
    return refresh;
  }

  /** Follows the change of the copy by the answer to a poll, which may have had no refresh. */
  void recordAnswer(@Nullable Refresh refresh, long sendTimeNs) {
    answeredTimeNs = OptionalLong.of(sendTimeNs);
    completeRefresh(refresh, true);
  }

  /** Also makes the requests that an earlier poll has confirmed ask again. */
  void recordFailure(@Nullable Refresh refresh) {
    answeredTimeNs = OptionalLong.empty();
    completeRefresh(refresh, false);
  }

  private void completeRefresh(@Nullable Refresh refresh, boolean succeeded) {
    if (refresh != null) {
      synchronized (this) {
        sent = refresh.equals(sent) ? null : sent;
      }
      refresh.result.complete(succeeded);
    }
  }
}
