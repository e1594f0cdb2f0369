package io.tidelog.broker.security;

import io.netty.channel.Channel;
import io.tidelog.broker.limits.FairExecutor;
import io.tidelog.broker.limits.HeapShare;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs the TLS and SASL computations of one connection, in the queue of its address. The later
 * steps of a handshake precede the first steps of others, so that a reconnect storm completes
 * handshakes instead of letting all of them time out. Confined to the channel's event loop.
 */
final class HandshakeExecutor implements Executor {
  /** The most memory that a waiting step retains. */
  private static final int STEP_SIZE_BYTES = 32 << 10;

  private final FairExecutor executor;
  private final Channel channel;
  private final Object tenant;
  private boolean started;

  HandshakeExecutor(FairExecutor executor, Channel channel, Object tenant) {
    this.executor = executor;
    this.channel = channel;
    this.tenant = tenant;
  }

  static FairExecutor createSharedExecutor() {
    return new FairExecutor(
        "kafka-handshake",
        Math.max(2, Runtime.getRuntime().availableProcessors() / 2),
        Long.MAX_VALUE,
        HeapShare.QUEUED_HANDSHAKES.getBytes());
  }

  @Override
  public void execute(Runnable step) {
    // The close listener retains the task, so the task drops its step once it has run.
    var pendingStep = new AtomicReference<@Nullable Runnable>(step);
    Runnable task =
        () -> {
          Runnable next = pendingStep.getAndSet(null);
          if (next != null && channel.isActive()) {
            next.run();
          }
        };
    if (started) {
      executor.submitContinuation(tenant, task);
    } else if (executor.trySubmitTask(tenant, STEP_SIZE_BYTES, task)) {
      started = true;
      channel.closeFuture().addListener(_ -> executor.cancelTask(tenant, task));
    } else {
      throw new RejectedExecutionException("The handshake queue of " + tenant + " is full");
    }
  }
}
