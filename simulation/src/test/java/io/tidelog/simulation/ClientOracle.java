package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Checks the promises from what Kafka clients sent and received, without looking into a broker. */
final class ClientOracle {
  /** The latest partition of a name at the controller, and whether it has been deleted. */
  record Destination(TopicPartition name, long partitionId, boolean deleted) {}

  /** One record. Odd ids share a few keys, so that key compaction removes most of them. */
  record Send(int id, Object producer, Destination firstDestination, Transaction transaction) {
    int getKey() {
      return id % 2 == 0 ? id : id % 8;
    }

    SimpleRecord toRecord() {
      return new SimpleRecord(
          ByteBuffer.allocate(Integer.BYTES).putInt(getKey()).array(),
          ByteBuffer.allocate(200).putInt(id).array());
    }
  }

  /** What a client has done with one transaction. */
  static final class Transaction {
    final List<Integer> sendIds = new ArrayList<>();
    boolean commitRequested;
    boolean commitAcknowledged;
  }

  private record Position(long partitionId, long offset) {}

  private final SimulatedCluster cluster;
  private final Map<String, Integer> lastTopicNumbersByName = new HashMap<>();
  private final List<Send> sends = new ArrayList<>();
  private final Map<Send, Position> acknowledgedPositions = new LinkedHashMap<>();
  private final Map<Long, NavigableMap<Long, Send>> knownSendsByPartitionId = new TreeMap<>();

  ClientOracle(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster
        .getController()
        .addCommandListener(
            command -> {
              if (command instanceof TopicCommand.CreateTopics
                  || command instanceof LinkCommand.MirrorTopics) {
                cluster
                    .listTopics()
                    .forEach(
                        topic -> lastTopicNumbersByName.put(topic.name(), topic.topicNumber()));
              }
            });
  }

  Destination findDestination(TopicPartition name) {
    long partitionId = PartitionIds.of(lastTopicNumbersByName.get(name.topic()), name.partition());
    return new Destination(name, partitionId, cluster.findVisiblePartition(partitionId) == null);
  }

  Send createSend(Object producer, TopicPartition partition, Transaction transaction) {
    if (transaction != null) {
      transaction.sendIds.add(sends.size());
    }
    sends.add(new Send(sends.size(), producer, findDestination(partition), transaction));
    return sends.getLast();
  }

  /** {@code destination} is from the time of the request, and {@code offset} is -1 if unknown. */
  void recordAcknowledgement(Send send, Destination destination, long offset) {
    // A request that overlapped a re-creation may have reached either topic.
    if (findDestination(destination.name()).partitionId() == destination.partitionId()) {
      checkInvariant(
          !destination.deleted(), "no lost write", "%s was acknowledged by %s", send, destination);
      acknowledgedPositions.put(send, new Position(destination.partitionId(), offset));
      if (offset >= 0) {
        recordPosition(send, destination.partitionId(), offset);
      }
    }
  }

  /** Returns the send of a record that a read_committed consumer has received. */
  Send recordRead(long partitionId, Record record) {
    Send send = sends.get(record.value().getInt());
    checkInvariant(
        send.transaction() == null || send.transaction().commitRequested,
        "aborted transactions",
        "%s was read, but never committed",
        send);
    recordPosition(send, partitionId, record.offset());
    return send;
  }

  /** {@code finalReads} has the sends that each existing partition returns from its start. */
  void checkFinalState(Map<Long, List<Send>> finalReads) {
    knownSendsByPartitionId.forEach(ClientOracle::checkOrder);
    Set<Integer> visibleIds =
        finalReads.values().stream()
            .flatMap(List::stream)
            .map(Send::id)
            .collect(Collectors.toSet());
    acknowledgedPositions.forEach(
        (send, position) ->
            checkInvariant(
                send.transaction() != null
                    || visibleIds.contains(send.id())
                    || mayBeRemoved(send, position, finalReads.get(position.partitionId())),
                "no lost write",
                "%s is missing at %s",
                send,
                position));
    for (Transaction transaction :
        sends.stream().map(Send::transaction).filter(Objects::nonNull).distinct().toList()) {
      long visibleCount = transaction.sendIds.stream().filter(visibleIds::contains).count();
      checkInvariant(
          visibleCount == transaction.sendIds.size()
              || (visibleCount == 0 && !transaction.commitAcknowledged),
          "atomicity",
          "%d of the sends %s are visible",
          visibleCount,
          transaction.sendIds);
    }
  }

  private boolean mayBeRemoved(Send send, Position position, List<Send> finalRead) {
    Partition partition = cluster.findVisiblePartition(position.partitionId());
    if (partition == null || Math.max(0, position.offset()) < partition.logStartOffset()) {
      cluster
          .getTrace()
          .countPath(partition == null ? "removed.with_topic" : "removed.by_retention");
      return send.firstDestination().name().topic().equals(AgedWorkload.RECREATED_TOPIC);
    }
    cluster.getTrace().countPath("removed.by_compaction");
    return send.firstDestination().name().topic().equals(AgedWorkload.COMPACTED_TOPIC)
        && knownSendsByPartitionId
            .get(position.partitionId())
            .tailMap(position.offset(), false)
            .values()
            .stream()
            .anyMatch(later -> later.getKey() == send.getKey() && finalRead.contains(later));
  }

  private void recordPosition(Send send, long partitionId, long offset) {
    Send previous =
        knownSendsByPartitionId
            .computeIfAbsent(partitionId, _ -> new TreeMap<>())
            .put(offset, send);
    checkInvariant(
        previous == null || previous.equals(send),
        "no lost write",
        "partitionId=%d had %s and %s at offset=%d",
        partitionId,
        previous,
        send,
        offset);
  }

  private static void checkOrder(long partitionId, NavigableMap<Long, Send> sendsByOffset) {
    Map<Object, Send> lastSendsByProducer = new HashMap<>();
    sendsByOffset.forEach(
        (offset, send) -> {
          Send previous = lastSendsByProducer.put(send.producer(), send);
          checkInvariant(
              previous == null || previous.id() < send.id(),
              "idempotence",
              "partitionId=%d has %s at offset=%d after %s",
              partitionId,
              send,
              offset,
              previous);
        });
  }
}
