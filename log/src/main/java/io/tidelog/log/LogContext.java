package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Setting;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.wal.Ring;
import io.tidelog.wal.WalStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of one log share: dependencies, view and event counts. Confined to the log's
 * thread.
 */
final class LogContext {
  private static final long RETRY_DELAY_MS = 100;

  final LogDependencies dependencies;
  final Scheduler scheduler;
  final long hotCacheBytes;
  final BatchIndex batchIndex;
  final PublishedOffsets publishedOffsets;
  final TailRows rows;
  final LogEffects effects;
  final HeldPartitions heldPartitions;
  final ReaderSegmentCache readerSegments;

  /** Separate from the readers' budget, because a flush keeps its segments during an outage. */
  final LoadBudget uploadBudget;

  /** The part of the hot cache's memory that the flushes of a writer's backlog may borrow. */
  final LoadBudget borrowBudget;

  final UploadBufferPool uploadBuffers;
  final LoadBudget recoveryBudget;

  /** Runs one task at a time on the worker, for copies of up to the largest batch. */
  final Executor largeCopyWorker;

  private final Supplier<ClusterView> getView;
  private final IntSupplier getHeldWalCount;
  private final AtomicLongArray eventCounts;

  /** The WALs that have had damage since their last flush. Any thread may read this. */
  final Set<Long> corruptWalEpochs;

  /** The last WAL whose limit on state has refused a handoff, or 0. */
  final AtomicLong fullWalEpoch;

  /** When a limit on state last refused a client. Any thread may access this. */
  volatile @Nullable Long stateRefusalTimeNs;

  /** The memory of the hot caches of all WALs that this broker has written. */
  private long segmentBytes;

  /** The hot caches of the WALs that take no more appends and are not yet uploaded. */
  final Set<HotCache> stoppedCaches = new LinkedHashSet<>();

  /** The hot segments that the running flushes of all WALs retain. */
  private long flushPinnedBytes;

  LogContext(
      LogDependencies dependencies,
      Scheduler scheduler,
      Supplier<ClusterView> getView,
      IntSupplier getHeldWalCount) {
    this.dependencies = dependencies;
    this.scheduler = scheduler;
    this.getView = getView;
    this.getHeldWalCount = getHeldWalCount;
    hotCacheBytes = dependencies.settings().getValue(LogSettings.HOT_CACHE_BYTES);
    batchIndex = new BatchIndex(hotCacheBytes);
    publishedOffsets = new PublishedOffsets();
    rows = new TailRows();
    effects = new LogEffects();
    heldPartitions = new HeldPartitions();
    readerSegments = new ReaderSegmentCache(new LoadBudget(getColdBytes() / 2, scheduler));
    uploadBudget = new LoadBudget(getColdBytes(), scheduler);
    borrowBudget = new LoadBudget(hotCacheBytes * 3 / 4, scheduler);
    uploadBuffers = new UploadBufferPool(dependencies);
    recoveryBudget = new LoadBudget(getColdBytes(), scheduler);
    var largeCopyLock = new Object();
    largeCopyWorker =
        task ->
            dependencies
                .worker()
                .execute(
                    () -> {
                      synchronized (largeCopyLock) {
                        task.run();
                      }
                    });
    eventCounts = new AtomicLongArray(LogEvent.values().length);
    corruptWalEpochs = ConcurrentHashMap.newKeySet();
    fullWalEpoch = new AtomicLong();
  }

  /** Creates the context of a recovered WAL, which has no hot cache. */
  LogContext(LogContext parent, Consumer<Runnable> taskRunner) {
    dependencies = parent.dependencies;
    scheduler = new InterceptingScheduler(parent.scheduler, taskRunner);
    getView = parent.getView;
    getHeldWalCount = parent.getHeldWalCount;
    hotCacheBytes = parent.hotCacheBytes;
    batchIndex = parent.batchIndex;
    publishedOffsets = parent.publishedOffsets;
    rows = parent.rows;
    effects = parent.effects;
    heldPartitions = parent.heldPartitions;
    readerSegments = parent.readerSegments;
    uploadBudget = parent.uploadBudget;
    borrowBudget = parent.borrowBudget;
    uploadBuffers = parent.uploadBuffers;
    recoveryBudget = parent.recoveryBudget;
    largeCopyWorker = parent.largeCopyWorker;
    eventCounts = parent.eventCounts;
    corruptWalEpochs = parent.corruptWalEpochs;
    fullWalEpoch = parent.fullWalEpoch;
  }

