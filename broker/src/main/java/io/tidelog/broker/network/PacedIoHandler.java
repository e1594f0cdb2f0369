package io.tidelog.broker.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes an event loop poll its sockets at the times of a {@link Pacer}, and sleep in between.
 * Timers and tasks of other threads wait for the next poll. Confined to the loop, except for {@link
 * #wakeup}.
 */
public final class PacedIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING_CONTEXT =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long nowNs) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler delegate;
  private final Pacer pacer;
  private long lastPollNs = System.nanoTime();

  public PacedIoHandler(IoHandler delegate, Pacer pacer) {
    this.delegate = delegate;
    this.pacer = pacer;
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNs = System.nanoTime();
    long delayNs = pacer.getNextPollTimeNs(lastPollNs, nowNs) - nowNs;
    if (delayNs <= 0) {
      lastPollNs = nowNs;
      return delegate.run(context);
    }
    if (!context.canBlock()) {
      return 0;
    }
    LockSupport.parkNanos(delayNs);
    lastPollNs = System.nanoTime();
    return delegate.run(NON_BLOCKING_CONTEXT);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
