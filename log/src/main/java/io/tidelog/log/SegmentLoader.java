package io.tidelog.log;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.wal.Ring;
import io.tidelog.wal.RingReader;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Provides the segments of one WAL from its hot cache, or else from its volume. One load runs at a
 * time, so that the broker's own WAL writes keep their share of the host's bandwidth. Readers get
 * the newest segment first, and share a small cache. Confined to the log's thread.
 */
final class SegmentLoader implements SegmentSource {
  private static final int READ_PARALLELISM = 2;

  private final LogContext context;
  private final Ring ring;
  private final RingReader reader;
  private final @Nullable HotCache hotCache;
  private final LongSupplier getEndPosition;
  private final LongSupplier getWritePosition;
  private final LinkedHashMap<Long, SegmentBatches> cachedSegments = new LinkedHashMap<>();
  private final TreeMap<Long, CompletableFuture<SegmentBatches>> readerLoads = new TreeMap<>();
  private final TreeMap<Long, CompletableFuture<SegmentBatches>> uploadLoads = new TreeMap<>();
  private final TreeMap<Long, CompletableFuture<SegmentBatches>> prefetchedLoads = new TreeMap<>();
  private boolean loading;
  private boolean uploadIsNext;

  SegmentLoader(
      LogContext context,
      BlockVolume volume,
      Ring ring,
      @Nullable HotCache hotCache,
      LongSupplier getEndPosition,
      LongSupplier getWritePosition) {
    this.context = context;
    this.ring = ring;
    this.hotCache = hotCache;
    this.reader = new RingReader(volume, ring, context.dependencies.worker(), READ_PARALLELISM);
    this.getEndPosition = getEndPosition;
    this.getWritePosition = getWritePosition;
  }

  @Override
  public CompletableFuture<SegmentBatches> acquireSegment(long number, Purpose purpose) {
    HotSegment segment = hotCache == null ? null : hotCache.findByNumber(number);
    return segment == null
        ? loadSegment(number, purpose).thenApply(SegmentBatches::retainBuffer)
        : CompletableFuture.completedFuture(segment.retainBatches());
  }

  @Override
  public void prefetchSegment(long number) {
    if (!isInMemory(number) && ring.getSegmentPosition(number + 1) <= getEndPosition.getAsLong()) {
      prefetchedLoads.put(number, loadSegment(number, Purpose.UPLOAD));
    }
  }

  @Override
  public boolean isInMemory(long number) {
    return hotCache != null && hotCache.findByNumber(number) != null;
  }

  @Override
  public void releaseSegments(long number) {
    cachedSegments.keySet().removeIf(cachedNumber -> cachedNumber < number);
    prefetchedLoads.headMap(number).clear();
  }

  private CompletableFuture<SegmentBatches> loadSegment(long number, Purpose purpose) {
    CompletableFuture<SegmentBatches> prefetched =
        purpose == Purpose.UPLOAD ? prefetchedLoads.remove(number) : null;
    if (prefetched != null && !prefetched.isCompletedExceptionally()) {
      return prefetched;
    }
    SegmentBatches cached = cachedSegments.get(number);
    if (cached != null) {
      cachedSegments.putLast(number, cached);
      return CompletableFuture.completedFuture(cached);
    }
    CompletableFuture<SegmentBatches> load =
        (purpose == Purpose.UPLOAD ? uploadLoads : readerLoads)
            .computeIfAbsent(number, _ -> new CompletableFuture<>());
    startNextLoad();
    return load;
  }

  private void startNextLoad() {
    if (loading || (readerLoads.isEmpty() && uploadLoads.isEmpty())) {
      return;
    }
    // Readers and uploads alternate, because a starved upload would fill the WAL.
    long number =
        readerLoads.isEmpty() || (uploadIsNext && !uploadLoads.isEmpty())
            ? uploadLoads.firstKey()
            : readerLoads.lastKey();
    uploadIsNext = !uploadLoads.containsKey(number);
    loading = true;
    context.countEvent(LogEvent.SEGMENT_LOADED);
    var builder = new SegmentBatches.Builder();
    long endPosition = Math.min(getEndPosition.getAsLong(), ring.getSegmentPosition(number + 1));
    CompletableFuture<Void> read =
        reader.readFrames(
            ring.getSegmentPosition(number),
            endPosition,
            (_, frame, payloadIndex, payloadSizeBytes) ->
                DataEntries.visitEntries(
                    frame,
                    payloadIndex,
                    payloadSizeBytes,
                    (_, buffer, index) -> builder.addBatch(buffer, index)));
    context.scheduler.onCompletion(
        read,
        _ -> {
          SegmentBatches segment = builder.build();
          if (readerLoads.containsKey(number)) {
            cachedSegments.putLast(number, segment);
            while (cachedSegments.size() > context.getColdSegmentCount(ring) / 2) {
              cachedSegments.pollFirstEntry();
            }
          }
          finishLoad(number, load -> load.complete(segment));
        },
        error ->
            finishLoad(number, load -> load.completeExceptionally(classifyFailure(number, error))));
  }

  /** A load does not hold back trimming, so the ring can wrap over a segment that is being read. */
  private Throwable classifyFailure(long number, Throwable error) {
    return ring.getSegmentNumber(getWritePosition.getAsLong()) - number >= ring.segmentCount()
        ? new IOException("segmentNumber=" + number + " was trimmed while it was being read")
        : error;
  }

  private void finishLoad(long number, Consumer<CompletableFuture<SegmentBatches>> complete) {
    loading = false;
    Stream.of(readerLoads.remove(number), uploadLoads.remove(number))
        .filter(Objects::nonNull)
        .forEach(complete);
    startNextLoad();
  }
}
