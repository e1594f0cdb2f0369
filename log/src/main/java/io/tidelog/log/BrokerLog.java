package io.tidelog.log;

import io.tidelog.common.Scheduler;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.WalLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's log. It acts on the controller's state alone: each update decides which WALs it holds
 * and which partitions it serves. Guarded by the lock, which the scheduler holds during each task.
 */
public final class BrokerLog implements Log {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerLog.class);

  private final Map<Long, HeldWal> heldWalsByHolderEpoch = new TreeMap<>();
  private final List<Listener> listeners = new ArrayList<>();
  private final Tickets tickets = new Tickets();
  private final WalOwner walOwner = new WalOwner();
  private final LogContext context;
  private final Scheduler scheduler;
  private final OwnedPartitionTable partitions;
  private @Nullable WriterWal writerWal;
  private volatile ClusterView view = ClusterView.EMPTY;
  private volatile int maxBatchSizeBytes = Integer.MAX_VALUE;
  private volatile long maxKeyedSizeBytes;
  private boolean closed;

  public BrokerLog(LogDependencies dependencies) {
    context = new LogContext(dependencies, this::getView, heldWalsByHolderEpoch::size);
    scheduler = dependencies.scheduler();
    partitions = new OwnedPartitionTable(context);
  }

  /** Starts the periodic work. */
  public void startTicks() {
    scheduler.scheduleMs(HeldWal.TICK_MS, this::runTick);
  }

  /** Acts on an update for the registration {@code brokerEpoch}. Call it on the scheduler. */
  public void applyUpdate(long brokerEpoch, ClusterUpdate update) {
    if (closed) {
      return;
    }
    ClusterView updatedView = view.applyUpdate(update);
    view = updatedView;
    if (update.wals() != null) {
      updateMaxBatchSize();
    }
    // A fenced WAL must stop before any of its partitions follows the new view.
    reconcileWals(brokerEpoch);
    List<HeldWal> activated = activateWals();
    if (update.full() || !update.deletedTopicNumbers().isEmpty()) {
      reconcileWalPartitions(heldWalsByHolderEpoch.values());
    } else {
      reconcileWalPartitions(activated);
      update.partitions().forEach(partition -> reconcilePartition(partition.partitionId()));
    }
    finishReconciliation();
    listeners.forEach(listener -> listener.onViewChanged(updatedView));
  }

  /** Answers another broker's {@link PeerClient}. Call it on the scheduler. */
  public CompletableFuture<PeerResponse> handlePeerRequest(PeerRequest request) {
    for (HeldWal held : heldWalsByHolderEpoch.values()) {
      if (held.getWal().walEpoch() == request.walEpoch() && held.isReady()) {
        return held.handlePeerRequest(request);
      }
    }
    return PeerResponse.refuseRequest(
        "brokerId=%d has not opened walEpoch=%d",
        context.dependencies.brokerId(), request.walEpoch());
  }

  /** Returns whether this broker writes a WAL that the view shows as OPEN. */
  public boolean hasOpenWal() {
    Wal wal =
        writerWal == null || !writerWal.isWritable()
            ? null
            : view.wals().get(writerWal.getWal().walEpoch());
    return wal != null && wal.phase() == Wal.Phase.OPEN;
  }

  public LogStatistics getStatistics() {
    WalAppender appender = findAppender();
    return new LogStatistics(
        partitions.getPartitionCount(),
        heldWalsByHolderEpoch.size(),
        sumOverTails(WalTail::getUnuploadedBytes),
        appender == null ? 0 : appender.getUsedBytes(),
        appender == null ? 0 : appender.getVolume().getLayout().dataRing().getSizeBytes(),
        sumOverTails(WalTail::getSnapshotSizeBytes));
  }

  public long getEventCount(LogEvent event) {
    return context.getEventCount(event);
  }

  /** Releases every volume and all memory. Call it on the scheduler. */
  public void close() {
    closed = true;
    List.copyOf(heldWalsByHolderEpoch.values()).forEach(held -> held.close(false));
    heldWalsByHolderEpoch.clear();
  }

  @Override
  public Object getLock() {
    return context.dependencies.lock();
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
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public @Nullable LeaderPartition findPartition(long partitionId) {
    return partitions.findPartition(partitionId);
  }

  @Override
  public long requestTicket() {
    WalAppender appender = findAppender();
    return appender == null ? tickets.getResolvedTicket() : appender.getCommitter().requestTicket();
  }

  @Override
  public TicketStatus getTicketStatus(long ticket) {
    return tickets.getStatus(ticket);
  }

  @Override
  public CompletableFuture<Boolean> awaitTicket(long ticket) {
    var result = new CompletableFuture<Boolean>();
    tickets.awaitTicket(ticket, result::complete);
    return result;
  }

  private @Nullable WalAppender findAppender() {
    return writerWal == null || !writerWal.isWritable() ? null : writerWal.getAppender();
  }

  private long sumOverTails(ToLongFunction<WalTail> getValue) {
    return heldWalsByHolderEpoch.values().stream()
        .mapToLong(held -> held.sumOverTails(getValue))
        .sum();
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
    List<HeldWal> previousWals = List.copyOf(heldWalsByHolderEpoch.values());
    // Closing a WAL reconciles its partitions, which must not reach another WAL that is lost too.
    for (HeldWal held : previousWals) {
      Wal wal = view.wals().get(held.getWal().walEpoch());
      if (!registered || wal == null || wal.holderEpoch() != held.getWal().holderEpoch()) {
        heldWalsByHolderEpoch.remove(held.getWal().holderEpoch());
      }
    }
    for (HeldWal held : previousWals) {
      Wal wal = view.wals().get(held.getWal().walEpoch());
      if (wal == null || !heldWalsByHolderEpoch.containsKey(held.getWal().holderEpoch())) {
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
  }

  private void openWal(Wal wal) {
    LOG.info("Opening {}", wal);
    HeldWal held;
    if (wal.phase() == Wal.Phase.REVOKED) {
      held = new RecoveredWal(context, wal, walOwner::onOpened);
    } else {
      writerWal = new WriterWal(context, wal, tickets, walOwner);
      maxKeyedSizeBytes = WalLayout.of(wal).stateRing().getSizeBytes() / 8;
      held = writerWal;
    }
    heldWalsByHolderEpoch.put(wal.holderEpoch(), held);
    held.openWal();
  }

  /** Returns the WALs that became ready. */
  private List<HeldWal> activateWals() {
    List<HeldWal> activated = new ArrayList<>();
    for (HeldWal held : heldWalsByHolderEpoch.values()) {
      if (held.becomeReady()) {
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
    Set<Long> partitionIds = new LinkedHashSet<>();
    Set<Long> walEpochs = new HashSet<>();
    for (HeldWal held : wals) {
      walEpochs.add(held.getWal().walEpoch());
      held.getAllTails().forEach(tail -> partitionIds.add(tail.key.partitionId()));
    }
    for (TopicView topic : view.topicsByNumber().values()) {
      for (Partition partition : topic.partitions()) {
        for (Tail tail : partition.tails()) {
          if (walEpochs.contains(tail.walEpoch())) {
            partitionIds.add(partition.partitionId());
          }
        }
      }
    }
    partitionIds.forEach(this::reconcilePartition);
  }

  private void reconcilePartition(long partitionId) {
    Partition partition = view.findPartition(partitionId);
    for (HeldWal held : heldWalsByHolderEpoch.values()) {
      if (held.isReady()) {
        held.reconcilePartition(partitionId, partition);
      }
    }
    partitions.updatePartition(
        partitionId,
        heldWalsByHolderEpoch.values(),
        partition == null ? 0 : partition.logStartOffset());
  }

  private void finishReconciliation() {
    for (HeldWal held : List.copyOf(heldWalsByHolderEpoch.values())) {
      if (held.isReady()) {
        held.finishReconciliation();
      }
    }
    publishChanges();
  }

  private void publishChanges() {
    if (partitions.hasChanges()) {
      List<OwnedPartition> changed = partitions.takeChanges();
      listeners.forEach(listener -> listener.onPartitionsChanged(changed));
    }
  }

  private void runTick() {
    if (!closed) {
      scheduler.scheduleMs(HeldWal.TICK_MS, this::runTick);
      for (HeldWal held : List.copyOf(heldWalsByHolderEpoch.values())) {
        if (held.isReady()) {
          held.runTick();
        }
      }
    }
  }

  /** Receives the events of every WAL that this broker writes. */
  private final class WalOwner implements WriterWal.Owner {
    @Override
    public void onOpened() {
      List<HeldWal> activated = activateWals();
      if (!activated.isEmpty()) {
        reconcileWalPartitions(activated);
        finishReconciliation();
      }
    }

    // Listeners may append, so they run only after every status is current.
    @Override
    public void onTailsChanged(List<WalTail> tails) {
      tails.forEach(tail -> reconcilePartition(tail.key.partitionId()));
      if (partitions.hasChanges()) {
        scheduler.execute(BrokerLog.this::publishChanges);
      }
    }

    @Override
    public void onWritesStopped(boolean fenced) {
      scheduler.execute(
          () -> {
            publishChanges();
            if (fenced) {
              context.countEvent(LogEvent.WAL_FENCED);
              listeners.forEach(Listener::onFenced);
            }
            publishResolvedTickets(List.of());
          });
    }

    @Override
    public void onConfirmed(long ticket, List<OwnedPartition> advanced) {
      tickets.confirmTickets(ticket);
      publishResolvedTickets(advanced);
    }

    @Override
    public void onCapacityAvailable() {
      scheduler.execute(() -> listeners.forEach(Listener::onCapacityAvailable));
    }

    private void publishResolvedTickets(List<OwnedPartition> advanced) {
      for (int index = 0; index < listeners.size(); index++) {
        listeners.get(index).onTicketsResolved(advanced);
      }
      tickets.notifyWaiters();
    }
  }
}
