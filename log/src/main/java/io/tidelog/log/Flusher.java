package io.tidelog.log;

import io.tidelog.history.api.History;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.CorruptWalException;
import io.tidelog.wal.Ring;
import io.tidelog.wal.WalLayout;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one WAL is uploaded, oldest segments first, one flush at a time. Confined to the
 * log's thread.
 */
final class Flusher {
  /** Who waits for the WAL's uploads. */
  enum Urgency {
    /** The WAL takes appends and is expected to stay. */
    ACTIVE,
    /** It is retired or recovered, and its uploads share the network with another WAL's writes. */
    INACTIVE,
    /** A drain or the WAL's producers wait for them. */
    AWAITED
  }

  private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /** The longest wait of a WAL that takes no appends; its handoffs get the bandwidth first. */
  private static final long INACTIVE_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

  /** The flush of an inactive WAL is urgent if it leaves more full segments than this. */
  private static final int MAX_TIMELY_SEGMENT_COUNT = 2;

  private static final int PERSISTENT_READ_FAILURE_COUNT = 30;
  private static final long MAX_FILL_TIME_MS = 30_000;
  private static final long NO_SAMPLE = -1;

  /** A flush is stalled once it exceeds the time that it was given by this much. */
  private static final long STALL_TIMEOUT_MS = 5_000;

  /** The time that remains for a flush whose rate is no longer limited. */
  private static final long UNLIMITED_STALL_TIMEOUT_MS = 3_000;

  /** The time for building the slices, the commit, and the view that shows it. */
  private static final long FLUSH_OVERHEAD_MS = 1000;

  // A backlog is uploaded at this multiple of the rate of the appends, and at least at this rate.
  private static final int BACKLOG_RATE_FACTOR = 4;
  private static final long MIN_BACKLOG_BYTES_PER_SECOND = 96 << 20;

  /** Reads that delay no write reach about this rate. */
  private static final long FAST_BACKLOG_BYTES_PER_SECOND = 400 << 20;

  /** A flush of a writer's backlog takes what that rate uploads in this time. */
  private static final int BACKLOG_FLUSH_SECONDS = 2;

  private final LogContext context;
  private final Wal wal;
  private final Ring ring;
  private final TailTable tails;
  private final SegmentSource segments;
  private final long flushSegmentCount;

  /** The limit of a late flush, which takes more so that its fixed delays matter less. */
  private final long maxSegmentCount;

  private final long intervalNs;

  private Urgency urgency = Urgency.ACTIVE;
  private boolean flushing;
  private boolean lastFlushTimely;
  private long flushEndSegmentNumber;
  private long lastCommitVersion;
  private long lastFlushTimeNs;
  private long retryTimeNs;

  /** Present from the first attempt to upload until a commit, or a failure to read the WAL. */
  private @Nullable Long stallTimeNs;

  private int readFailureCount;
  private @Nullable Throwable lastReadError;
  private long sampleSegmentNumber = NO_SAMPLE;
  private long sampleTimeNs;

  /** How long the appends take to fill a flush, at their latest rate. */
  private long fillTimeMs = MAX_FILL_TIME_MS;

  Flusher(LogContext context, Wal wal, TailTable tails, SegmentSource segments) {
    this.context = context;
    this.wal = wal;
    this.ring = WalLayout.of(wal).dataRing();
    this.tails = tails;
    this.segments = segments;
    maxSegmentCount =
        Math.max(
            1,
            Math.min(context.hotCacheBytes / 2, ring.getSizeBytes() / 3) / ring.segmentSizeBytes());
    flushSegmentCount =
        Math.clamp(
            context.getSetting(LogSettings.FLUSH_BYTES) / ring.segmentSizeBytes(),
            1,
            maxSegmentCount);
    intervalNs = TimeUnit.MILLISECONDS.toNanos(context.getSetting(LogSettings.FLUSH_INTERVAL_MS));
    lastFlushTimeNs = context.scheduler.getTimeNs();

    // After a takeover, the handoffs and then the consumers' reads of the newest segments go first.
    boolean recovered = wal.phase() == Wal.Phase.REVOKED;
    retryTimeNs = lastFlushTimeNs + (recovered ? Math.min(intervalNs, INACTIVE_DELAY_NS) : 0);
  }

  /**
   * Starts a flush if one is due.
   *
   * @param backlog what the tails need now
   */
  void flushIfDue(UnuploadedSegments backlog, Urgency newUrgency) {
    urgency = newUrgency;
    boolean active = urgency == Urgency.ACTIVE;
    long nowNs = context.scheduler.getTimeNs();
    if (backlog.isEmpty()) {
      readFailureCount = 0;
      // A deletion can empty the backlog. No later flush starts before the running one has ended.
      stallTimeNs = flushing ? stallTimeNs : null;
      lastFlushTimeNs = nowNs;
      sampleSegmentNumber = NO_SAMPLE;
      fillTimeMs = MAX_FILL_TIME_MS;
      return;
    }
    if (active) {
      sampleFillTime(backlog.lastSegmentNumber(), nowNs);
    }
    if (flushing) {
      adjustRate(backlog);
    }
    if (flushing || context.getView().version() < lastCommitVersion || nowNs - retryTimeNs < 0) {
      return;
    }
    long delayNs =
        active ? intervalNs : tails.hasOpenTail() ? Math.min(intervalNs, INACTIVE_DELAY_NS) : 0;
    // The hot cache holds two flushes, so one that the next tick would find overfull starts now.
    long tickSegmentCount =
        flushSegmentCount * HeldWal.TICK_MS / Math.max(4 * HeldWal.TICK_MS, fillTimeMs);
    boolean full =
        active
            && backlog.lastSegmentNumber() - backlog.firstSegmentNumber() + tickSegmentCount
                >= flushSegmentCount;
    if (mayPinSegments() && (full || nowNs - lastFlushTimeNs >= delayNs)) {
      planFlush(backlog, active, full);
    } else {
      segments.releaseReservations();
    }
  }

