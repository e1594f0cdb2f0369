package io.tidelog.broker.network;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task no later than each requested time, and possibly earlier. A pending earlier timer is
 * kept, so that a long poll that ends early costs no timer operation. Confined to the event loop.
 */
final class WakeUpTimer {
  private final EventLoop eventLoop;
  private final Runnable onExpiry;
  private @Nullable ScheduledFuture<?> timer;
  private long expiryNs;

  WakeUpTimer(EventLoop eventLoop, Runnable task) {
    this.eventLoop = eventLoop;
    onExpiry =
        () -> {
          timer = null;
          task.run();
        };
  }

  void scheduleAt(long timeNs) {
    if (timer == null || timeNs - expiryNs < 0) {
      cancelTimer();
      expiryNs = timeNs;
      timer = eventLoop.schedule(onExpiry, timeNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
