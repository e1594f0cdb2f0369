package io.tidelog.history.read;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.GaugeDataPoint;
import io.tidelog.common.Scheduler;
import io.tidelog.history.HistoryContext;
import io.tidelog.metadata.history.BlockLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Caches verified blocks and admits their reads. A read starts only once its memory is reserved and
 * the byte rate allows it. Blocks that a consumer has finished are evicted first; read-ahead uses
 * at most half of the capacity and never evicts a block that is yet to be read. Confined to the
 * scheduler, on which its futures complete.
 */
final class BlockCache {
  /** The heap that an entry and its buffer use, so that tiny blocks are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private static final int MAX_QUEUED_COUNT = 16_384;
  private static final long UNREAD_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final class Entry {
    final BlockLocation location;
    final long weightBytes;
    final List<CompletableFuture<ByteBuf>> waiters = new ArrayList<>(1);
    @Nullable ByteBuf payload;
    long accessTimeNs;

    Entry(BlockLocation location) {
      this.location = location;
      weightBytes = (long) location.sizeBytes() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final Scheduler scheduler;
  private final HedgedReader reader;
  private final long capacityBytes;
  private final ReadRateLimit rateLimit;
  private final int maxLoadingCount;
  private final CounterDataPoint hits;
  private final CounterDataPoint misses;
  private final GaugeDataPoint usedBytesGauge;

  private final Map<BlockLocation, Entry> entries = new HashMap<>();
  private final LinkedHashSet<Entry> queuedReads = new LinkedHashSet<>();
  private final LinkedHashSet<Entry> queuedPrefetches = new LinkedHashSet<>();
  private final LinkedHashSet<Entry> unread = new LinkedHashSet<>();
  private final LinkedHashSet<Entry> consumed = new LinkedHashSet<>();

  /** The weight of the entries that are loading, unread or consumed. */
  private long usedBytes;

  private long consumedBytes;
  private long queuedPrefetchBytes;
  private long loadingBytes;
  private int loadingCount;
  private long nextAdmissionTimeNs;
  private boolean admissionScheduled;
  private boolean closed;

  BlockCache(
      HistoryContext context,
      HedgedReader reader,
      ReadRateLimit rateLimit,
      String name,
      long capacityBytes,
      int maxLoadingCount) {
    scheduler = context.scheduler();
    this.reader = reader;
    this.capacityBytes = capacityBytes;
    this.maxLoadingCount = maxLoadingCount;
    this.rateLimit = rateLimit;
    hits = context.metrics().cacheLookups().labelValues(name, "hit");
    misses = context.metrics().cacheLookups().labelValues(name, "miss");
    usedBytesGauge = context.metrics().cachedBytes().labelValues(name);
    nextAdmissionTimeNs = scheduler.getTimeNs();
  }

  long getPrefetchCapacityBytes() {
    return capacityBytes / 2;
  }

  /** Returns the payload, which the caller releases, or null if it is not in memory. */
  @Nullable ByteBuf findPayload(BlockLocation location) {
    Entry entry = entries.get(location);
    if (entry == null || entry.payload == null) {
      return null;
    }
    hits.inc();
    markUnread(entry);
    return entry.payload.retain().duplicate();
  }

