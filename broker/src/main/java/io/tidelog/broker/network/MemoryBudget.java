package io.tidelog.broker.network;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A limit on the memory of all connections. One owner at a time may exceed it, so that partly
 * received requests cannot deadlock each other. Thread-safe.
 */
public final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicReference<@Nullable Object> overcommitOwner = new AtomicReference<>();

  /** The part of usedBytes that is in the input buffers of connections. */
  private final AtomicLong inputBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Records an allocation, or with a negative {@code deltaBytes} a release. */
  public void addUsage(long deltaBytes) {
    usedBytes.addAndGet(deltaBytes);
  }

  /** As {@link #addUsage}, for requests that have not started. */
  void addInputUsage(long deltaBytes) {
    inputBytes.addAndGet(deltaBytes);
    addUsage(deltaBytes);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public boolean isExhausted() {
    return usedBytes.get() >= limitBytes || overcommitOwner.get() != null;
  }

  /**
   * Returns whether {@code owner} may allocate. It must call {@link #endOvercommit} later. Started
   * requests finish without further memory, so no overcommit begins while they fill the limit.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean allowAllocation(Object owner, long sizeBytes) {
    return usedBytes.get() + sizeBytes <= limitBytes
        || overcommitOwner.get() == owner
        || (usedBytes.get() - inputBytes.get() < limitBytes
            && overcommitOwner.compareAndSet(null, owner));
  }

  void endOvercommit(Object owner) {
    overcommitOwner.compareAndSet(owner, null);
  }
}