  /**
   * Returns the memory that counts against the hot cache's budget. A loan's first quarter of that
   * budget does not, so that tail consumers keep half of it.
   */
  long getSegmentBytes() {
    return segmentBytes
        + Math.max(
            0, borrowBudget.getUsedBytes() - LogSettings.getUncountedLoanBytes(hotCacheBytes));
  }

  /** Returns the memory of all cached segments, and of those that flushes have read. */
  long getOffHeapSegmentBytes() {
    return segmentBytes + borrowBudget.getUsedBytes() + uploadBudget.getUsedBytes();
  }

  boolean canBorrow(int sizeBytes) {
    return flushPinnedBytes + borrowBudget.getUsedBytes() + sizeBytes <= hotCacheBytes * 3 / 4;
  }

  void addSegmentBytes(long deltaBytes) {
    segmentBytes += deltaBytes;
  }

  /** Unmapping a segment takes about a millisecond, and a flush frees dozens at once. */
  void freeBuffer(ByteBuf buffer) {
    try {
      dependencies.worker().execute(buffer::release);
    } catch (RejectedExecutionException _) {
      buffer.release();
    }
  }

  long getFlushPinnedBytes() {
    return flushPinnedBytes;
  }

  void addFlushPinnedBytes(long deltaBytes) {
    flushPinnedBytes += deltaBytes;
  }

  <T> T getSetting(Setting<T> setting) {
    return dependencies.settings().getValue(setting);
  }

  ClusterView getView() {
    return getView.get();
  }

  WalStore createStore(Wal wal) {
    return new WalStore(wal, dependencies.volumeHost(), scheduler);
  }

  /** Returns one WAL's share of {@code uploadBudget}, in segments. */
  int getColdSegmentCount(Ring ring) {
    long sizeBytes = getColdBytes() / Math.max(1, getHeldWalCount.getAsInt());
    return (int) Math.max(2, sizeBytes / ring.segmentSizeBytes());
  }

  /** Returns the memory that is charged to readers, flushes and recoveries. */
  long getChargedBytes() {
    return flushPinnedBytes
        + readerSegments.getUsedBytes()
        + uploadBudget.getUsedBytes()
        + borrowBudget.getUsedBytes()
        + recoveryBudget.getUsedBytes();
  }

  private long getColdBytes() {
    return LogSettings.getLoadBytes(hotCacheBytes);
  }

  void reportCorruptWal(long walEpoch) {
    corruptWalEpochs.add(walEpoch);
    countEvent(LogEvent.WAL_CORRUPT);
  }

  void countEvent(LogEvent event) {
    eventCounts.incrementAndGet(event.ordinal());
  }

  /** Any thread may call this. */
  long getEventCount(LogEvent event) {
    return eventCounts.get(event.ordinal());
  }

  /** Submits a command. A failure of the client counts as UNAVAILABLE. */
  void submitCommand(Command command, Consumer<CommandResult> onResult) {
    scheduler.onCompletion(
        dependencies.controller().submitCommand(command),
        onResult,
        error ->
            onResult.accept(
                new CommandResult(
                    CommandResult.Status.UNAVAILABLE, error.toString(), 0, 0, List.of())));
  }

  /** Submits a command until its result is not UNAVAILABLE, or {@code isNeeded} is false. */
  void submitUntilDecided(
      Command command, BooleanSupplier isNeeded, Consumer<CommandResult> onResult) {
    if (!isNeeded.getAsBoolean()) {
      return;
    }
    submitCommand(
        command,
        result -> {
          if (result.status() == CommandResult.Status.UNAVAILABLE) {
            scheduler.scheduleMs(
                RETRY_DELAY_MS, () -> submitUntilDecided(command, isNeeded, onResult));
          } else if (isNeeded.getAsBoolean()) {
            onResult.accept(result);
          }
        });
  }

  /** Sends a request to the holder of a WAL. */
  CompletableFuture<PeerResponse> callHolder(PeerRequest request, long timeoutMs) {
    return dependencies.peers().callHolder(getView(), request, timeoutMs);
  }
}