  /** A flush that is on time ends when the next one is two thirds full, and keeps its own rate. */
  private void adjustRate(UnuploadedSegments backlog) {
    boolean nearlyFull =
        ring.segmentCount() - backlog.countEarlierSegments()
            < Math.min(ring.segmentCount() / 3, 2 * maxSegmentCount);
    boolean late =
        4 * (backlog.lastSegmentNumber() - flushEndSegmentNumber) >= 3 * flushSegmentCount;
    History history = context.dependencies.history();
    if (urgency == Urgency.AWAITED || (urgency == Urgency.ACTIVE && nearlyFull)) {
      history.setFlushRate(wal.holderEpoch(), Long.MAX_VALUE);
      if (stallTimeNs != null) {
        limitStallTime(UNLIMITED_STALL_TIMEOUT_MS);
      }
    } else if (urgency == Urgency.INACTIVE) {
      history.setFlushRate(wal.holderEpoch(), MIN_BACKLOG_BYTES_PER_SECOND);
    } else if (late) {
      history.setFlushRate(wal.holderEpoch(), computeBacklogRate());
    }
  }

  private void limitStallTime(long timeoutMs) {
    long timeNs = context.scheduler.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    if (stallTimeNs == null || timeNs - stallTimeNs < 0) {
      stallTimeNs = timeNs;
    }
  }

  private long computeBacklogRate() {
    long appendBytesPerSecond =
        flushSegmentCount * ring.segmentSizeBytes() * 1000 / Math.max(1, fillTimeMs);
    return Math.max(MIN_BACKLOG_BYTES_PER_SECOND, BACKLOG_RATE_FACTOR * appendBytesPerSecond);
  }

  /** During an outage, the flush of each earlier WAL retains its part of the hot cache. */
  private boolean mayPinSegments() {
    return context.getFlushPinnedBytes()
        <= Math.max(2L * ring.segmentSizeBytes(), context.hotCacheBytes * 3 / 4);
  }

  private void planFlush(UnuploadedSegments backlog, boolean active, boolean full) {
    flushing = true;
    long startTimeNs = context.scheduler.getTimeNs();
    long limitSegmentNumber = backlog.firstSegmentNumber() + 2 * maxSegmentCount;
    var candidates = new FlushCandidates(tails.listUnuploadedTails(limitSegmentNumber));
    context.scheduler.onCompletion(
        CompletableFuture.supplyAsync(
            () -> candidates.listSegmentRuns(limitSegmentNumber), context.dependencies.worker()),
        runs -> {
          flushing = false;
          // A deletion may have freed the first segments meanwhile. The next tick plans again.
          if (!mayPinSegments()
              || tails.getUnuploadedSegments().firstSegmentNumber()
                  != backlog.firstSegmentNumber()) {
            return;
          }
          long endSegmentNumber = selectSegments(backlog, runs);
          // Segments that remain after endSegmentNumber are due at once. After a full flush they
          // are the start of the next full one instead.
          if (full || endSegmentNumber > backlog.lastSegmentNumber()) {
            lastFlushTimeNs = startTimeNs;
          }
          flushEndSegmentNumber = endSegmentNumber;
          startFlush(
              new Flush(candidates, runs, endSegmentNumber, segments),
              estimateAvailableMs(
                  Math.max(0, backlog.lastSegmentNumber() - endSegmentNumber), active));
        },
        error -> {
          throw new IllegalStateException("Invalid run list in walEpoch=" + wal.walEpoch(), error);
        });
  }

