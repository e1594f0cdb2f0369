package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What the forwarders of one client connection need from their broker.
 *
 * @param findRoute returns null for an unknown partition
 * @param awaitRetry completes on any thread when a refused request should be repeated
 * @param onFailure closes the client's connection
 */
record ForwardingContext(
    int brokerId,
    Scheduler scheduler,
    PeerTransport transport,
    LongFunction<@Nullable PartitionRoute> findRoute,
    PartitionOutages outages,
    Supplier<CompletableFuture<Void>> awaitRetry,
    ProducerPool producers,
    Consumer<Throwable> onFailure) {
  /** Runs {@code task} on the forwarding loop. Thread-safe. */
  void submitTask(Runnable task) {
    scheduler.execute(() -> runTask(task));
  }

  Scheduler.Timer scheduleTask(long timeNs, Runnable task) {
    return scheduler.scheduleNs(timeNs - scheduler.getTimeNs(), () -> runTask(task));
  }

  void scheduleRetry(Runnable task) {
    var _ = awaitRetry.get().thenRun(() -> submitTask(task));
  }

  /**
   * Runs one of the callbacks as {@code response} completes. {@code onResponse} owns its buffer.
   */
  void handleResponse(
      CompletableFuture<ByteBuf> response,
      Consumer<ByteBuf> onResponse,
      Consumer<ForwardingException> onError) {
    var _ =
        response.whenComplete(
            (frame, error) ->
                runTask(
                    error == null
                        ? () -> onResponse.accept(frame)
                        : () -> onError.accept((ForwardingException) error)));
  }

  /**
   * Returns whether a broker answers a known partition with {@code error} if it is not its owner.
   */
  static boolean isRoutingError(Errors error) {
    return error == Errors.NOT_LEADER_OR_FOLLOWER
        || error == Errors.UNKNOWN_TOPIC_OR_PARTITION
        || error == Errors.UNKNOWN_TOPIC_ID;
  }

  /** The scheduler would halt the broker after an exception, which concerns only one connection. */
  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      onFailure.accept(e);
    }
  }
}
