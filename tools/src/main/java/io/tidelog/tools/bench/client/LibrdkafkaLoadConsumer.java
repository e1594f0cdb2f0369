package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.measure.GroupLedger;
import io.tidelog.tools.client.Librdkafka;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A librdkafka consumer, on its own thread. It commits asynchronously, and before a rebalance. */
final class LibrdkafkaLoadConsumer extends StockConsumer {

  private final Librdkafka library;

  private final MemorySegment client;
  private final MemorySegment queue;
  private List<Integer> assignedIndexes = List.of();

  LibrdkafkaLoadConsumer(
      Librdkafka library,
      Map<String, Object> commonConfig,
      ClientPool.Assignment assignment,
      GroupLedger ledger) {
    super(assignment, ledger);
    this.library = library;

    var config = new HashMap<String, Object>(Librdkafka.LOAD_DEFAULTS);
    config.putAll(commonConfig);
    config.putAll(createGroupConfig(ledger, "error"));
    client =
        library.createClient(
            true,
            Librdkafka.EVENT_REBALANCE | Librdkafka.EVENT_OFFSET_COMMIT | Librdkafka.EVENT_ERROR,
            config);
    library.callChecked("poll_set_consumer", client);
    queue = library.callPointer("queue_get_consumer", client);
  }

  @Override
  void joinGroup() {
    MemorySegment list =
        library.createPartitionList(
            layout.getTopicNames().stream()
                .collect(Collectors.toMap(name -> new TopicPartition(name, -1), _ -> 0L)));
    library.callChecked("subscribe", client, list);
    library.callVoid("topic_partition_list_destroy", list);
  }

  @Override
  void assignPartitions(List<Integer> partitionIndexes) {
    setAssignedIndexes(partitionIndexes);
    MemorySegment list = createPositionList();
    library.callChecked("assign", client, list);
    library.callVoid("topic_partition_list_destroy", list);
  }

  @Override
  public void run() {
    try {
      pollUntilStopped();
    } catch (RuntimeException e) {
      ledger.recordError(e);
    } finally {
      library.destroyClient(client, queue);
    }
  }

  @Override
  void pollRecords() {
    var _ = library.pollEvent(queue, POLL_TIMEOUT_MS, this::handleEvent);
  }

  @Override
  void startCommit(long nowNs) {
    commitPositions(queue);
  }

  /** The result is an event on {@code resultQueue}; if that is NULL, the call blocks instead. */
  private void commitPositions(MemorySegment resultQueue) {
    MemorySegment list = createPositionList();
    var _ =
        library.callInt(
            "commit_queue", client, list, resultQueue, MemorySegment.NULL, MemorySegment.NULL);
    library.callVoid("topic_partition_list_destroy", list);
  }

  private void handleEvent(int type, MemorySegment event) {
    int errorCode = library.callInt("event_error", event);
    if (type == Librdkafka.EVENT_REBALANCE) {
      handleRebalance(
          errorCode == Librdkafka.ASSIGN_PARTITIONS,
          library.callPointer("event_topic_partition_list", event));
    } else if (type == Librdkafka.EVENT_OFFSET_COMMIT) {
      finishCommit(errorCode == 0 ? readOffsets(event) : null, System.nanoTime());
    } else if (Librdkafka.PERMANENT_ERROR_CODES.contains(errorCode)) {
      ledger.recordError(library.callString("event_error_string", event));
    } else if (type == Librdkafka.EVENT_FETCH && errorCode == 0) {
      for (Librdkafka.Message message : library.readMessages(event)) {
        ledger.recordDelivery(
            layout.getIndex(new TopicPartition(message.topic(), message.partitionIndex())),
            message.offset(),
            ByteBuffer.wrap(message.key()),
            ByteBuffer.wrap(message.value()),
            System.nanoTime());
      }
    }
  }

  private void handleRebalance(boolean isAssignment, MemorySegment list) {
    if (isAssignment) {
      library.callChecked("assign", client, list);
      setAssignedIndexes(
          library.readPartitionList(list).keySet().stream().map(layout::getIndex).toList());
    } else {
      // If the commit fails, the next owner of the partitions receives some records again.
      commitPositions(MemorySegment.NULL);
      library.callChecked("assign", client, MemorySegment.NULL);
      setAssignedIndexes(List.of());
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> readOffsets(MemorySegment event) {
    return library
        .readPartitionList(library.callPointer("event_topic_partition_list", event))
        .entrySet()
        .stream()
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> new OffsetAndMetadata(entry.getValue())));
  }

  private void setAssignedIndexes(List<Integer> partitionIndexes) {
    assignedIndexes = partitionIndexes;
    setAssignedCount(partitionIndexes.size());
  }

  private MemorySegment createPositionList() {
    return library.createPartitionList(
        assignedIndexes.stream()
            .collect(Collectors.toMap(layout::getPartition, ledger::getNextOffset)));
  }
}
