package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.Frames;
import io.tidelog.wal.GroupCommitter;
import io.tidelog.wal.Ring;
import io.tidelog.wal.RingReader;
import io.tidelog.wal.WalStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Provides the segments of one WAL from its hot cache, or else from a replica. One load runs at a
 * time, so that the broker's own WAL writes keep their share of the host's bandwidth. Only the
 * flushes of a writer's backlog load beside the readers, which would halve their rate. Readers
 * mostly get the oldest segment first, so that they gather and share each load. A load starts once
 * the broker's budget for its purpose has granted its memory. Confined to the log's thread.
 */
final class SegmentLoader implements SegmentSource {
  private static final int READ_PARALLELISM = 2;
  private static final int FAST_READ_PARALLELISM = 8;
  private static final long INITIAL_TIMEOUT_MS = 10_000;

  /** One in this many of the readers' loads is the newest, for the consumers near the tail. */
  private static final int NEWEST_LOAD_INTERVAL = 4;

  /** The readers' cache holds this many windows of the segments that one read may use. */
  private static final int CACHED_WINDOW_COUNT = 4;

  /** A segment that has not been read yet. Each of the results gets a reference to its buffer. */
  private record Load(long number, int sizeBytes, List<CompletableFuture<SegmentBatches>> results) {
    CompletableFuture<SegmentBatches> addResult() {
      results.add(new CompletableFuture<>());
      return results.getLast();
    }

    void failResults(Throwable error) {
      results.forEach(result -> result.completeExceptionally(error));
    }
  }

  private record ReservedLoad(Load load, LoadBudget.Reservation reservation) {}

  private final LogContext context;
  private final long walEpoch;
  private final long holderEpoch;
  private final Ring ring;
  private final RingReader reader;
  private final RingReader fastReader;
  private final @Nullable HotCache hotCache;
  private final LongSupplier getEndPosition;
  private final LongSupplier getWritePosition;
  private final TreeMap<Long, Load> readerLoads = new TreeMap<>();
  private final ArrayDeque<ReservedLoad> uploadLoads = new ArrayDeque<>();

  /** The results of the upload loads that no flush has acquired. */
  private final TreeMap<Long, CompletableFuture<SegmentBatches>> reservedSegments = new TreeMap<>();

  /** The only one of {@code readerLoads} that has or awaits memory. */
  private @Nullable ReservedLoad nextReaderLoad;

  private long firstNeededNumber;
  private long readerLoadCount;
  private boolean loadingForReaders;
  private boolean loadingForUpload;
  private boolean uploadIsNext;
  private Priority uploadPriority = Priority.LOW;

  /** Doubles whenever it expires, so that a volume that is merely slow is read. */
  private long timeoutMs = INITIAL_TIMEOUT_MS;

  /**
   * Present while a read exceeds its timeout. Loads then fail, to leave the budgets to other WALs.
   */
  private @Nullable IOException stallError;

  SegmentLoader(
      LogContext context,
      Wal wal,
      WalStore store,
      @Nullable HotCache hotCache,
      LongSupplier getEndPosition,
      LongSupplier getWritePosition) {
    this.context = context;
    this.walEpoch = wal.walEpoch();
    this.holderEpoch = wal.holderEpoch();
    this.ring = store.getLayout().dataRing();
    this.hotCache = hotCache;
    this.reader = new RingReader(store, ring, context.dependencies.worker(), READ_PARALLELISM);
    fastReader = new RingReader(store, ring, context.dependencies.worker(), FAST_READ_PARALLELISM);
    this.getEndPosition = getEndPosition;
    this.getWritePosition = getWritePosition;
  }

