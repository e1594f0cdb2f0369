package io.tidelog.controller.scale;

import io.tidelog.common.Address;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.controller.client.SynchronizedClock;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.metadata.protocol.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * A broker without data, which knows only its updates. It sends a real broker's heartbeats, load
 * and clock reports, polls, flushes and handoffs. It asks for maintenance jobs, but runs none.
 */
final class ScaleBroker implements ControllerClient {
  private static final RecordCodec<ClusterUpdate> UPDATE_CODEC =
      RecordCodec.of(ClusterUpdate.class);
  private static final MaintenancePolicy POLICY =
      new MaintenancePolicy(12, 300_000, 24_576, 300_000, 60_000, 43_200_000, 15_000, 21_600_000);
  private static final long HEARTBEAT_INTERVAL_MS = 200;
  private static final int HEARTBEATS_PER_REPORT = 5;
  private static final int HEARTBEATS_PER_FLUSH = 150;
  private static final int HEARTBEATS_PER_JOB_POLL = 75;
  private static final long HANDOFF_DURATION_MS = 20;
  private static final int EXTENT_SIZE_BYTES = 1000;
  private static final int PARTITION_CAPACITY = 200_000;

  /** One of this many partitions has traffic in every second. All have some between two flushes. */
  private static final int PARTITIONS_PER_BUSY_PARTITION = 5;

  private final int brokerId;
  private final ManualScheduler scheduler;
  private final ScaleLeader leader;
  private final Map<Long, Wal> heldWals = new TreeMap<>();

  /** The partitions with a tail in one of {@code heldWals}. */
  private final Long2ObjectHashMap<Partition> partitions = new Long2ObjectHashMap<>();

  private final Map<Long, Integer> committedEpochsByPartitionId = new HashMap<>();
  private long brokerEpoch;
  private long heartbeatCount;
  private long objectSequence;
  private boolean running = true;

  ScaleBroker(int brokerId, ManualScheduler scheduler, ScaleLeader leader) {
    this.brokerId = brokerId;
    this.scheduler = scheduler;
    this.leader = leader;
    heartbeatCount = brokerId;
    var address = new Address("127.0.0.1", 1000 + brokerId);
    String hostId = "host-" + brokerId;
    awaitResponse(
        submitCommand(
            new BrokerCommand.RegisterBroker(
                brokerId,
                new UUID(0, brokerId),
                hostId,
                address,
                address,
                "zone-" + brokerId % 3,
                PARTITION_CAPACITY)),
        result -> {
          brokerEpoch = result.value();
          var _ = SynchronizedClock.startClock(brokerId, hostId, scheduler, this);
          scheduler.scheduleMs(brokerId % HEARTBEAT_INTERVAL_MS, this::sendHeartbeat);
          pollUpdate(0, result.version());
        });
  }

  boolean isRunning() {
    return running;
  }

  void killProcess() {
    running = false;
    var _ =
        leader.callLeadership(
            leadership -> {
              leadership.onConnectionClosed(brokerId, brokerEpoch);
              return CompletableFuture.completedFuture(null);
            });
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    return leader.submitCommand(command);
  }

  @Override
  public <R> CompletableFuture<R> runQuery(Query<R> query) {
    return running
        ? leader.callLeadership(leadership -> leadership.runQuery(query))
        : new CompletableFuture<>();
  }

  private void sendHeartbeat() {
    if (!running) {
      return;
    }
    scheduler.scheduleMs(HEARTBEAT_INTERVAL_MS, this::sendHeartbeat);
    heartbeatCount++;
    var heartbeat =
        new Heartbeat(
            brokerId, brokerEpoch, heartbeatCount % HEARTBEATS_PER_REPORT == 0 ? getLoad() : null);
    leader.sendHeartbeat(heartbeat);
    if (heartbeatCount % HEARTBEATS_PER_FLUSH == 0) {
      heldWals.values().forEach(this::commitFlush);
    }
    if (heartbeatCount % HEARTBEATS_PER_JOB_POLL == 0) {
      var _ =
          runQuery(
              new HistoryQuery.FindJob(
                  brokerEpoch,
                  scheduler.getWallTimeMs(),
                  POLICY,
                  List.of(),
                  List.of(JobKey.Kind.values())));
    }
  }

  private BrokerLoad getLoad() {
    List<PartitionLoad> loads = new ArrayList<>();
    for (Partition partition : partitions.values()) {
      if (heldWals.containsKey(partition.walEpoch())
          && Shards.getShard(partition.partitionId(), PARTITIONS_PER_BUSY_PARTITION) == 0) {
        loads.add(new PartitionLoad(partition.partitionId(), 10_000, 30_000, 10));
      }
    }
    int requestsPerSecond = 10 * loads.size();
    return new BrokerLoad(
        loads,
        0,
        0,
        new BrokerHealth(
            requestsPerSecond,
            requestsPerSecond,
            10,
            1,
            2,
            0,
            false,
            0,
            Map.of(brokerId ^ 1, 1, brokerId ^ 2, 1, brokerId ^ 3, 1),
            Map.of(1, 1, 2, 1),
            Map.of(1, 0, 2, 0),
            Set.of(),
            heartbeatCount * requestsPerSecond,
            false,
            0));
  }