  /** Returns the end of the flush's segments, each of which is then in memory or reserved. */
  private long selectSegments(UnuploadedSegments backlog, List<SegmentRun> runs) {
    long firstNumber = backlog.firstSegmentNumber();
    long fullEndNumber =
        firstNumber
            + Math.clamp(
                backlog.lastSegmentNumber() - firstNumber, flushSegmentCount, maxSegmentCount);
    if (segments.isInMemory(firstNumber)) {
      return fullEndNumber;
    }
    // Half of the memory for rereading is for the next flush, whose reads overlap this upload.
    long sharedCount = Math.min(flushSegmentCount, context.getColdSegmentCount(ring) / 2);
    // The cache is too small for a writer's backlog anyway. A flush that may stall gets none of it.
    long segmentCount =
        urgency == Urgency.ACTIVE && lastFlushTimely
            ? Math.clamp(
                computeBacklogRate() * BACKLOG_FLUSH_SECONDS / ring.segmentSizeBytes(),
                sharedCount,
                maxSegmentCount)
            : sharedCount;
    long readEndNumber = firstNumber + 2 * segmentCount;
    // Small flushes are slower than a fast writer, whose cached segments would be evicted too.
    boolean reachesCache = segments.isInMemory(readEndNumber);
    SegmentSource.Priority priority = SegmentSource.Priority.LOW;
    if (segmentCount > sharedCount) {
      priority =
          computeBacklogRate() > FAST_BACKLOG_BYTES_PER_SECOND
              ? SegmentSource.Priority.HIGH
              : SegmentSource.Priority.MEDIUM;
    }
    return segments.reserveSegments(
        runs.stream().filter(run -> run.segmentNumber() < readEndNumber).toList(),
        reachesCache ? fullEndNumber : firstNumber + segmentCount,
        priority);
  }

  /** A fast writer fills several segments within one tick, which does not make its flush late. */
  private long estimateAvailableMs(long remainingSegmentCount, boolean active) {
    return !active && remainingSegmentCount > MAX_TIMELY_SEGMENT_COUNT
        ? 0
        : Math.max(
            0,
            fillTimeMs
                - fillTimeMs * remainingSegmentCount / flushSegmentCount
                - FLUSH_OVERHEAD_MS);
  }

  private void sampleFillTime(long segmentNumber, long nowNs) {
    if (sampleSegmentNumber == NO_SAMPLE) {
      sampleSegmentNumber = segmentNumber;
      sampleTimeNs = nowNs;
    }
    long segmentCount = segmentNumber - sampleSegmentNumber;
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNs - sampleTimeNs);
    if (segmentCount > flushSegmentCount / 4 || elapsedMs >= MAX_FILL_TIME_MS) {
      fillTimeMs =
          Math.min(MAX_FILL_TIME_MS, elapsedMs * flushSegmentCount / Math.max(1, segmentCount));
      sampleSegmentNumber = segmentNumber;
      sampleTimeNs = nowNs;
    }
  }

  private void startFlush(Flush flush, long availableMs) {
    if (flush.isEmpty()) {
      return;
    }
    flushing = true;
    context.addFlushPinnedBytes(flush.getPinnedBytes());
    context.scheduler.onCompletion(
        flush.createSlices(context.dependencies.worker()),
        slices -> {
          readFailureCount = 0;
          limitStallTime(availableMs * 2 / 3 + STALL_TIMEOUT_MS);
          context.scheduler.onCompletion(
              context
                  .dependencies
                  .history()
                  .uploadFlush(wal.walEpoch(), wal.holderEpoch(), slices, availableMs),
              version -> {
                context.countEvent(LogEvent.FLUSH_COMMITTED);
                context.corruptWalEpochs.remove(wal.walEpoch());
                lastCommitVersion = version;
                lastFlushTimely = !isStalled();
                stallTimeNs = null;
                flushing = false;
                releaseFlush(flush);
                // The view may have shown the commit before this result arrived.
                flushIfDue(tails.getUnuploadedSegments(), urgency);
              },
              error -> failFlush(flush, error));
          adjustRate(tails.getUnuploadedSegments());
        },
        error -> {
          readFailureCount = isCorruption(error) ? 0 : readFailureCount + 1;
          lastReadError = error;
          stallTimeNs = null;
          failFlush(flush, error);
        });
  }

  /** Returns whether more than the current flush and the next one remain to be uploaded. */
  boolean hasBacklog() {
    return tails.getUnuploadedSegments().countEarlierSegments() > 2 * flushSegmentCount;
  }

  /** Returns whether a flush is overdue, and waits for the object store or the controller. */
  boolean isStalled() {
    return stallTimeNs != null
        && context.scheduler.getTimeNs() - stallTimeNs >= 0
        && !context.corruptWalEpochs.contains(wal.walEpoch());
  }

  /** Returns the last error if the flushes of 30 s have all failed to read the volume, or null. */
  @Nullable Throwable findPersistentReadError() {
    return readFailureCount >= PERSISTENT_READ_FAILURE_COUNT ? lastReadError : null;
  }

  private static boolean isCorruption(Throwable error) {
    return error instanceof CorruptWalException || error instanceof CorruptDataException;
  }

  private void failFlush(Flush flush, Throwable error) {
    LOG.warn("Flush of walEpoch={} failed: {}", wal.walEpoch(), error.toString());
    if (isCorruption(error)) {
      context.reportCorruptWal(wal.walEpoch());
    } else {
      context.countEvent(LogEvent.FLUSH_FAILED);
    }
    retryTimeNs = context.scheduler.getTimeNs() + RETRY_DELAY_NS;
    lastFlushTimely = false;
    flushing = false;
    segments.releaseReservations();
    releaseFlush(flush);
  }

  private void releaseFlush(Flush flush) {
    context.addFlushPinnedBytes(-flush.getPinnedBytes());
    flush.releaseSegments();
  }
}
