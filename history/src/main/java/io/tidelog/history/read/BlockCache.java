package io.tidelog.history.read;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.GaugeDataPoint;
import io.tidelog.common.Scheduler;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.format.Blocks;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Caches verified blocks and admits their reads. A read starts only once its memory is reserved and
 * the byte rate allows it. Blocks that a consumer has finished are evicted first; read-ahead uses
 * at most three quarters of the capacity and never evicts a block that is yet to be read. A block
 * is decompressed only while a consumer is reading it. Consumers and timestamp searches take turns.
 * One request also serves the neighbors of its block that are queued or are candidates, which are
 * the blocks that a consumer is expected to need later. Confined to the scheduler, on which its
 * futures complete.
 */
final class BlockCache {
  /** The heap that an entry and its buffer use, so that tiny blocks are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private static final int MAX_QUEUED_COUNT = 16_384;
  private static final long UNREAD_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  /** An allocator may keep what is evicted, so each update may evict the same shortage again. */
  private static final long CAPACITY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_RANGE_EXTENT_COUNT = 8;

  /**
   * A request costs about as much CPU as 1/128 of the largest range, which is 64 KiB by default.
   */
  private static final int REQUEST_COST_DIVISOR = 128;

  private static final int MAX_RANGE_BLOCK_COUNT = 256;

  /** A request may read a byte that nobody needs for every eight that are needed. */
  private static final int NEEDED_BYTES_PER_SKIPPED_BYTE = 8;

  private record Waiter(CompletableFuture<ByteBuf> payload, Requester requester) {}

  private static final class Entry {
    final BlockLocation location;
    final long dataSizeBytes;
    final List<Waiter> waiters = new ArrayList<>(1);
    @Nullable ByteBuf payload;

    /** The content of a compressed payload, while a consumer is reading it. */
    @Nullable ByteBuf decompressed;

    long weightBytes;
    long accessTimeNs;
    boolean readAlone;

    Entry(BlockLocation location, long dataSizeBytes) {
      this.location = location;
      this.dataSizeBytes = dataSizeBytes;
      weightBytes = (long) location.sizeBytes() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final Scheduler scheduler;
  private final HedgedReader reader;
  private final long maxCapacityBytes;
  private final ReadRateLimit.Pacer pacer;
  private final long maxRangeBytes;
  private final int maxLoadingCount;
  private final CounterDataPoint hits;
  private final CounterDataPoint misses;
  private final GaugeDataPoint usedBytesGauge;
  private final GaugeDataPoint chargedBytesGauge;

  private final Map<BlockLocation, Entry> entries = new HashMap<>();
  private final WeightedReadQueue<Entry> queuedReads;
  private final LinkedHashSet<Entry> queuedPrefetches = new LinkedHashSet<>();
  private final LinkedHashSet<Entry> queuedSearches = new LinkedHashSet<>();
  private final LinkedHashSet<Entry> candidates = new LinkedHashSet<>();
  private final TreeMap<BlockLocation, Entry> queuedByLocation =
      new TreeMap<>(
          Comparator.comparing(BlockLocation::objectId).thenComparingInt(BlockLocation::position));
  private final LinkedHashSet<Entry> unread = new LinkedHashSet<>();
  private final LinkedHashSet<Entry> consumed = new LinkedHashSet<>();

  /** The weight of the entries that are loading, unread or consumed. */
  private long usedBytes;

  private long capacityBytes;
  private long capacityTimeNs;
  private long reservedBytes;
  private LongSupplier headroomBytes;
  private long consumedBytes;

  private long loadingBytes;

  /** The size of the payloads that searches retain, which eviction does not free. */
  private long searchingBytes;

  private int loadingCount;

  private boolean admissionScheduled;
  private boolean searchHasTurn;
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
    maxCapacityBytes = capacityBytes;
    headroomBytes = () -> maxCapacityBytes;
    capacityTimeNs = scheduler.getTimeNs();
    this.maxLoadingCount = maxLoadingCount;
    queuedReads = new WeightedReadQueue<>(rateLimit);
    pacer = rateLimit.createPacer();
    maxRangeBytes =
        (long) MAX_RANGE_EXTENT_COUNT * context.settings().getValue(HistorySettings.EXTENT_BYTES);
    hits = context.metrics().cacheLookups().labelValues(name, "hit");
    misses = context.metrics().cacheLookups().labelValues(name, "miss");
    usedBytesGauge = context.metrics().cachedBytes().labelValues(name);
    chargedBytesGauge = context.metrics().chargedBytes().labelValues(name);
  }