  private void pollUpdate(long knownVersion, long minVersion) {
    var poll = new UpdatePoll(brokerId, knownVersion, minVersion);
    awaitResponse(
        leader
            .callLeadership(leadership -> leadership.pollUpdate(poll))
            .thenApply(
                update -> {
                  // The thread that completes a response also encodes it.
                  if (leader.meter.isInStep()) {
                    var _ = UPDATE_CODEC.encodeValue(update);
                  }
                  return update;
                }),
        update -> {
          applyUpdate(update);
          pollUpdate(update.version(), update.version());
        });
  }

  private void applyUpdate(ClusterUpdate update) {
    update.removedWalEpochs().forEach(heldWals::remove);
    boolean walChanged = false;
    for (Wal wal : update.wals() == null ? List.<Wal>of() : update.wals()) {
      if (wal.holderBrokerId() != brokerId) {
        heldWals.remove(wal.walEpoch());
        continue;
      }
      walChanged = true;
      heldWals.put(wal.walEpoch(), wal);
      if (wal.phase() == Wal.Phase.ASSIGNED) {
        var _ = submitCommand(new BrokerCommand.OpenWal(wal.walEpoch()));
      } else if (wal.awaitsRecovery()) {
        var _ = submitCommand(new BrokerCommand.CommitWalEnd(wal.walEpoch(), wal.holderEpoch(), 0));
      }
    }
    boolean hasAttempt = false;
    for (Partition partition : update.partitions()) {
      if (partition.tails().isEmpty()) {
        partitions.remove(partition.partitionId());
      } else {
        partitions.put(partition.partitionId(), partition);
        hasAttempt |= partition.attempt() != null && heldWals.containsKey(partition.walEpoch());
      }
    }
    if (hasAttempt || walChanged) {
      scheduler.scheduleMs(
          HANDOFF_DURATION_MS, () -> List.copyOf(heldWals.values()).forEach(this::commitHandoffs));
    }
  }

  private void commitHandoffs(Wal wal) {
    if (!running || wal.awaitsRecovery()) {
      return;
    }
    List<BrokerCommand.Handoff> handoffs = new ArrayList<>();
    for (Partition partition : partitions.values()) {
      if (partition.walEpoch() == wal.walEpoch() && partition.attempt() != null) {
        Integer epoch = partition.attempt().leaderEpoch();
        if (!epoch.equals(committedEpochsByPartitionId.put(partition.partitionId(), epoch))) {
          // A flush that is in progress may raise the start of the tail by one offset.
          handoffs.add(
              new BrokerCommand.Handoff(
                  partition.partitionId(), epoch, partition.tails().getLast().startOffset() + 1));
        }
      }
    }
    if (!handoffs.isEmpty()) {
      var _ =
          submitCommand(
              new BrokerCommand.CommitHandoffs(wal.walEpoch(), wal.holderEpoch(), handoffs));
    }
  }

  /** Commits one object with an extent for each tail of the WAL. */
  private void commitFlush(Wal wal) {
    var objectId = new ObjectId(wal.holderEpoch(), objectSequence++);
    List<HistoryCommand.TailExtents> uploads = new ArrayList<>();
    for (Partition partition : new TreeMap<>(partitions).values()) {
      for (Tail tail : partition.tails()) {
        boolean open = tail.endOffset() == Tail.OPEN_END;
        if (tail.walEpoch() == wal.walEpoch() && !(open && partition.attempt() != null)) {
          var extent =
              new Extent(
                  new BlockLocation(
                      objectId, uploads.size() * EXTENT_SIZE_BYTES, EXTENT_SIZE_BYTES),
                  tail.startOffset(),
                  open ? tail.startOffset() + 1 : tail.endOffset(),
                  scheduler.getWallTimeMs(),
                  List.of(),
                  EXTENT_SIZE_BYTES - BlockLocation.TRAILER_SIZE_BYTES);
          uploads.add(
              new HistoryCommand.TailExtents(
                  partition.partitionId(),
                  tail.leaderEpoch(),
                  IndexCodec.encodeEntries(List.of(extent)),
                  List.of()));
        }
      }
    }
    if (!uploads.isEmpty() && !wal.awaitsRecovery()) {
      int sizeBytes = uploads.size() * EXTENT_SIZE_BYTES;
      long timeMs = scheduler.getWallTimeMs();
      var _ =
          submitCommand(
              new HistoryCommand.CommitFlush(
                  wal.walEpoch(),
                  wal.holderEpoch(),
                  timeMs,
                  List.of(new HistoryCommand.NewObject(objectId, sizeBytes, true, sizeBytes)),
                  uploads,
                  timeMs,
                  Shards.MIN_COUNT));
    }
  }

  private <T> void awaitResponse(CompletableFuture<T> response, Consumer<T> onResponse) {
    scheduler.onCompletion(
        response,
        value -> {
          if (running) {
            onResponse.accept(value);
          }
        },
        error -> {
          throw new AssertionError(error);
        });
  }
}
