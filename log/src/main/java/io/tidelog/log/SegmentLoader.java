package io.tidelog.log;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.wal.CorruptWalException;
import io.tidelog.wal.Ring;
import io.tidelog.wal.RingReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Rereads segments of one WAL that are not in the hot cache. One load runs at a time, so that the
 * broker's own WAL writes keep their share of the host's bandwidth. Readers get the newest segment
 * first, and share a small cache. Guarded by the log's lock.
 */
final class SegmentLoader {
  /** The batches of one segment. */
  record LoadedSegment(long number, Map<TailKey, BatchList> batchesByTail) {
    BatchList getBatches(TailKey key) {
      BatchList batches = batchesByTail.get(key);
      if (batches == null) {
        throw new CorruptWalException("segmentNumber=%d has no batch of %s", number, key);
      }
      return batches;
    }
  }

  /** Why a segment is loaded. */
  enum Purpose {
    READ,
    UPLOAD
  }

  private static final int READ_PARALLELISM = 2;

  private final LogContext context;
  private final Ring ring;
  private final RingReader reader;
  private final LongSupplier getEndPosition;
  private final LongSupplier getWritePosition;
  private final LinkedHashMap<Long, LoadedSegment> cachedSegments = new LinkedHashMap<>();
  private final TreeMap<Long, CompletableFuture<LoadedSegment>> readerLoads = new TreeMap<>();
  private final TreeMap<Long, CompletableFuture<LoadedSegment>> uploadLoads = new TreeMap<>();
  private boolean loading;
  private boolean uploadIsNext;

  SegmentLoader(
      LogContext context,
      BlockVolume volume,
      Ring ring,
      LongSupplier getEndPosition,
      LongSupplier getWritePosition) {
    this.context = context;
    this.ring = ring;
    this.reader = new RingReader(volume, ring, context.dependencies.worker(), READ_PARALLELISM);
    this.getEndPosition = getEndPosition;
    this.getWritePosition = getWritePosition;
  }

  /** Completes on the scheduler. */
  CompletableFuture<LoadedSegment> loadSegment(long number, Purpose purpose) {
    LoadedSegment cached = cachedSegments.get(number);
    if (cached != null) {
      cachedSegments.putLast(number, cached);
      return CompletableFuture.completedFuture(cached);
    }
    CompletableFuture<LoadedSegment> load =
        (purpose == Purpose.UPLOAD ? uploadLoads : readerLoads)
            .computeIfAbsent(number, _ -> new CompletableFuture<>());
    startNextLoad();
    return load;
  }

  void clearCache() {
    cachedSegments.clear();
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
    var segment = new LoadedSegment(number, new HashMap<>());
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
                    (key, buffer, index) ->
                        segment
                            .batchesByTail()
                            .computeIfAbsent(key, _ -> new BatchList(buffer))
                            .addBatch(index)));
    context.scheduler.onCompletion(
        read,
        _ -> {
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

  private void finishLoad(long number, Consumer<CompletableFuture<LoadedSegment>> complete) {
    loading = false;
    Stream.of(readerLoads.remove(number), uploadLoads.remove(number))
        .filter(Objects::nonNull)
        .forEach(complete);
    startNextLoad();
  }
}
