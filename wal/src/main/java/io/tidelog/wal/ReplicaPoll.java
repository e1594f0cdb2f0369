package io.tidelog.wal;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one operation on the replicas of a WAL until their answers suffice. Its result is
 * insufficient only if every replica has answered, is unreadable or does not exist. It fails if the
 * answers do not suffice, no operation is in flight, and one has failed or no replica exists.
 *
 * <p>Timers decide only which replicas are asked and awaited, so no guarantee depends on them. A
 * replica that is left behind becomes <em>overdue</em>, and later polls ask it only if they need
 * it. Thread-safe.
 *
 * @param <T> the answer of one replica
 */
final class ReplicaPoll<T> {
  /**
   * Which replicas a poll asks.
   *
   * @param graceMs how long to await further answers after sufficient ones. Unless it is 0, all
   *     responsive replicas are asked at once
   * @param hedgeDelayMs the interval at which a poll without sufficient answers asks another
   *     replica, or repeats a failed operation
   */
  record Policy(long graceMs, long hedgeDelayMs) {
    private static final long MIN_HEDGE_DELAY_MS = 250;
    private static final long MIN_READ_BYTES_PER_MS = 32 << 10;

    static final Policy ALL_REPLICAS = new Policy(100, MIN_HEDGE_DELAY_MS);

    /** A replica that misses the opening is dropped, whereas no producer waits for a successor. */
    static final Policy OPENING = new Policy(1_000, MIN_HEDGE_DELAY_MS);

    static Policy forOneCopy(int sizeBytes) {
      return new Policy(0, MIN_HEDGE_DELAY_MS + sizeBytes / MIN_READ_BYTES_PER_MS);
    }
  }

  private final Scheduler scheduler;
  private final Policy policy;
  private final Function<WalReplica, CompletableFuture<T>> operation;
  private final Predicate<Collection<T>> isSufficient;
  private final CompletableFuture<Map<WalReplica, T>> result = new CompletableFuture<>();

  @GuardedBy("this")
  private final List<WalReplica> unaskedReplicas;

  @GuardedBy("this")
  private final List<WalReplica> pendingReplicas = new ArrayList<>();

  @GuardedBy("this")
  private final Map<WalReplica, T> answers = new LinkedHashMap<>();

  @GuardedBy("this")
  private final SequencedMap<WalReplica, Throwable> errors = new LinkedHashMap<>();

  @GuardedBy("this")
  private Throwable permanentError = new VolumeException(Kind.NOT_FOUND, "Every replica is lost");

  @GuardedBy("this")
  private boolean sufficient;

  @GuardedBy("this")
  private boolean finished;

  ReplicaPoll(
      List<WalReplica> replicas,
      Scheduler scheduler,
      Policy policy,
      Function<WalReplica, CompletableFuture<T>> operation,
      Predicate<Collection<T>> isSufficient) {
    this.scheduler = scheduler;
    this.policy = policy;
    this.operation = operation;
    this.isSufficient = isSufficient;
    unaskedReplicas = new ArrayList<>(replicas);
  }

  /** Returns the answers. Call it once. */
  CompletableFuture<Map<WalReplica, T>> startPoll() {
    List<WalReplica> selected = new ArrayList<>();
    synchronized (this) {
      if (unaskedReplicas.isEmpty()) {
        return CompletableFuture.failedFuture(permanentError);
      }
      if (unaskedReplicas.size() > 1) {
        scheduleTask(policy.hedgeDelayMs(), this::hedgeRequest);
      }
      unaskedReplicas.sort(Comparator.comparing(WalReplica::isOverdue));
      do {
        selected.add(selectNextReplica());
      } while (policy.graceMs() > 0
          && !unaskedReplicas.isEmpty()
          && !unaskedReplicas.getFirst().isOverdue());
    }
    selected.forEach(this::askReplica);
    // A timer or a stalled operation retains this poll, which must not retain the answers.
    return result.thenApply(
        completed -> {
          Map<WalReplica, T> copy = new LinkedHashMap<>(completed);
          completed.clear();
          return copy;
        });
  }

  @GuardedBy("this")
  private WalReplica selectNextReplica() {
    pendingReplicas.add(
        unaskedReplicas.isEmpty()
            ? errors.pollFirstEntry().getKey()
            : unaskedReplicas.removeFirst());
    return pendingReplicas.getLast();
  }

  /** An overdue replica first has to answer a small read, so that no buffers accumulate there. */
  private void askReplica(WalReplica replica) {
    CompletableFuture<?> responsive =
        replica.isOverdue() ? replica.readMarkers() : CompletableFuture.completedFuture(null);
    var _ =
        responsive
            .thenCompose(
                _ ->
                    result.isDone() && replica.isOverdue()
                        ? CompletableFuture.<T>failedFuture(new CancellationException())
                        : operation.apply(replica))
            .handle((answer, error) -> recordOutcome(replica, answer, error))
            .thenAccept(Runnable::run)
            .exceptionally(
                error -> {
                  result.completeExceptionally(error);
                  return null;
                });
  }

  /** Returns the next step, which runs without the lock. */
  private synchronized Runnable recordOutcome(
      WalReplica replica, T answer, @Nullable Throwable failure) {
    replica.setOverdue(false);
    pendingReplicas.remove(replica);
    if (finished) {
      return () -> {};
    }
    Throwable error = failure == null ? null : Completions.unwrapFailure(failure);
    if (error == null) {
      answers.put(replica, answer);
    } else if (VolumeException.hasKind(error, Kind.NOT_FOUND)
        || VolumeException.hasKind(error, Kind.UNREADABLE)) {
      permanentError = error;
    } else {
      errors.put(replica, error);
    }
    return selectNextStep();
  }

  @GuardedBy("this")
  private Runnable selectNextStep() {
    boolean exhausted = pendingReplicas.isEmpty() && unaskedReplicas.isEmpty();
    boolean wasSufficient = sufficient;
    sufficient =
        wasSufficient
            || (!answers.isEmpty()
                && ((exhausted && errors.isEmpty()) || isSufficient.test(answers.values())));
    boolean expectsAnswer = pendingReplicas.stream().anyMatch(replica -> !replica.isOverdue());
    if (sufficient && (!expectsAnswer || policy.graceMs() == 0)) {
      return this::completePoll;
    } else if (sufficient && !wasSufficient) {
      scheduleTask(policy.graceMs(), this::completePoll);
    } else if (exhausted) {
      finished = true;
      answers.clear();
      Throwable error = errors.isEmpty() ? permanentError : errors.firstEntry().getValue();
      return () -> result.completeExceptionally(error);
    } else if (!expectsAnswer && !unaskedReplicas.isEmpty()) {
      WalReplica next = selectNextReplica();
      return () -> askReplica(next);
    }
    return () -> {};
  }

  private void completePoll() {
    Map<WalReplica, T> completed;
    synchronized (this) {
      if (finished) {
        return;
      }
      finished = true;
      pendingReplicas.forEach(replica -> replica.setOverdue(true));
      completed = answers;
    }
    result.complete(completed);
  }

  private void hedgeRequest() {
    WalReplica next;
    synchronized (this) {
      if (finished || sufficient || pendingReplicas.stream().allMatch(WalReplica::isClosed)) {
        return;
      }
      scheduleTask(policy.hedgeDelayMs(), this::hedgeRequest);
      if (unaskedReplicas.isEmpty() && errors.isEmpty()) {
        return;
      }
      next = selectNextReplica();
    }
    askReplica(next);
  }

  private void scheduleTask(long delayMs, Runnable task) {
    scheduler.execute(() -> scheduler.scheduleMs(delayMs, task));
  }
}
