package io.tidelog.log.remote;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.common.Scheduler;
import io.tidelog.history.api.History;
import io.tidelog.log.PeerClient;
import io.tidelog.log.PeerRequest;
import io.tidelog.log.PeerResponse;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadableLog;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of all brokers, as a reader serves them. Records come from objects or from the
 * {@link TailCache}, but which of them a Fetch may get is the owner's decision: each response
 * follows an answer of the owner to a poll that was sent after the request arrived. The reader's
 * own view only selects the broker to ask, so a stale one costs time and never a wrong answer. See
 * journal/decisions/readers.md.
 *
 * <p>The public methods are thread-safe. The pollers are confined to the scheduler.
 */
public final class RemoteLog implements ReadableLog, Log.Listener {
  private static final long IDLE_CHECK_INTERVAL_MS = 10_000;
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);
  private static final int MAX_VIEW_CHECK_BROKER_COUNT = 3;

  private final Scheduler scheduler;
  private final Supplier<ClusterView> viewSupplier;
  private final OwnerClient owners;
  private final PeerClient peers;
  private final History history;
  private final TailCache tails;
  private final List<Log.Listener> listeners = new CopyOnWriteArrayList<>();
  private final List<ChangedSlots> hotReaders = new CopyOnWriteArrayList<>();
  private final LongAdder pollCount = new LongAdder();

  @GuardedBy("this")
  private final Map<Long, RemotePartition> partitionsById = new LinkedHashMap<>();

  @GuardedBy("this")
  private final BitSet usedSlots = new BitSet();

  /** The broker that last confirmed the view. */
  private volatile int confirmingBrokerId = Broker.NO_BROKER;

  // Confined to the scheduler.
  private final Map<Integer, OwnerPoller> pollersByBrokerId = new HashMap<>();
  private ClusterView appliedView = ClusterView.EMPTY;
  private boolean hasChanges;

  public RemoteLog(
      Scheduler scheduler,
      Supplier<ClusterView> viewSupplier,
      OwnerClient owners,
      PeerClient peers,
      History history,
      long tailCacheBytes) {
    this.scheduler = scheduler;
    this.viewSupplier = viewSupplier;
    this.owners = owners;
    this.peers = peers;
    this.history = history;
    tails = new TailCache(tailCacheBytes);
  }

  /** Starts to free the state of partitions that no consumer reads. */
  public void startTicks() {
    scheduler.execute(this::removeIdleState);
  }

  @Override
  public HotReader createHotReader() {
    var reader = new ChangedSlots();
    hotReaders.add(reader);
    return reader;
  }

  @Override
  public synchronized @Nullable ReadablePartition findReadablePartition(long partitionId) {
    ClusterView view = viewSupplier.get();
    Topic topic = view.findTopic(partitionId);
    if (topic == null || view.findVisiblePartition(partitionId) == null) {
      return null;
    }
    RemotePartition partition = partitionsById.get(partitionId);
    if (partition == null) {
      int slot = usedSlots.nextClearBit(0);
      usedSlots.set(slot);
      partition = new RemotePartition(this, topic, partitionId, slot, tails.createTail());
      partitionsById.put(partitionId, partition);
    }
    return partition;
  }

  @Override
  public CompletableFuture<Boolean> confirmOffsets(ReadablePartition partition) {
    return ((RemotePartition) partition).freshness.queueRefresh(true);
  }

  /**
   * Completes with whether the view has every ACL, entry and topic change that a broker has applied
   * which has not been taken over. This replaces the fence read of a reader without a controller.
   */
  public CompletableFuture<Boolean> confirmView() {
    int firstBrokerId = confirmingBrokerId;
    CompletableFuture<OwnerPoll.Answer> answer =
        CompletableFuture.completedFuture(OwnerPoll.Answer.UNCONFIRMED);
    for (int brokerId :
        viewSupplier.get().brokers().values().stream()
            .filter(Broker::isRunning)
            .map(Broker::brokerId)
            .sorted(Comparator.comparing(id -> id < firstBrokerId))
            .limit(MAX_VIEW_CHECK_BROKER_COUNT)
            .toList()) {
      answer =
          answer.thenCompose(
              previous -> {
                if (previous.confirmed()) {
                  return CompletableFuture.completedFuture(previous);
                }
                confirmingBrokerId = brokerId;
                return sendPoll(brokerId, new OwnerPoll(List.of(), false))
                    .exceptionally(_ -> OwnerPoll.Answer.UNCONFIRMED);
              });
    }
    return answer.thenApply(
        last -> last.confirmed() && last.policyVersion() <= viewSupplier.get().version());
  }

  @Override
  public void addListener(Log.Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void onViewChanged(ClusterView view) {
    scheduler.execute(() -> applyView(view));
  }

  /** Returns each partition's bytes that consumers have read from tails since the previous call. */
  public Map<Long, Long> takeServedTailBytes() {
    Map<Long, Long> bytesByPartitionId = new HashMap<>();
    for (RemotePartition partition : listPartitions()) {
      long sizeBytes = partition.takeServedTailBytes();
      if (sizeBytes > 0) {
        bytesByPartitionId.put(partition.getPartitionId(), sizeBytes);
      }
    }
    return bytesByPartitionId;
  }

  public synchronized int getPartitionCount() {
    return partitionsById.size();
  }

  public long getPollCount() {
    return pollCount.sum();
  }

  public long getCachedTailBytes() {
    return tails.getUsedBytes();
  }

  public long getReceivedTailBytes() {
    return tails.getReceivedBytes();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  History getHistory() {
    return history;
  }

  void submitRefresh(RemotePartition partition) {
    scheduler.execute(() -> getPoller(partition).addRefresh(partition));
  }

  void submitWatch(RemotePartition partition) {
    scheduler.execute(() -> getPoller(partition).addWatch(partition));
  }

  CompletableFuture<OwnerPoll.Answer> sendPoll(int brokerId, OwnerPoll poll) {
    Broker broker = viewSupplier.get().brokers().get(brokerId);
    if (broker == null || !broker.isRunning()) {
      return CompletableFuture.completedFuture(OwnerPoll.Answer.UNCONFIRMED);
    }
    pollCount.increment();
    return owners.sendPoll(broker, poll);
  }

  CompletableFuture<PeerResponse> callHolder(PeerRequest request, long timeoutMs) {
    return peers.callHolder(viewSupplier.get(), request, timeoutMs);
  }

  /** Runs on the scheduler. Its sessions then find a successor, or that it was deleted. */
  void closePartition(RemotePartition partition) {
    synchronized (this) {
      partitionsById.remove(partition.getPartitionId());
      usedSlots.clear(partition.getSlot());
    }
    partition.closeCopy();
    publishChange(partition.getSlot());
  }

  /** Runs on the scheduler, and precedes {@link #signalChanges}. */
  void publishChange(int slot) {
    hotReaders.forEach(reader -> reader.addChange(slot));
    hasChanges = true;
  }

  /** Runs on the scheduler. */
  void signalChanges() {
    if (hasChanges) {
      hasChanges = false;
      listeners.forEach(Log.Listener::onCommitsResolved);
    }
  }

  private OwnerPoller getPoller(RemotePartition partition) {
    ClusterView view = viewSupplier.get();
    Partition route = view.findPartition(partition.getPartitionId());
    return pollersByBrokerId.computeIfAbsent(
        route == null ? Broker.NO_BROKER : view.getLeaderId(route),
        brokerId -> new OwnerPoller(this, brokerId));
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  private void applyView(ClusterView view) {
    if (view.topicsByName() != appliedView.topicsByName()) {
      // A later view may already have added a partition.
      closePartitions(
          partition -> viewSupplier.get().findVisiblePartition(partition.getPartitionId()) == null);
    }
    if (view.brokers() != appliedView.brokers()) {
      pollersByBrokerId.forEach(
          (brokerId, poller) -> {
            Broker broker = view.brokers().get(brokerId);
            if (broker == null || !broker.isRunning()) {
              poller.cancelPoll();
            }
          });
    }
    appliedView = view;
  }

  private void removeIdleState() {
    scheduler.scheduleTick(IDLE_CHECK_INTERVAL_MS, this::removeIdleState);
    long nowNs = scheduler.getTimeNs();
    closePartitions(partition -> nowNs - partition.getRequestTimeNs() > IDLE_TIMEOUT_NS);
    pollersByBrokerId
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().isIdle() && !appliedView.brokers().containsKey(entry.getKey()));
  }

  private void closePartitions(Predicate<RemotePartition> isObsolete) {
    listPartitions().stream().filter(isObsolete).forEach(this::closePartition);
    signalChanges();
  }

  private synchronized List<RemotePartition> listPartitions() {
    return List.copyOf(partitionsById.values());
  }
}