  /** Returns the payload, which the caller releases. */
  CompletableFuture<ByteBuf> readPayload(BlockLocation location) {
    ByteBuf payload = findPayload(location);
    if (payload != null) {
      return CompletableFuture.completedFuture(payload);
    }
    if (closed || queuedReads.size() >= MAX_QUEUED_COUNT) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "Cold read refused: closed=" + closed + ", queuedCount=" + queuedReads.size()));
    }
    misses.inc();
    Entry entry = entries.get(location);
    if (entry == null) {
      entry = new Entry(location);
      entries.put(location, entry);
      queuedReads.add(entry);
    } else if (queuedPrefetches.remove(entry)) {
      queuedPrefetchBytes -= entry.weightBytes;
      queuedReads.add(entry);
    }
    var waiter = new CompletableFuture<ByteBuf>();
    entry.waiters.add(waiter);
    admitReads();
    return waiter;
  }

  /** Starts to read a block at low priority. Returns false if the prefetch capacity is used up. */
  boolean prefetchBlock(BlockLocation location) {
    if (entries.containsKey(location)) {
      return true;
    }
    while (!unread.isEmpty()
        && scheduler.getTimeNs() - unread.getFirst().accessTimeNs > UNREAD_TIMEOUT_NS) {
      markConsumed(unread.getFirst().location);
    }
    var entry = new Entry(location);
    if (closed
        || usedBytes - consumedBytes + queuedPrefetchBytes + entry.weightBytes
            > getPrefetchCapacityBytes()) {
      return false;
    }
    entries.put(location, entry);
    queuedPrefetches.add(entry);
    queuedPrefetchBytes += entry.weightBytes;
    admitReads();
    return true;
  }

  /** Records that a consumer has read the block to its end. */
  void markConsumed(BlockLocation location) {
    Entry entry = entries.get(location);
    if (entry != null && unread.remove(entry)) {
      consumed.add(entry);
      consumedBytes += entry.weightBytes;
    }
  }

  void close() {
    closed = true;
    while (evictEntry()) {}
  }

  private void markUnread(Entry entry) {
    if (consumed.remove(entry)) {
      consumedBytes -= entry.weightBytes;
    }
    entry.accessTimeNs = scheduler.getTimeNs();
    unread.addLast(entry);
  }

  private void admitReads() {
    while (loadingCount < maxLoadingCount
        && !admissionScheduled
        && !(queuedReads.isEmpty() && queuedPrefetches.isEmpty())) {
      long timeNs = scheduler.getTimeNs();
      if (nextAdmissionTimeNs - timeNs > 0) {
        admissionScheduled = true;
        scheduler.scheduleNs(
            nextAdmissionTimeNs - timeNs,
            () -> {
              admissionScheduled = false;
              admitReads();
            });
        return;
      }
      Entry entry = queuedReads.isEmpty() ? queuedPrefetches.getFirst() : queuedReads.getFirst();
      if (!evictUntilFits(entry.weightBytes)) {
        return;
      }
      if (!queuedReads.remove(entry)) {
        queuedPrefetches.remove(entry);
        queuedPrefetchBytes -= entry.weightBytes;
      }
      usedBytes += entry.weightBytes;
      usedBytesGauge.set((double) usedBytes);
      loadingCount++;
      loadingBytes += entry.weightBytes;
      nextAdmissionTimeNs =
          timeNs
              - Math.min(BURST_NS, timeNs - nextAdmissionTimeNs)
              + TimeUnit.SECONDS.toNanos(entry.weightBytes) / rateLimit.getBytesPerSecond(timeNs);
      reader.readBlock(
          entry.location,
          payload -> storePayload(entry, payload),
          failure -> failEntry(entry, failure));
    }
  }

  /**
   * Evicts until {@code weightBytes} fit. It evicts no unread block while reads in flight have half
   * of the capacity. A block that exceeds the capacity is admitted alone.
   */
  private boolean evictUntilFits(long weightBytes) {
    while (usedBytes + weightBytes > capacityBytes) {
      if (consumed.isEmpty() && loadingBytes > capacityBytes - getPrefetchCapacityBytes()) {
        return false;
      }
      if (!evictEntry()) {
        return loadingCount == 0;
      }
    }
    return true;
  }

  private boolean evictEntry() {
    if (consumed.isEmpty() && !unread.isEmpty()) {
      markConsumed(unread.getFirst().location);
    }
    if (consumed.isEmpty()) {
      return false;
    }
    Entry entry = consumed.removeFirst();
    consumedBytes -= entry.weightBytes;
    removeEntry(entry);
    requireNonNull(entry.payload).release();
    return true;
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry.location);
    usedBytes -= entry.weightBytes;
    usedBytesGauge.set((double) usedBytes);
  }

  private void storePayload(Entry entry, ByteBuf payload) {
    finishLoading(entry);
    entry.payload = payload;
    markUnread(entry);
    List<CompletableFuture<ByteBuf>> waiters = List.copyOf(entry.waiters);
    entry.waiters.clear();
    // A waiter may evict the entry, so all references are taken first.
    waiters.forEach(_ -> payload.retain());
    waiters.forEach(waiter -> waiter.complete(payload.duplicate()));
    if (closed) {
      close();
    }
    admitReads();
  }

  private void failEntry(Entry entry, Throwable failure) {
    finishLoading(entry);
    removeEntry(entry);
    entry.waiters.forEach(waiter -> waiter.completeExceptionally(failure));
    admitReads();
  }

  private void finishLoading(Entry entry) {
    loadingCount--;
    loadingBytes -= entry.weightBytes;
  }
}