  void setReservedBytes(long sizeBytes) {
    reservedBytes = sizeBytes;
    updateCapacity();
  }

  void setHeadroom(LongSupplier newHeadroomBytes) {
    headroomBytes = newHeadroomBytes;
  }

  /** Evicts what the process's other buffers need. */
  void updateCapacity() {
    capacityTimeNs = scheduler.getTimeNs();
    capacityBytes =
        Math.min(
            maxCapacityBytes - reservedBytes,
            Math.max(
                ColdReader.getMinCacheBytes(maxCapacityBytes),
                usedBytes + headroomBytes.getAsLong()));
    while (usedBytes > capacityBytes && evictEntry()) {}
  }

  long getPrefetchCapacityBytes() {
    return capacityBytes / 4 * 3;
  }

  long getMaxRangeBytes() {
    return maxRangeBytes;
  }

  /** Returns the payload, which the caller releases, or null if it is not in memory. */
  @Nullable ByteBuf findPayload(BlockLocation location, Requester requester) {
    Entry entry = entries.get(location);
    if (entry == null || entry.payload == null) {
      return null;
    }
    hits.inc();
    markUnread(entry);
    return retainPayload(entry, requester);
  }

  /** Returns the payload, which the caller releases. */
  CompletableFuture<ByteBuf> readPayload(
      BlockLocation location, long dataSizeBytes, Requester requester) {
    ByteBuf payload = findPayload(location, requester);
    if (payload != null) {
      return CompletableFuture.completedFuture(payload);
    }
    int queuedCount = requester.search() ? queuedSearches.size() : queuedReads.getCount();
    if (closed || queuedCount >= MAX_QUEUED_COUNT) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "Cold read refused: closed=" + closed + ", queuedCount=" + queuedCount));
    }
    misses.inc();
    Entry entry = entries.get(location);
    if (entry == null) {
      entry = new Entry(location, dataSizeBytes);
      enqueueRead(entry, requester);
    } else if (queuedPrefetches.contains(entry)
        || candidates.contains(entry)
        || (!requester.search() && queuedSearches.contains(entry))) {
      removeFromQueues(entry);
      enqueueRead(entry, requester);
    } else if (!requester.search() && queuedReads.containsRead(entry)) {
      enqueueRead(entry, requester);
    }
    var waiter = new Waiter(new CompletableFuture<>(), requester);
    entry.waiters.add(waiter);
    return waiter.payload();
  }

  /**
   * Records that a consumer will need the block, which keeps it in memory or makes it a candidate.
   *
   * @param prefetches whether to also queue a read of low priority
   */
  void expectBlock(BlockLocation location, long dataSizeBytes, boolean prefetches) {
    Entry entry = entries.get(location);
    if (entry == null || candidates.remove(entry)) {
      entry = entry == null ? new Entry(location, dataSizeBytes) : entry;
      entry.accessTimeNs = scheduler.getTimeNs();
      (prefetches && !closed && queuedPrefetches.size() < MAX_QUEUED_COUNT
              ? queuedPrefetches
              : candidates)
          .add(entry);
      registerQueuedEntry(entry);
    } else if (unread.contains(entry)) {
      markUnread(entry);
    }
  }

  /** Frees what was kept for consumers that have stopped. */
  private void expireEntries(long timeNs) {
    while (!unread.isEmpty() && timeNs - unread.getFirst().accessTimeNs > UNREAD_TIMEOUT_NS) {
      markConsumed(unread.getFirst().location);
    }
    while (candidates.size() > MAX_QUEUED_COUNT
        || (!candidates.isEmpty()
            && timeNs - candidates.getFirst().accessTimeNs > UNREAD_TIMEOUT_NS)) {
      entries.remove(candidates.getFirst().location);
      dequeueEntry(candidates.getFirst());
    }
  }

  /** Records that a consumer has read the block to its end. */
  void markConsumed(BlockLocation location) {
    Entry entry = entries.get(location);
    if (entry != null && unread.remove(entry)) {
      if (entry.decompressed != null) {
        entry.decompressed.release();
        entry.decompressed = null;
        addWeight(entry, -entry.dataSizeBytes);
      }
      consumed.add(entry);
      consumedBytes += entry.weightBytes;
    }
  }

  /** Records that a search has released the payload that {@link #readPayload} gave it. */
  void finishSearch(BlockLocation location) {
    searchingBytes -= location.sizeBytes();
    publishChargedBytes();
    markConsumed(location);
    scheduleAdmission(0);
  }

  void close() {
    closed = true;
    while (evictEntry()) {}
  }

  private void publishChargedBytes() {
    chargedBytesGauge.set((double) (loadingBytes + searchingBytes));
  }

  /**
   * Decompresses the payload of an unread entry for its first consumer. A search gets it as it is.
   */
  private ByteBuf retainPayload(Entry entry, Requester requester) {
    ByteBuf stored = requireNonNull(entry.payload);
    if (requester.search()) {
      searchingBytes += entry.location.sizeBytes();
      publishChargedBytes();
    }
    if (requester.search() || stored.readableBytes() == entry.dataSizeBytes) {
      return stored.retain().duplicate();
    }
    ByteBuf decompressed = entry.decompressed;
    if (decompressed == null) {
      decompressed = Blocks.decompressPayload(stored, entry.location);
      entry.decompressed = decompressed;
      addWeight(entry, entry.dataSizeBytes);
      // The entry is the last of the unread ones, so it is not evicted.
      while (usedBytes > capacityBytes && consumed.size() + unread.size() > 1 && evictEntry()) {}
    }
    return decompressed.retain().duplicate();
  }

  private void addWeight(Entry entry, long weightBytes) {
    entry.weightBytes += weightBytes;
    usedBytes += weightBytes;
    usedBytesGauge.set((double) usedBytes);
  }

  private void markUnread(Entry entry) {
    if (consumed.remove(entry)) {
      consumedBytes -= entry.weightBytes;
    }
    entry.accessTimeNs = scheduler.getTimeNs();
    unread.addLast(entry);
  }

  /** Each read counts as a whole range, because its neighbors are chosen only at its admission. */
  private void enqueueRead(Entry entry, Requester requester) {
    if (requester.search()) {
      queuedSearches.add(entry);
    } else {
      queuedReads.addRead(entry, maxRangeBytes, requester.ingestBytesPerSecond());
    }
    registerQueuedEntry(entry);
  }

  /** Admits in a later task, so that the other reads of the same fetch can share the request. */
  private void registerQueuedEntry(Entry entry) {
    if (entries.put(entry.location, entry) == null) {
      queuedByLocation.put(entry.location, entry);
    }
    scheduleAdmission(0);
  }

  private void dequeueEntry(Entry entry) {
    queuedByLocation.remove(entry.location);
    removeFromQueues(entry);
  }

  private void removeFromQueues(Entry entry) {
    var _ = queuedReads.removeRead(entry);
    queuedSearches.remove(entry);
    queuedPrefetches.remove(entry);
    candidates.remove(entry);
  }

  private void scheduleAdmission(long delayNs) {
    if (!admissionScheduled) {
      admissionScheduled = true;
      scheduler.scheduleNs(
          delayNs,
          () -> {
            admissionScheduled = false;
            admitReads();
          });
    }
  }

  private void admitReads() {
    expireEntries(scheduler.getTimeNs());
    if (scheduler.getTimeNs() - capacityTimeNs >= CAPACITY_INTERVAL_NS) {
      updateCapacity();
    }
    while (loadingCount < maxLoadingCount && !admissionScheduled) {
      // A prefetch waits until the neighbors of its block fit too.
      boolean consumerReady =
          !queuedReads.isEmpty()
              || (!queuedPrefetches.isEmpty()
                  && usedBytes - consumedBytes < getPrefetchCapacityBytes() / 8 * 7);
      boolean searchReady = !queuedSearches.isEmpty() && searchingBytes < capacityBytes / 8;
      if (!consumerReady && !searchReady) {
        return;
      }
      long delayNs = pacer.computeDelayNs();
      if (delayNs > 0) {
        scheduleAdmission(delayNs);
        return;
      }
      boolean search = searchReady && (searchHasTurn || !consumerReady);
      Entry first =
          search
              ? queuedSearches.getFirst()
              : queuedReads.isEmpty() ? queuedPrefetches.getFirst() : queuedReads.selectNextRead();
      if (isCancelled(first)) {
        dequeueEntry(first);
        entries.remove(first.location);
        first.waiters.forEach(waiter -> waiter.payload().cancel(false));
        continue;
      }
      if (!evictUntilFits(first.weightBytes)) {
        return;
      }
      searchHasTurn = !search;
      loadingCount++;
      reserveMemory(first);
      List<Entry> range = new ArrayList<>(List.of(first));
      while (addNeighbor(range, queuedByLocation.higherEntry(range.getLast().location))
          || addNeighbor(range, queuedByLocation.lowerEntry(range.getFirst().location))) {}
      pacer.chargeBytes(
          maxRangeBytes / REQUEST_COST_DIVISOR
              + range.stream()
                  .mapToLong(entry -> ENTRY_OVERHEAD_BYTES + (long) entry.location.sizeBytes())
                  .sum());
      reader.readRange(
          range.stream().map(entry -> entry.location).toList(),
          payloads ->
              finishRequest(
                  range,
                  index ->
                      storePayload(
                          range.get(index),
                          detachPayload(payloads.get(index), range.get(index), range.size()))),
          failure ->
              finishRequest(range, index -> failEntry(range.get(index), failure, range.size())));
    }
  }

  private static boolean isCancelled(Entry entry) {
    return !entry.waiters.isEmpty()
        && entry.waiters.stream().allMatch(waiter -> waiter.requester().cancelled().getAsBoolean());
  }

  /** Adds a queued block before or after {@code range} to it, if it is close and fits. */
  private boolean addNeighbor(List<Entry> range, Map.@Nullable Entry<BlockLocation, Entry> queued) {
    BlockLocation first = range.getFirst().location;
    if (queued == null || !queued.getKey().objectId().equals(first.objectId())) {
      return false;
    }
    Entry neighbor = queued.getValue();
    long rangeBytes =
        (long)
                Math.max(
                    range.getLast().location.getEndPosition(), neighbor.location.getEndPosition())
            - Math.min(first.position(), neighbor.location.position());
    long neededBytes =
        neighbor.location.sizeBytes()
            + range.stream().mapToLong(entry -> entry.location.sizeBytes()).sum();
    if (rangeBytes > maxRangeBytes
        || range.size() >= MAX_RANGE_BLOCK_COUNT
        || (rangeBytes - neededBytes) * NEEDED_BYTES_PER_SKIPPED_BYTE > neededBytes
        || neighbor.readAlone
        || range.getFirst().readAlone
        || isCancelled(neighbor)
        || usedBytes - consumedBytes + neighbor.weightBytes
            > (neighbor.waiters.isEmpty() ? getPrefetchCapacityBytes() : capacityBytes)
        || !evictUntilFits(neighbor.weightBytes)) {
      return false;
    }
    reserveMemory(neighbor);
    range.add(neighbor.location.position() < first.position() ? 0 : range.size(), neighbor);
    return true;
  }

  private void reserveMemory(Entry entry) {
    dequeueEntry(entry);
    usedBytes += entry.weightBytes;
    usedBytesGauge.set((double) usedBytes);
    loadingBytes += entry.weightBytes;
    publishChargedBytes();
  }

  /** Copies a plain payload out of a shared response, which it would otherwise keep in memory. */
  private static ByteBuf detachPayload(ByteBuf payload, Entry entry, int blockCount) {
    if (blockCount == 1 || payload.readableBytes() != entry.location.getPayloadSizeBytes()) {
      return payload;
    }
    ByteBuf copy = payload.copy();
    payload.release();
    return copy;
  }

  private void finishRequest(List<Entry> range, IntConsumer finishEntry) {
    loadingCount--;
    range.forEach(entry -> loadingBytes -= entry.weightBytes);
    publishChargedBytes();
    IntStream.range(0, range.size()).forEach(finishEntry);
    admitReads();
  }

  /**
   * Evicts until {@code weightBytes} fit. It evicts no unread block while reads in flight have a
   * quarter of the capacity. A block that exceeds the capacity is admitted alone.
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
    entry.payload = payload;
    markUnread(entry);
    List<Waiter> waiters = List.copyOf(entry.waiters);
    entry.waiters.clear();
    // A waiter may evict the entry, so all references are taken first.
    List<Runnable> completions = new ArrayList<>();
    for (Waiter waiter : waiters) {
      try {
        ByteBuf retained = retainPayload(entry, waiter.requester());
        completions.add(() -> waiter.payload().complete(retained));
      } catch (CorruptDataException | OutOfMemoryError e) {
        completions.add(() -> waiter.payload().completeExceptionally(e));
      }
    }
    completions.forEach(Runnable::run);
    if (closed) {
      close();
    }
  }

  /** A block is read again by itself if the failure may be that of a neighbor. */
  private void failEntry(Entry entry, Throwable failure, int blockCount) {
    removeEntry(entry);
    if (blockCount > 1 && !entry.waiters.isEmpty() && ReadFailures.isMissingOrCorrupt(failure)) {
      entry.readAlone = true;
      enqueueRead(entry, Requester.READ_AHEAD);
    } else {
      entry.waiters.forEach(waiter -> waiter.payload().completeExceptionally(failure));
    }
  }
}
