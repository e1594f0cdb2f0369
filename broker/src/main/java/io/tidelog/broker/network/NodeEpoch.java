package io.tidelog.broker.network;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Numbers the periods in which this node's clients had no reason to leave it. A connection belongs
 * to the epoch in which it was accepted. After that epoch, its client may have repeated its
 * requests elsewhere, so none of them starts or is forwarded. Thread-safe.
 */
public final class NodeEpoch {
  /** About the pause after which the controllers fence a broker by default. */
  static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final Consumer<String> closeConnections;
  private volatile int number;
  private volatile boolean detectsPauses;
  private volatile long progressTimeNs;

  /** {@code closeConnections} gets the reason for the end of an epoch, and must not block. */
  public NodeEpoch(Consumer<String> closeConnections) {
    this.closeConnections = closeConnections;
  }

  public synchronized void endEpoch(String reason) {
    number++;
    closeConnections.accept(reason);
  }

  /** From the first call on, a long interval between two calls ends the epoch. */
  public synchronized void recordProgress(long nowNs) {
    long pauseNs = nowNs - progressTimeNs;
    if (detectsPauses && pauseNs > MAX_PAUSE_NS) {
      endEpoch("this node was paused for pauseMs=" + TimeUnit.NANOSECONDS.toMillis(pauseNs));
    }
    if (!detectsPauses || pauseNs > 0) {
      progressTimeNs = nowNs;
    }
    detectsPauses = true;
  }

  /** After a pause, any thread may be the first to run. */
  int getNumber() {
    if (detectsPauses && System.nanoTime() - progressTimeNs > MAX_PAUSE_NS) {
      recordProgress(System.nanoTime());
    }
    return number;
  }
}
