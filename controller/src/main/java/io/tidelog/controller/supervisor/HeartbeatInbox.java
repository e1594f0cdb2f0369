package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.WriteDelay;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The heartbeats that have been answered without waking the supervisor, which takes them before
 * each of its tasks. No decision therefore misses a heartbeat that waits in a queue. Thread-safe.
 */
final class HeartbeatInbox {
  record Entry(
      int brokerId,
      long brokerEpoch,
      @Nullable BrokerLoad load,
      @Nullable WriteDelay writeDelay,
      long timeMs) {
    int getWeight() {
      return ENTRY_WEIGHT + (load == null ? 0 : load.partitions().size());
    }
  }

  /** The cost of a heartbeat, relative to one partition's load. */
  private static final int ENTRY_WEIGHT = 10;

  /** Bounds the memory, and the time of one {@link #takeEntries}, to a few milliseconds. */
  private static final int MAX_WEIGHT = 10_000;

  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
  private final AtomicInteger weight = new AtomicInteger();

  /** Returns false if the inbox is full. */
  boolean offerEntry(Entry entry) {
    if (weight.get() + entry.getWeight() > MAX_WEIGHT) {
      return false;
    }
    weight.addAndGet(entry.getWeight());
    return entries.add(entry);
  }

  void takeEntries(Consumer<Entry> consumer) {
    for (Entry entry; (entry = entries.poll()) != null; ) {
      weight.addAndGet(-entry.getWeight());
      consumer.accept(entry);
    }
  }
}
