package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus.Event;
import io.tidelog.metadata.model.ClusterStatus.EventType;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Times takeovers, evacuations and drains, and keeps the most recent events. Confined to the
 * supervisor's scheduler.
 */
final class EventLog {
  private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);
  private static final int MAX_EVENT_COUNT = 300;

  private record Start(EventType type, long timeMs, int brokerId, int partitionCount) {}

  private final LeaderContext context;
  private final Deque<Event> events = new ArrayDeque<>();

  /** The changes in progress, by walEpoch or brokerEpoch, which share one counter. */
  private final Map<Long, Start> startsByEpoch = new TreeMap<>();

  EventLog(LeaderContext context) {
    this.context = context;
  }

  /** Returns the events, the most recent first. */
  List<Event> getEvents() {
    return List.copyOf(events);
  }

  void recordEvent(EventType type, long startTimeMs, int brokerId, int partitionCount) {
    long durationMs = context.getTimeMs() - startTimeMs;
    var event =
        new Event(type, context.getWallTimeMs() - durationMs, durationMs, brokerId, partitionCount);
    LOG.atLevel(type == EventType.MOVE ? Level.DEBUG : Level.INFO)
        .log(
            "Completed {}: brokerId={}, partitionCount={}, durationMs={}",
            type,
            brokerId,
            partitionCount,
            durationMs);
    context.metrics.recordEvent(event);
    events.addFirst(event);
    if (events.size() > MAX_EVENT_COUNT) {
      events.removeLast();
    }
  }

  /** Logs the discarded offsets, of which no other record remains once the WAL is removed. */
  void logAbandonment(long walEpoch) {
    for (long partitionId : context.getPartitions().getTailIds(walEpoch)) {
      LOG.warn(
          "An operator abandoned walEpoch={}: topicNumber={}, partitionIndex={} loses {}",
          walEpoch,
          PartitionIds.getTopicNumber(partitionId),
          PartitionIds.getPartitionIndex(partitionId),
          context.getPartitions().getPartition(partitionId).tails().stream()
              .filter(tail -> tail.walEpoch() == walEpoch)
              .toList());
    }
  }

  void reconcileEvents() {
    FleetTable fleet = context.getFleet();
    Set<Long> currentEpochs = new HashSet<>();
    for (Wal wal : fleet.getWals()) {
      if (!wal.isWritable() && getOwnedCount(wal) > 0) {
        currentEpochs.add(wal.walEpoch());
        startsByEpoch.computeIfAbsent(
            wal.walEpoch(),
            _ ->
                new Start(
                    wal.phase() == Wal.Phase.REVOKED ? EventType.TAKEOVER : EventType.EVACUATION,
                    context.getTimeMs(),
                    findWriterId(wal),
                    getOwnedCount(wal)));
      }
    }
    for (Broker broker : fleet.getBrokers()) {
      if (broker.phase() == Broker.Phase.DRAINING) {
        currentEpochs.add(broker.brokerEpoch());
        startsByEpoch.computeIfAbsent(
            broker.brokerEpoch(),
            _ ->
                new Start(
                    EventType.DRAIN,
                    context.getTimeMs(),
                    broker.brokerId(),
                    fleet.getHeldWals(broker.brokerId()).stream()
                        .mapToInt(this::getOwnedCount)
                        .sum()));
      }
    }
    startsByEpoch.forEach(
        (epoch, start) -> {
          Broker broker = fleet.findBroker(start.brokerId());
          if (!currentEpochs.contains(epoch)
              && (start.type() != EventType.DRAIN
                  || (broker != null && broker.phase() == Broker.Phase.DRAINED))) {
            recordEvent(start.type(), start.timeMs(), start.brokerId(), start.partitionCount());
          }
        });
    startsByEpoch.keySet().retainAll(currentEpochs);
  }

  private int findWriterId(Wal wal) {
    String hostId = context.getFleet().getVolume(wal).writerHostId();
    return context.getFleet().getBrokers().stream()
        .filter(broker -> broker.hostId().equals(hostId))
        .mapToInt(Broker::brokerId)
        .findFirst()
        .orElse(Broker.NO_BROKER);
  }

  private int getOwnedCount(Wal wal) {
    return context.getPartitions().getOwnedIds(wal.walEpoch()).size();
  }
}
