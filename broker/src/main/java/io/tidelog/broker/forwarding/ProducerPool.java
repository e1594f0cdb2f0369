package io.tidelog.broker.forwarding;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The idle producers of a home. A connection leases one only while it has incomplete batches for
 * the partition, so a partition's producer state grows with its concurrent writers, and not with
 * the number of connections. Thread-safe.
 */
final class ProducerPool {
  private static final long MAX_IDLE_NS = TimeUnit.HOURS.toNanos(1);

  /** Bounds the memory after bursts. A partition always keeps {@link #MIN_KEPT_COUNT}. */
  private static final int MAX_IDLE_COUNT = 1 << 17;

  private static final int MIN_KEPT_COUNT = 4;

  private record IdleProducer(PooledProducer producer, long releaseTimeNs) {}

  private final Supplier<CompletableFuture<Long>> allocateProducerId;

  /** In the order of their release. The last is leased first, so that a surplus stays idle. */
  @GuardedBy("this")
  private final Long2ObjectHashMap<ArrayDeque<IdleProducer>> producersByPartitionId =
      new Long2ObjectHashMap<>();

  @GuardedBy("this")
  private int idleCount;

  ProducerPool(Supplier<CompletableFuture<Long>> allocateProducerId) {
    this.allocateProducerId = allocateProducerId;
  }

  synchronized PooledProducer leaseProducer(long partitionId) {
    ArrayDeque<IdleProducer> producers = producersByPartitionId.get(partitionId);
    if (producers == null || producers.isEmpty()) {
      return new PooledProducer(allocateProducerId);
    }
    idleCount--;
    return producers.removeLast().producer();
  }

  /** All batches of {@code producer} must be complete. */
  synchronized void releaseProducer(long partitionId, PooledProducer producer, long nowNs) {
    ArrayDeque<IdleProducer> producers =
        producersByPartitionId.computeIfAbsent(partitionId, (long _) -> new ArrayDeque<>(1));
    if (idleCount < MAX_IDLE_COUNT || producers.size() < MIN_KEPT_COUNT) {
      producers.add(new IdleProducer(producer, nowNs));
      idleCount++;
    }
  }

  synchronized void removeIdleProducers(long nowNs) {
    idleCount = 0;
    for (var queues = producersByPartitionId.values().iterator(); queues.hasNext(); ) {
      ArrayDeque<IdleProducer> producers = queues.next();
      producers.removeIf(idle -> nowNs - idle.releaseTimeNs() > MAX_IDLE_NS);
      idleCount += producers.size();
      if (producers.isEmpty()) {
        queues.remove();
      }
    }
  }
}