  @Override
  public CompletableFuture<SegmentBatches> acquireForRead(SegmentRun run) {
    long number = run.segmentNumber();
    HotSegment segment = findHotSegment(number);
    if (segment != null) {
      return CompletableFuture.completedFuture(segment.retainBatches());
    }
    SegmentBatches cached = context.readerSegments.findSegment(holderEpoch, number);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached.retainBuffer());
    }
    CompletableFuture<SegmentBatches> result =
        readerLoads.computeIfAbsent(number, _ -> createLoad(run)).addResult();
    startNextLoad();
    return result;
  }

  /** Windows are aligned, so that partitions that advance by one read stay in the same segments. */
  @Override
  public long computeReadEndNumber(long number) {
    long windowSegmentCount =
        Math.max(
            1,
            context.readerSegments.getLimitBytes() / CACHED_WINDOW_COUNT / ring.segmentSizeBytes());
    return (number / windowSegmentCount + 1) * windowSegmentCount;
  }

  @Override
  public CompletableFuture<SegmentBatches> acquireForUpload(long number) {
    HotSegment segment = findHotSegment(number);
    return segment == null
        ? requireNonNull(reservedSegments.remove(number))
        : CompletableFuture.completedFuture(segment.retainBatches());
  }

  @Override
  public long reserveSegments(List<SegmentRun> runs, long endNumber, Priority priority) {
    uploadPriority = priority;
    reservedSegments.values().removeIf(CompletableFuture::isCompletedExceptionally);
    for (SegmentRun run : runs) {
      long number = run.segmentNumber();
      if (isInMemory(number) || reservedSegments.containsKey(number)) {
        continue;
      }
      if (number >= endNumber && ring.getSegmentPosition(number + 1) > getEndPosition.getAsLong()) {
        break; // The segment may grow before the next flush.
      }
      Load load = createLoad(run);
      LoadBudget budget =
          priority != Priority.LOW
                  && context.canBorrow(load.sizeBytes())
                  && !context.uploadBudget.hasCapacity(load.sizeBytes())
              ? context.borrowBudget
              : context.uploadBudget;
      if (!budget.hasCapacity(load.sizeBytes())) {
        if (number != runs.getFirst().segmentNumber()) {
          return Math.min(number, endNumber);
        }
        // Two WALs that wait while they hold memory would deadlock.
        releaseReservations();
      }
      reservedSegments.put(number, load.addResult());
      uploadLoads.add(
          new ReservedLoad(load, budget.reserveMemory(load.sizeBytes(), this::scheduleNextLoad)));
    }
    return endNumber;
  }

  @Override
  public void releaseReservations() {
    uploadPriority = Priority.LOW;
    releaseResults(reservedSegments);
  }

  @Override
  public boolean isInMemory(long number) {
    return findHotSegment(number) != null;
  }

  @Override
  public void releaseSegments(long number) {
    firstNeededNumber = number;
    context.readerSegments.removeSegments(holderEpoch, number);
    releaseResults(reservedSegments.headMap(number));
  }

  private @Nullable HotSegment findHotSegment(long number) {
    return hotCache == null ? null : hotCache.findByNumber(number);
  }

  private static void releaseResults(Map<Long, CompletableFuture<SegmentBatches>> results) {
    for (CompletableFuture<SegmentBatches> result : results.values()) {
      var _ = result.thenAccept(segment -> segment.buffer().release());
    }
    results.clear();
  }

  /** A frame that exceeds a segment has one batch, so its only run has that batch's size. */
  private Load createLoad(SegmentRun run) {
    int entrySizeBytes =
        Math.clamp(
            (long) DataEntries.MAX_HEADER_SIZE_BYTES + run.sizeBytes(),
            0,
            GroupCommitter.getMaxEntrySizeBytes(ring));
    return new Load(
        run.segmentNumber(),
        Math.max(ring.segmentSizeBytes(), Frames.getFrameSizeBytes(entrySizeBytes)),
        new ArrayList<>());
  }

  /** The budgets belong to the broker, whereas this task must run in the WAL's context. */
  private void scheduleNextLoad() {
    context.scheduler.execute(this::startNextLoad);
  }

  private void startNextLoad() {
    if (stallError != null) {
      failAllLoads(stallError);
    }
    if ((loadingForReaders || loadingForUpload) && uploadPriority == Priority.LOW) {
      return;
    }
    if (nextReaderLoad == null && !readerLoads.isEmpty()) {
      Load load =
          (++readerLoadCount % NEWEST_LOAD_INTERVAL == 0
                  ? readerLoads.lastEntry()
                  : readerLoads.firstEntry())
              .getValue();
      nextReaderLoad =
          new ReservedLoad(
              load, context.readerSegments.reserveMemory(load.sizeBytes(), this::scheduleNextLoad));
    }
    // Readers and uploads alternate, because a starved upload would fill the WAL.
    ReservedLoad uploadLoad = loadingForUpload ? null : uploadLoads.peekFirst();
    ReservedLoad readerLoad = loadingForReaders ? null : nextReaderLoad;
    (uploadIsNext ? Stream.of(uploadLoad, readerLoad) : Stream.of(readerLoad, uploadLoad))
        .filter(Objects::nonNull)
        .filter(reserved -> reserved.reservation().isGranted())
        .limit(uploadPriority == Priority.LOW ? 1 : 2)
        .toList()
        .forEach(this::startLoad);
  }

  private void startLoad(ReservedLoad reserved) {
    long number = reserved.load().number();
    boolean forReaders = reserved.equals(nextReaderLoad);
    uploadIsNext = forReaders;
    setLoading(forReaders, true);
    Scheduler.Timer timer = context.scheduler.scheduleMs(timeoutMs, this::reportStall);
    Consumer<Runnable> finishLoad =
        completeResults -> {
          timer.cancelTask();
          if (stallError == null) {
            if (forReaders) {
              readerLoads.remove(number);
              nextReaderLoad = null;
            } else {
              uploadLoads.removeFirst();
            }
            completeResults.run();
          }
          setLoading(forReaders, false);
          if (!loadingForReaders && !loadingForUpload) {
            stallError = null;
          }
          startNextLoad();
        };
    context.scheduler.onCompletion(
        forReaders ? readAndIndex(number) : readOffHeap(reserved.load()),
        segment -> {
          finishLoad.accept(() -> completeLoad(reserved, segment, forReaders));
          segment.buffer().release();
        },
        error -> finishLoad.accept(() -> failLoad(reserved, classifyFailure(number, error))));
  }

  private void setLoading(boolean forReaders, boolean loading) {
    if (forReaders) {
      loadingForReaders = loading;
    } else {
      loadingForUpload = loading;
    }
  }

  /** The readers of all partitions would otherwise each scan the whole segment. */
  private CompletableFuture<SegmentBatches> readAndIndex(long number) {
    return readSegment(number, null)
        .thenApplyAsync(SegmentBatches::indexByTail, context.dependencies.worker());
  }

  /**
   * A flush keeps its segments for seconds, which on the heap would prolong the collector's pauses.
   * Only a spanning frame, a second replica's copy and a reader's cached one pass through the heap.
   */
  @SuppressWarnings("ReferenceEquality") // The equals method compares contents.
  private CompletableFuture<SegmentBatches> readOffHeap(Load load) {
    Executor worker = context.dependencies.worker();
    UploadBufferPool pool = context.uploadBuffers;
    if (hotCache != null) {
      hotCache.evictSegments(0, ring.getSegmentNumber(getEndPosition.getAsLong()));
    }
    return CompletableFuture.supplyAsync(() -> pool.acquireBuffer(ring.segmentSizeBytes()), worker)
        .thenComposeAsync(
            target ->
                readSegment(load.number(), target)
                    .thenApplyAsync(
                        segment -> {
                          ByteBuf source = segment.buffer();
                          if (source == target) {
                            return segment.retainBuffer();
                          }
                          return segment.withBuffer(
                              pool.acquireBuffer(Math.max(source.capacity(), target.capacity()))
                                  .setBytes(0, source, 0, source.capacity()));
                        },
                        worker)
                    .whenComplete((_, _) -> target.release()),
            context.scheduler);
  }

  private CompletableFuture<SegmentBatches> readSegment(long number, @Nullable ByteBuf target) {
    // A batch has failed its checks within a valid frame, whose copy the readers may have cached.
    boolean comparesCopies = context.corruptWalEpochs.contains(walEpoch);
    if (comparesCopies) {
      context.readerSegments.removeSegments(holderEpoch, number + 1);
    }
    SegmentBatches cached = context.readerSegments.findSegment(holderEpoch, number);
    if (cached != null) {
      return CompletableFuture.completedFuture(
          cached.withBuffer(SharedBuffers.shareMemory(cached.buffer(), () -> {})));
    }
    context.countEvent(LogEvent.SEGMENT_LOADED);
    var builder = new SegmentBatches.Builder();
    long endPosition = Math.min(getEndPosition.getAsLong(), ring.getSegmentPosition(number + 1));
    return (target != null && uploadPriority == Priority.HIGH ? fastReader : reader)
        .readFrames(
            ring.getSegmentPosition(number),
            endPosition,
            comparesCopies
                ? RingReader.CopySelection.COMPARE_ALL
                : RingReader.CopySelection.FIRST_VALID,
            target,
            (_, frame, payloadIndex, payloadSizeBytes) ->
                DataEntries.visitEntries(
                    frame,
                    payloadIndex,
                    payloadSizeBytes,
                    (_, buffer, index, _) -> builder.addBatch(buffer, index)))
        .thenApply(_ -> builder.build());
  }

  /** The memory stays charged until the buffer's last user has released it. */
  private void completeLoad(ReservedLoad reserved, SegmentBatches segment, boolean forReaders) {
    LoadBudget.Reservation reservation = reserved.reservation();
    SegmentBatches charged =
        segment.withBuffer(
            SharedBuffers.shareMemory(
                segment.buffer().retain(),
                () -> {
                  segment.buffer().release();
                  context.scheduler.execute(reservation::releaseMemory);
                }));
    if (forReaders && reserved.load().number() >= firstNeededNumber) {
      context.readerSegments.addSegment(holderEpoch, reserved.load().number(), charged);
    }
    reserved.load().results().forEach(result -> result.complete(charged.retainBuffer()));
    charged.buffer().release();
  }

  private static void failLoad(ReservedLoad reserved, Throwable error) {
    reserved.reservation().releaseMemory();
    reserved.load().failResults(error);
  }

  private void reportStall() {
    if (stallError != null) {
      return;
    }
    stallError = new IOException("A read of the WAL's volume exceeds timeoutMs=" + timeoutMs);
    timeoutMs *= 2;
    failAllLoads(stallError);
  }

  private void failAllLoads(IOException error) {
    List<ReservedLoad> reservedLoads =
        Stream.concat(uploadLoads.stream(), Stream.ofNullable(nextReaderLoad)).toList();
    List<Load> loads = List.copyOf(readerLoads.values());
    uploadLoads.clear();
    readerLoads.clear();
    nextReaderLoad = null;
    reservedLoads.forEach(reserved -> failLoad(reserved, error));
    loads.forEach(load -> load.failResults(error));
  }

  /** A load does not hold back trimming, so the ring can wrap over a segment that is being read. */
  private Throwable classifyFailure(long number, Throwable error) {
    return ring.getSegmentNumber(getWritePosition.getAsLong()) - number >= ring.segmentCount()
        ? new IOException("segmentNumber=" + number + " was trimmed while it was being read")
        : error;
  }
}
