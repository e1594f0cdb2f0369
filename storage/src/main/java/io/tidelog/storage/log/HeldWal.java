package io.tidelog.storage.log;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.storage.state.PartitionState;
import io.tidelog.storage.wal.WalLayout;
import io.tidelog.storage.wal.WalVolume;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A WAL during one holder epoch of this broker, as its writer or its recoverer. It opens the WAL,
 * keeps its tails in step with the view, and stops writing when the volume fails or is retired.
 */
final class HeldWal implements WalOpener.Listener, HandoffSender.Source {
  /** The log that holds the WAL. */
  interface Owner extends WalAppender.Listener {
    Tickets getTickets();

    /** The WAL's tails may now be reconciled with the view. */
    void onReady();

    /** The status of these tails' partitions may have changed. */
    void onTailsChanged(List<WalTail> tails);

    /** Tickets have failed; if {@code fenced}, because the WAL has another holder. */
    void onWritesStopped(boolean fenced);
  }

  static final long TICK_MS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(HeldWal.class);
  private static final int TICKS_PER_SECOND = (int) (1000 / TICK_MS);

  private final LogContext context;
  private final Wal wal;
  private final Owner owner;
  private final TailTable tails = new TailTable();
  private final TailReader tailReader = new TailReader(tails, number -> loadSegment(number, false));
  private final HandoffSender handoffSender;
  private final ProducerExpiry producerExpiry;
  private final long stallTickCount;
  private final Map<Long, CompletableFuture<PeerResponse>> pendingTransfersById = new TreeMap<>();

  private @Nullable BlockVolume volume;
  private @Nullable WalAppender appender;
  private @Nullable SegmentLoader segmentLoader;
  private @Nullable Flusher flusher;

  /** The view version from which the tails are known to match the view. */
  private long readyVersion = Long.MAX_VALUE;

  private boolean backlogShrank;
  private boolean writable;
  private boolean retired;
  private boolean closed;
  private long tickCount;
  private long transferCount;

  HeldWal(LogContext context, Wal wal, Owner owner) {
    this.context = context;
    this.wal = wal;
    this.owner = owner;
    handoffSender = new HandoffSender(context, wal, this);
    producerExpiry = new ProducerExpiry(context);
    stallTickCount = context.getSetting(LogSettings.STALL_TIMEOUT_MS) / TICK_MS;
  }

  void open() {
    LOG.info("Opening {}", wal);
    if (wal.endPosition() == Wal.LOST_END) {
      readyVersion = 0;
    } else {
      new WalOpener(context, wal, this).openVolume();
    }
  }

  /** Returns the WAL as it was granted to this holder. */
  Wal getWal() {
    return wal;
  }

  boolean isWriter() {
    return wal.phase() != Wal.Phase.REVOKED;
  }

  /** Returns whether the tails follow the view. */
  boolean isReady() {
    return flusher != null && !closed;
  }

