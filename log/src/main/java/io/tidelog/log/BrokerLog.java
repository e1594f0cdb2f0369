package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.log.api.AppendCommands;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.log.api.StateUsage;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionKey;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.UploadState;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.WalLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's log. It acts on the controller's state alone: each update decides which WALs it holds
 * and which partitions it serves. Confined to its scheduler, except where {@link Log} or a method
 * says otherwise.
 */
public final class BrokerLog implements Log {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerLog.class);

  private static final long LOAD_WINDOW_MS = 2000;
  private static final int TICKS_PER_STATISTICS = 4;
  private static final long STATE_REFUSAL_WINDOW_NS = TimeUnit.MINUTES.toNanos(1);

  private final Map<Long, HeldWal> heldWalsByHolderEpoch = new TreeMap<>();
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final CommitTracker commitTracker = new CommitTracker();
  private final UploadStateTracker uploadStates = new UploadStateTracker();

  private final LogContext context;
  private final Scheduler scheduler;
  private final OwnedPartitionTable partitions;
  private final FollowerTable followers;

  /** The WAL that was granted last. */
  private @Nullable WriterWal writerWal;

  /** The WAL that was writable when {@code writerWal} was granted, while it stays writable. */
  private @Nullable WriterWal predecessorWal;

  private volatile ClusterView view = ClusterView.EMPTY;
  private volatile int maxBatchSizeBytes = Integer.MAX_VALUE;
  private volatile long maxKeyedSizeBytes;
  private volatile LogStatistics statistics =
      new LogStatistics(0, 0, 0, 0, 0, 0, 0, List.of(), 0, UploadState.CURRENT);
  private volatile StateUsage stateUsage = StateUsage.EMPTY;
  private volatile List<PartitionLoad> partitionLoads = List.of();
  private volatile long lastTickNs;
  private volatile boolean walOpen;
  private volatile boolean walStalled;
  private long loadWindowStartNs;
  private long tickCount;
  private boolean wasRegistered;
  private boolean closed;

  public BrokerLog(LogDependencies dependencies) {
    scheduler =
        new InterceptingScheduler(
            dependencies.scheduler(),
            task -> {
              task.run();
              applyEffects();
            });
    context = new LogContext(dependencies, scheduler, this::getView, heldWalsByHolderEpoch::size);
    lastTickNs = scheduler.getTimeNs();
    loadWindowStartNs = lastTickNs;
    partitions = new OwnedPartitionTable(context);
    followers = new FollowerTable(context);
  }

  /** Starts the periodic work. */
  public void startTicks() {
    scheduler.scheduleTick(HeldWal.TICK_MS, this::runTick);
  }

  /**
   * Does the work of {@code update} that grows with the cluster. Call it on another thread than the
   * log's, once the previous result has been applied.
   */
  public ViewChange prepareUpdate(ClusterUpdate update) {
    ViewChange change = ViewChange.computeChange(view, update);
    listeners.forEach(listener -> listener.prepareView(change.view()));
    return change;
  }

  /** Acts on a change for the registration {@code brokerEpoch}. Call it on the scheduler. */
  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  public void applyChange(long brokerEpoch, ViewChange change) {
    if (closed) {
      return;
    }
    ClusterView updatedView = change.view();
    view = updatedView;
    context.heldPartitions.applyChange(change);
    if (updatedView.entries() != change.previous().entries()) {
      context
          .dependencies
          .volumeHost()
          .updateRoutes(VolumeServiceList.readEntry(updatedView.entries()));
    }
    if (updatedView.wals() != change.previous().wals()) {
      updateMaxBatchSize();
    }
    // A fenced WAL must stop before any of its partitions follows the new view.
    reconcileWals(brokerEpoch);
    List<HeldWal> activated = activateWals();
    if (change.full()) {
      reconcileWalPartitions(heldWalsByHolderEpoch.values());
    } else {
      reconcileWalPartitions(activated);
      change.partitionIds().forEach(this::reconcilePartition);
      // A handoff's state can arrive for a partition in which neither view shows a role.
      heldWalsByHolderEpoch.values().stream()
          .flatMap(held -> held.tails.getIncomingTails().stream())
          .map(tail -> tail.key.partitionId())
          .filter(id -> updatedView.findPartition(id) != change.previous().findPartition(id))
          .toList()
          .forEach(this::reconcilePartition);
    }
    finishReconciliation();
    applyEffects();
    listeners.forEach(listener -> listener.onViewChanged(updatedView));
  }

  /** Answers another broker's {@link PeerClient}. Call it on the scheduler. */
  public CompletableFuture<PeerResponse> handlePeerRequest(PeerRequest request) {
    for (HeldWal held : heldWalsByHolderEpoch.values()) {
      if (held.getWal().walEpoch() == request.walEpoch() && held.isReady()) {
        CompletableFuture<PeerResponse> response = held.handlePeerRequest(request);
        applyEffects();
        return response;
      }
    }
    return PeerResponse.refuseRequest(
        "brokerId=%d has not opened walEpoch=%d",
        context.dependencies.brokerId(), request.walEpoch());
  }

  /**
   * Returns whether this broker writes a WAL that the view shows as OPEN. Any thread may call this.
   */
  public boolean hasOpenWal() {
    return walOpen;
  }

  /** Returns whether a write to this broker's WAL has been overdue for seconds. Thread-safe. */
  public boolean isWalStalled() {
    return walStalled;
  }

  private boolean isOpen(@Nullable WriterWal writer) {
    Wal wal =
        writer == null || !writer.isWritable() ? null : view.wals().get(writer.getWal().walEpoch());
    return wal != null && wal.phase() == Wal.Phase.OPEN;
  }

  /** Returns {@link #getStatistics} as of the last second. Any thread may call this. */
  public LogStatistics getRecentStatistics() {
    return statistics;
  }

  /** Returns the recent traffic of the partitions that had some. Any thread may call this. */
  public List<PartitionLoad> getPartitionLoads() {
    return partitionLoads;
  }

  /**
   * Returns the time since the log's thread last ran its periodic work. Any thread may call this.
   */
  public long getTickAgeNs() {
    return scheduler.getTimeNs() - lastTickNs;
  }

  public LogStatistics getStatistics() {
    WalAppender appender = findAppender();
    return new LogStatistics(
        partitions.getPartitionCount(),
        heldWalsByHolderEpoch.size(),
        heldWalsByHolderEpoch.values().stream().mapToLong(HeldWal::getUnuploadedBytes).sum(),
        appender == null ? 0 : appender.getUsedBytes(),
        appender == null ? 0 : appender.getWriter().getLayout().dataRing().getSizeBytes(),
        appender == null ? 0 : appender.getCheckpointer().getStateSizeBytes(),
        context.getChargedBytes(),
        listRecoveredWals().stream()
            .filter(RecoveredWal::isUnloaded)
            .map(held -> held.getWal().holderEpoch())
            .toList(),
        listRecoveredWals().stream().mapToLong(RecoveredWal::getRecoveredBytes).sum(),
        uploadStates.getState());
  }

  /** Any thread may call this. */
  public long getEventCount(LogEvent event) {
    return context.getEventCount(event);
  }

  @Override
  public void recordStateRefusal() {
    context.stateRefusalTimeNs = scheduler.getTimeNs();
  }

  /** Returns whether a limit on state has refused a client in the last minute. Thread-safe. */
  public boolean hasRecentStateRefusal() {
    Long timeNs = context.stateRefusalTimeNs;
    return timeNs != null && scheduler.getTimeNs() - timeNs < STATE_REFUSAL_WINDOW_NS;
  }

  /** Returns the last WAL whose limit on state has refused a handoff, or 0. Thread-safe. */
  public long getFullWalEpoch() {
    return context.fullWalEpoch.get();
  }

  /** Returns the number of existing WALs that this broker cannot read. Any thread may call this. */
  public long countCorruptWals() {
    return context.corruptWalEpochs.stream().filter(getView().wals()::containsKey).count();
  }

  /** Releases every volume and all memory. Call it on the scheduler. */
  public void close() {
    closed = true;
    List.copyOf(heldWalsByHolderEpoch.values()).forEach(held -> held.close(false));
    heldWalsByHolderEpoch.clear();
    followers.closeFollowers();
    context.uploadBuffers.freeAllBuffers();
    // Closes the partitions, to which the timers of coordinators would otherwise still append.
    applyEffects();
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public HotReader createHotReader() {
    return new HotCacheReader(context);
  }

  @Override
  public @Nullable ReadablePartition findReadablePartition(long partitionId) {
    return partitions.findSharedPartition(partitionId);
  }

  @Override
  public CompletableFuture<Boolean> confirmOwnership() {
    var result = new CompletableFuture<Boolean>();
    scheduler.execute(() -> commitTracker.awaitCommit(requestCommit(), result::complete));
    return result;
  }

  /** Completes once the appends so far are resolved, and writes nothing. Thread-safe. */
  public CompletableFuture<Boolean> awaitPendingCommits() {
    var result = new CompletableFuture<Boolean>();
    scheduler.execute(() -> commitTracker.awaitLastCommit(result::complete));
    return result;
  }

  @Override
  public ClusterView getView() {
    return view;
  }

  @Override
  public int getMaxBatchSizeBytes() {
    return maxBatchSizeBytes;
  }

  @Override
  public long getMaxKeyedSizeBytes() {
    return maxKeyedSizeBytes;
  }

  @Override
  public StateUsage getStateUsage() {
    return stateUsage;
  }

  @Override
  public boolean hasProducerCapacity() {
    WalAppender appender = findAppender();
    return appender != null && appender.hasCapacity(1, /* fromCoordinator= */ false);
  }

  @Override
  public boolean hasBackfillCapacity() {
    WalAppender appender = findAppender();
    return appender != null && LinkAppender.hasBackfillCapacity(context, appender);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public @Nullable LeaderPartition findPartition(long partitionId) {
    OwnedPartition partition = context.rows.findPartition(partitionId);
    return partition == null || partition.isHidden() ? null : partition;
  }

  @Override
  public @Nullable LeaderPartition findMarkerTarget(long partitionId) {
    return context.rows.findPartition(partitionId);
  }

  @Override
  public void prefetchPartitions(AppendCommands commands, int endIndex) {
    context.rows.prefetchRows(commands, endIndex);
  }

  @Override
  public int appendBatches(
      AppendCommands commands, int startIndex, int endIndex, ByteBuf source, int requestIndex) {
    WalAppender appender = findAppender();
    return appender == null
        ? startIndex
        : appender.appendBatches(commands, startIndex, endIndex, source, requestIndex);
  }

  @Override
  public long requestCommit() {
    WalAppender appender = findAppender();
    if (appender == null) {
      return CommitTracker.FAILED_COMMIT_SEQUENCE;
    }
    long commitSequence = appender.requestCommit();
    // Each of two WALs has its own fence, and either may own the caller's partition.
    return predecessorWal != null
            && predecessorWal.isWritable()
            && predecessorWal.getAppender() != appender
        ? predecessorWal.getAppender().requestJointCommit()
        : commitSequence;
  }

  @Override
  public long getSubmissionTimeNs(long commitSequence, long defaultNs) {
    return commitTracker.getSubmissionTimeNs(commitSequence, defaultNs);
  }

  @Override
  public CommitStatus getCommitStatus(long commitSequence) {
    return commitTracker.getStatus(commitSequence);
  }

  @Override
  public CompletableFuture<Boolean> awaitCommit(long commitSequence) {
    var result = new CompletableFuture<Boolean>();
    commitTracker.awaitCommit(commitSequence, result::complete);
    return result;
  }

  /**
   * Returns the newest writable WAL, which is the predecessor again if its successor has failed.
   */
  private @Nullable WriterWal findCurrentWal() {
    WriterWal writer = writerWal != null && writerWal.isWritable() ? writerWal : predecessorWal;
    return writer != null && writer.isWritable() ? writer : null;
  }

  private @Nullable WalAppender findAppender() {
    WriterWal writer = findCurrentWal();
    return writer == null ? null : writer.getAppender();
  }

  /** Any WAL that is written can receive a partition, so the smallest sets the limit. */
  private void updateMaxBatchSize() {
    view.wals().values().stream()
        .filter(Wal::isWritable)
        .mapToInt(wal -> WalAppender.getMaxBatchSizeBytes(WalLayout.of(wal).dataRing()))
        .min()
        .ifPresent(sizeBytes -> maxBatchSizeBytes = sizeBytes);
  }

  private void reconcileWals(long brokerEpoch) {
    int brokerId = context.dependencies.brokerId();
    Broker broker = view.brokers().get(brokerId);
    boolean registered =
        broker != null
            && broker.brokerEpoch() == brokerEpoch
            && broker.phase() != Broker.Phase.FENCED;
    if (wasRegistered && !registered) {
      context.effects.addEffect(LogEffects.Kind.REGISTRATION_ENDED);
    }
    wasRegistered = registered;
    for (HeldWal held : List.copyOf(heldWalsByHolderEpoch.values())) {
      Wal wal = view.wals().get(held.getWal().walEpoch());
      if (!registered || wal == null || wal.holderEpoch() != held.getWal().holderEpoch()) {
        heldWalsByHolderEpoch.remove(held.getWal().holderEpoch());
        held.close(wal != null || !registered);
      } else if (wal.phase() == Wal.Phase.RETIRED && held instanceof WriterWal writer) {
        writer.retireWal();
      }
    }
    for (Wal wal : view.wals().values()) {
      boolean granted = wal.phase() == Wal.Phase.ASSIGNED || wal.phase() == Wal.Phase.REVOKED;
      if (registered
          && granted
          && wal.holderBrokerId() == brokerId
          && !heldWalsByHolderEpoch.containsKey(wal.holderEpoch())) {
        openWal(wal);
      }
    }
    if (registered) {
      followers.reconcileFollowers(brokerEpoch);
    } else {
      followers.closeFollowers();
    }
  }

  private void openWal(Wal wal) {
    LOG.info("Opening {}", wal);
    HeldWal held;
    if (wal.phase() == Wal.Phase.REVOKED) {
      held =
          new RecoveredWal(context, wal, wal.isLost() ? null : followers.takeWal(wal.walEpoch()));
    } else {
      if (writerWal != null && writerWal.isWritable()) {
        predecessorWal = writerWal;
      }
      writerWal = new WriterWal(context, wal, commitTracker);
      maxKeyedSizeBytes = WalLayout.of(wal).stateRing().getSizeBytes() / 6;
      publishStateUsage();
      held = writerWal;
    }
    heldWalsByHolderEpoch.put(wal.holderEpoch(), held);
    held.openWal();
  }

  /** Returns the WALs that became ready. */
  private List<HeldWal> activateWals() {
    List<HeldWal> activated = new ArrayList<>();
    for (HeldWal held : heldWalsByHolderEpoch.values()) {
      if (held.tryActivateWal()) {
        activated.add(held);
      }
    }
    return activated;
  }

  /** Reconciles each partition that has a tail in one of {@code wals}, in memory or in the view. */
  private void reconcileWalPartitions(Collection<HeldWal> wals) {
    if (wals.isEmpty()) {
      return;
    }
    Set<PartitionKey> partitionIds = new LinkedHashSet<>();
    for (HeldWal held : wals) {
      held.getAllTails()
          .forEach(tail -> partitionIds.add(new PartitionKey(tail.key.partitionId())));
      context
          .heldPartitions
          .listPartitions(view, held.getWal().walEpoch())
          .forEach(partition -> partitionIds.add(new PartitionKey(partition.partitionId())));
    }
    partitionIds.forEach(key -> reconcilePartition(key.partitionId()));
  }

  private void reconcilePartition(long partitionId) {
    Partition partition = view.findPartition(partitionId);
    for (HeldWal held : heldWalsByHolderEpoch.values()) {
      if (held.isReady()) {
        held.reconcilePartition(partitionId, partition);
      }
    }
    partitions.updatePartition(partitionId, partition, heldWalsByHolderEpoch.values());
  }

  private void finishReconciliation() {
    for (HeldWal held : List.copyOf(heldWalsByHolderEpoch.values())) {
      if (held.isReady()) {
        held.finishReconciliation();
      }
    }
  }

  /** Ends every task. Listeners may append, so they run only once every status is current. */
  private void applyEffects() {
    LogEffects effects = context.effects;
    if (effects.takeEffect(LogEffects.Kind.WAL_OPENED)) {
      reconcileWalPartitions(activateWals());
      finishReconciliation();
    }
    while (!effects.changedPartitionIds.isEmpty()) {
      reconcilePartition(effects.changedPartitionIds.removeFirst().partitionId());
    }
    if (predecessorWal != null && !predecessorWal.isWritable()) {
      predecessorWal = null;
    }
    walOpen = isOpen(writerWal) || isOpen(predecessorWal);
    if (partitions.hasChanges()) {
      List<OwnedPartition> changed = partitions.takeChanges();
      listeners.forEach(listener -> listener.onPartitionsChanged(changed));
    }
    boolean walFenced = effects.takeEffect(LogEffects.Kind.WAL_FENCED);
    if (walFenced) {
      context.countEvent(LogEvent.WAL_FENCED);
    }
    if (effects.takeEffect(LogEffects.Kind.REGISTRATION_ENDED) || walFenced) {
      listeners.forEach(Listener::onFenced);
    }
    if (effects.takeEffect(LogEffects.Kind.COMMITS_RESOLVED)) {
      listeners.forEach(Listener::onCommitsResolved);
      commitTracker.notifyWaiters();
    }
    if (effects.takeEffect(LogEffects.Kind.CAPACITY_AVAILABLE)) {
      listeners.forEach(Listener::onCapacityAvailable);
    }
  }

  private void runTick() {
    if (!closed) {
      scheduler.scheduleTick(HeldWal.TICK_MS, this::runTick);
      for (HeldWal held : List.copyOf(heldWalsByHolderEpoch.values())) {
        if (held.isReady()) {
          held.runTick();
        }
      }
      walStalled =
          (writerWal != null && writerWal.isStalled())
              || (predecessorWal != null && predecessorWal.isStalled());
      uploadStates.updateState(
          heldWalsByHolderEpoch.values(), findCurrentWal(), scheduler.getTimeNs());
      context.uploadBuffers.freeIdleBuffers();
      publishStateUsage();
      publishStatistics();
    }
  }

  /** A successor starts empty, so the predecessor's usage applies until it is retired. */
  private void publishStateUsage() {
    WriterWal writer = predecessorWal != null ? predecessorWal : writerWal;
    stateUsage = writer == null ? StateUsage.EMPTY : writer.getStateUsage();
  }

  private List<RecoveredWal> listRecoveredWals() {
    return heldWalsByHolderEpoch.values().stream()
        .filter(held -> held instanceof RecoveredWal && !held.isClosed())
        .map(RecoveredWal.class::cast)
        .toList();
  }

  private void publishStatistics() {
    long nowNs = scheduler.getTimeNs();
    lastTickNs = nowNs;
    if (++tickCount % TICKS_PER_STATISTICS == 0) {
      statistics = getStatistics();
    }
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNs - loadWindowStartNs);
    if (elapsedMs >= LOAD_WINDOW_MS) {
      loadWindowStartNs = nowNs;
      partitionLoads = context.rows.takeLoads(context.publishedOffsets, elapsedMs);
    }
  }
}