  /** Becomes ready if the view allows it, and returns whether it did so now. */
  boolean becomeReady() {
    if (flusher != null || closed || context.getView().version() < readyVersion) {
      return false;
    }
    Partition damaged =
        isWriter() || wal.isLost() ? null : tails.findMismatch(wal.walEpoch(), context.getView());
    if (damaged != null) {
      // Stopping the process instead would stop every broker that inherits the WAL, in turn.
      LOG.error(
          "walEpoch={} on volumeId={} lacks a tail of {}; its partitions stay offline",
          wal.walEpoch(),
          wal.volumeId(),
          damaged);
      context.countEvent(LogEvent.WAL_CORRUPT);
      readyVersion = Long.MAX_VALUE;
      return false;
    }
    flusher = new Flusher(context, wal, tails, number -> loadSegment(number, true));
    return true;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  WalAppender getAppender() {
    return requireNonNull(appender);
  }

  TailTable getTails() {
    return tails;
  }

  /** Makes the tails of one partition match the view, in which it is {@code partition}. */
  void reconcilePartition(long partitionId, @Nullable Partition partition) {
    if (partition != null) {
      for (Tail bounds : partition.tails()) {
        if (bounds.walEpoch() == wal.walEpoch()
            && tails.findTail(new TailKey(partitionId, bounds.leaderEpoch())) == null) {
          tails.addTail(createTail(partitionId, bounds));
        }
      }
    }
    for (WalTail tail : tails.getTails(partitionId)) {
      Tail bounds = partition == null ? null : partition.findTail(tail.key.leaderEpoch());
      backlogShrank |=
          (bounds == null || bounds.startOffset() > tail.getUploadedOffset())
              && !tail.getUnuploadedRuns().isEmpty();
      if (partition != null && bounds != null && bounds.walEpoch() == wal.walEpoch()) {
        tail.applyBounds(bounds);
        if (tail.phase == WalTail.Phase.OPEN) {
          handoffSender.applyAttempt(tail, partition.attempt());
          tail.state.removeAbortedTransactions(
              Math.min(partition.tails().getFirst().startOffset(), tail.getFirstOffset()));
        }
      } else if (tail.phase != WalTail.Phase.INCOMING) {
        tails.removeTail(tail);
      } else if (context.getView().version() >= tail.attemptVersion
          && (partition == null
              || !new Attempt(tail.key.leaderEpoch(), wal.walEpoch())
                  .equals(partition.attempt()))) {
        context.countEvent(LogEvent.HANDOFF_DISCARDED);
        tails.removeTail(tail);
      }
    }
  }

  /**
   * Starts the handoffs that reconciliation queued. The backlog takes O(tails) to compute, so after
   * a mere handoff it waits for the next tick.
   */
  void finishReconciliation() {
    handoffSender.startTransfers();
    if (backlogShrank) {
      maintainBacklog();
    }
  }

  /** Trims the WAL and starts a flush if one is due. */
  private void maintainBacklog() {
    backlogShrank = false;
    Backlog backlog = Backlog.of(tails.getAllTails());
    if (appender != null) {
      appender.trimSegments(backlog.firstSegmentNumber());
    }
    if (segmentLoader != null && backlog.firstSegmentCached()) {
      segmentLoader.clearCache();
    }
    Broker broker = context.getView().brokers().get(wal.holderBrokerId());
    requireNonNull(flusher)
        .flushIfDue(backlog, writable && broker != null && broker.phase() == Broker.Phase.ACTIVE);
  }

  /** Runs every {@link #TICK_MS} while the WAL is ready. */
  void runTick() {
    boolean newSecond = ++tickCount % TICKS_PER_SECOND == 0;
    maintainBacklog();
    if (!writable) {
      return;
    }
    Checkpointer checkpointer = getAppender().getCheckpointer();
    long stalledTickCount = getAppender().getVolume().advanceTick() - stallTickCount;
    if (stalledTickCount >= 0 && stalledTickCount % TICKS_PER_SECOND == 0) {
      LOG.warn(
          "A write to volumeId={} exceeds {}; retiring walEpoch={}",
          wal.volumeId(),
          LogSettings.STALL_TIMEOUT_MS.key(),
          wal.walEpoch());
      context.countEvent(LogEvent.WAL_STALLED);
      context.submitCommand(new BrokerCommand.RetireWal(wal.walEpoch(), false), _ -> {});
    }
    if (checkpointer.isExhausted()) {
      failWrites(
          new IllegalStateException(
              "The partition state exceeds the state ring of capacityBytes="
                  + wal.capacityBytes()));
    } else if (newSecond) {
      // The write lets an idle broker notice that it has been fenced.
      getAppender().getCommitter().requestTicket();
      checkpointer.startRotationIfDue();
      List<WalTail> allTails = tails.getAllTails();
      producerExpiry.advanceSecond(allTails, checkpointer.getProducerBudgetBytes());
      // An attempt can begin and end between two views, and then no update names its partition.
      owner.onTailsChanged(
          allTails.stream().filter(tail -> tail.phase == WalTail.Phase.INCOMING).toList());
    }
  }

  CompletableFuture<PeerResponse> handlePeerRequest(PeerRequest request) {
    return switch (request) {
      case PeerRequest.TransferStates transfer -> receiveStates(transfer);
      case PeerRequest.ReadTail read -> tailReader.readTail(read);
      case PeerRequest.SearchTail search -> tailReader.searchTail(search);
    };
  }

  /** Stops writing, because the view shows the WAL as RETIRED. */
  void retire() {
    retired = true;
    stopWrites(false);
  }

  /** Discards everything. {@code fenced} tells that another holder may have the partitions. */
  void close(boolean fenced) {
    if (closed) {
      return;
    }
    LOG.info("Closing walEpoch={}, fenced={}", wal.walEpoch(), fenced);
    closed = true;
    List<WalTail> allTails = tails.getAllTails();
    allTails.forEach(tails::removeTail);
    owner.onTailsChanged(allTails);
    stopWrites(fenced);
    if (appender != null) {
      appender.trimSegments(Long.MAX_VALUE);
    }
    if (volume != null) {
      volume.close();
    }
  }

  @Override
  public void onVolumeOpened(BlockVolume openedVolume) {
    volume = openedVolume;
    if (closed) {
      openedVolume.close();
    }
  }

  @Override
  public void onReservedForWriting(BlockVolume reservedVolume) {
    if (retired) {
      return;
    }
    var layout = WalLayout.of(wal);
    var walVolume = new WalVolume(reservedVolume, layout, context.scheduler, this::failWrites);
    appender =
        new WalAppender(
            context, tails, walVolume, owner.getTickets().getResolvedTicket() + 1, owner);
    segmentLoader =
        new SegmentLoader(
            context,
            reservedVolume,
            layout.dataRing(),
            appender.getCommitter()::getConfirmedPosition,
            appender.getCommitter()::getFramePosition);
    writable = true;
    readyVersion = 0;
    context.submitUntilDecided(new BrokerCommand.OpenWal(wal.walEpoch()), () -> writable, _ -> {});
    owner.onReady();
  }

  @Override
  public void onRecovered(
      BlockVolume reservedVolume, WalRecovery.Result result, long commitVersion) {
    LOG.info(
        "Recovered walEpoch={} with endPosition={}, tailCount={}, stateReadBytes={}, dataReadBytes={}",
        wal.walEpoch(),
        result.endPosition(),
        result.tails().size(),
        result.stateReadBytes(),
        result.dataReadBytes());
    result.tails().forEach(tails::addTail);
    long endPosition = result.endPosition();
    segmentLoader =
        new SegmentLoader(
            context,
            reservedVolume,
            WalLayout.of(wal).dataRing(),
            () -> endPosition,
            () -> endPosition);
    // The writer released tails on views of up to this version.
    readyVersion = commitVersion;
    owner.onReady();
  }

  @Override
  public void onSuperseded() {
    close(true);
  }

  @Override
  public void onVolumeMissing() {
    if (isWriter() && !retired) {
      context.submitCommand(new BrokerCommand.RetireWal(wal.walEpoch(), true), _ -> {});
    }
  }

  @Override
  public void runAfterAppends(Runnable task) {
    if (writable) {
      owner
          .getTickets()
          .awaitTicket(
              getAppender().getCommitter().requestTicket(), _ -> context.scheduler.execute(task));
    } else {
      context.scheduler.execute(task);
    }
  }

  @Override
  public void onFrozenChanged(List<WalTail> changedTails) {
    owner.onTailsChanged(changedTails);
  }

  private WalTail createTail(long partitionId, Tail bounds) {
    boolean internal = requireNonNull(context.getView().findTopic(partitionId)).isInternal();
    if (wal.endPosition() == Wal.LOST_END) {
      return LostTails.createTail(partitionId, bounds, internal);
    }
    checkState(
        bounds.leaderEpoch() == 0,
        "walEpoch=%d has no state for %s of partitionId=%d",
        wal.walEpoch(),
        bounds,
        partitionId);
    return new WalTail(
        new TailKey(partitionId, 0), PartitionState.createEmpty(0, internal), WalTail.Phase.OPEN);
  }

  // The state need only be durable: the commit fails if this WAL is revoked, which precedes a
  // fence.
  private CompletableFuture<PeerResponse> receiveStates(PeerRequest.TransferStates request) {
    List<StateRecord.TailSnapshot> snapshots = new ArrayList<>();
    List<WalTail> newTails = new ArrayList<>();
    for (PeerRequest.TransferredState transferred : request.states()) {
      WalTail existing = tails.findTail(transferred.key());
      if (existing == null) {
        var tail =
            new WalTail(
                transferred.key(),
                PartitionState.decode(transferred.state()),
                WalTail.Phase.INCOMING);
        tail.attemptVersion = request.viewVersion();
        newTails.add(tail);
      }
      snapshots.add(
          existing == null
              ? new StateRecord.TailSnapshot(transferred.key(), List.of(), transferred.state())
              : existing.toSnapshot());
    }
    var response = new CompletableFuture<PeerResponse>();
    long transferId = transferCount++;
    Runnable onDurable =
        () -> {
          pendingTransfersById.remove(transferId);
          response.complete(new PeerResponse.StatesStored());
        };
    if (!writable
        || snapshots.isEmpty()
        || !getAppender().getCheckpointer().storeSnapshots(snapshots, onDurable)) {
      context.countEvent(LogEvent.HANDOFF_REFUSED);
      return PeerResponse.refuse(
          "walEpoch=%d is not writable or has no room for the state", wal.walEpoch());
    }
    context.countEvent(LogEvent.HANDOFF_RECEIVED);
    pendingTransfersById.put(transferId, response);
    newTails.forEach(tails::addTail);
    owner.onTailsChanged(newTails);
    return response;
  }

  private void failWrites(Throwable error) {
    if (VolumeException.hasKind(error, VolumeException.Kind.RESERVATION_CONFLICT)) {
      close(true);
      return;
    }
    LOG.warn(
        "Retiring walEpoch={} on volumeId={}: {}",
        wal.walEpoch(),
        wal.volumeId(),
        error.toString());
    context.countEvent(LogEvent.WAL_FAILED);
    context.submitUntilDecided(
        new BrokerCommand.RetireWal(wal.walEpoch(), true), () -> !closed, _ -> {});
    stopWrites(false);
  }

  private void stopWrites(boolean fenced) {
    if (!writable) {
      return;
    }
    writable = false;
    getAppender().getVolume().stopWrites();
    owner.getTickets().failTickets(getAppender().getCommitter().getOpenTicket());
    List<WalTail> allTails = tails.getAllTails();
    allTails.forEach(tail -> tail.state.truncateUnconfirmed());
    List.copyOf(pendingTransfersById.values())
        .forEach(
            response -> response.complete(new PeerResponse.Refused("The target stopped writing")));
    pendingTransfersById.clear();
    owner.onTailsChanged(allTails);
    owner.onWritesStopped(fenced);
  }

  private CompletableFuture<SegmentLoader.LoadedSegment> loadSegment(
      long number, boolean forUpload) {
    return requireNonNull(segmentLoader).loadSegment(number, forUpload);
  }
}
