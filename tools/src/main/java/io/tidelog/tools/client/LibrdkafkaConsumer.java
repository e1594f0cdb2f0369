package io.tidelog.tools.client;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A librdkafka consumer. */
final class LibrdkafkaConsumer implements ConsumerClient {
  private static final Logger LOG = LoggerFactory.getLogger(LibrdkafkaConsumer.class);
  private static final int MAX_EVENTS_PER_POLL = 5000;

  // Constants of rdkafka.h, without the prefix RD_KAFKA_.
  private static final int EVENT_FETCH = 0x2;
  private static final int EVENT_REBALANCE = 0x10;
  private static final int EVENT_OFFSET_COMMIT = 0x20;
  private static final int ERR_ASSIGN_PARTITIONS = -175;

  /**
   * BAD_MSG, BAD_COMPRESSION, FATAL, AUTO_OFFSET_RESET and LOG_TRUNCATION; others are transient.
   */
  private static final Set<Integer> PERMANENT_ERROR_CODES = Set.of(-199, -198, -150, -140, -139);

  private final Librdkafka library;
  private final MemorySegment client;
  private final MemorySegment queue;
  private final Queue<Consumer<Map<TopicPartition, Long>>> commitCallbacks = new ArrayDeque<>();

  /** Valid for one poll, during which the assignment keeps its topics from being freed. */
  private final Map<Long, String> topicNamesByAddress = new HashMap<>();

  private RebalanceListener listener = _ -> {};

  /** A rebalance or an error, which takes effect after the records that precede it are returned. */
  private @Nullable Runnable deferredEvent;

  LibrdkafkaConsumer(Librdkafka library, Map<String, Object> config) {
    this.library = library;
    var fullConfig = new HashMap<>(config);
    fullConfig.put("enable.auto.commit", false);
    fullConfig.putIfAbsent("auto.offset.reset", "error");
    client = library.createClient(true, EVENT_REBALANCE, fullConfig);
    library.callChecked("poll_set_consumer", client);
    queue = library.callPointer("queue_get_consumer", client);
  }

  @Override
  public void subscribeToTopics(Collection<String> topics, RebalanceListener listener) {
    this.listener = listener;
    try (var list =
        library.createPartitionList(
            topics.stream()
                .collect(Collectors.toMap(topic -> new TopicPartition(topic, -1), _ -> 0L)))) {
      library.callChecked("subscribe", client, list.pointer());
    }
  }

  @Override
  public void assignPositions(Map<TopicPartition, Long> positions) {
    try (var list = library.createPartitionList(positions)) {
      library.callChecked("assign", client, list.pointer());
    }
  }

  @Override
  public Map<TopicPartition, List<ConsumerRecord<ByteBuffer, ByteBuffer>>> pollRecords(
      Duration timeout) {
    Runnable action = deferredEvent;
    if (action != null) {
      deferredEvent = null;
      action.run();
    }
    topicNamesByAddress.clear();
    var records = new ArrayList<ConsumerRecord<ByteBuffer, ByteBuffer>>();
    for (int count = 0; count < MAX_EVENTS_PER_POLL && deferredEvent == null; count++) {
      int timeoutMs = count == 0 ? (int) timeout.toMillis() : 0;
      if (!library.pollEvent(
          queue, timeoutMs, (type, event) -> handleEvent(type, event, records))) {
        break;
      }
    }
    return records.stream()
        .collect(
            Collectors.groupingBy(
                record -> new TopicPartition(record.topic(), record.partition())));
  }

  @Override
  public long getPosition(TopicPartition partition) {
    try (var list = library.createPartitionList(Map.of(partition, -1L))) {
      library.callChecked("position", client, list.pointer());
      return Librdkafka.readPartitionList(list.pointer()).getOrDefault(partition, -1L);
    }
  }

  /**
   * Commits one partition per request, since librdkafka reports success if any partition has it.
   */
  @Override
  public boolean commitOffsets(Map<TopicPartition, Long> offsets) {
    return offsets.entrySet().stream()
        .allMatch(
            entry -> {
              try (var list = library.createPartitionList(Map.ofEntries(entry))) {
                return library.callInt("commit", client, list.pointer(), /* async */ 0) == 0;
              }
            });
  }

  @Override
  public void startCommit(
      Map<TopicPartition, Long> offsets, Consumer<Map<TopicPartition, Long>> callback) {
    try (var list = library.createPartitionList(offsets)) {
      library.callChecked(
          "commit_queue", client, list.pointer(), queue, MemorySegment.NULL, MemorySegment.NULL);
    }
    commitCallbacks.add(callback);
  }

  @Override
  public void close() {
    library.destroyClient(client, queue);
  }

  private void handleEvent(
      int type, MemorySegment event, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
    // librdkafka reports a failed fetch as an error event.
    if (type == EVENT_FETCH) {
      library.readMessages(event).forEach(message -> records.add(copyRecord(message)));
      return;
    }
    int errorCode = library.callInt("event_error", event);
    if (type == EVENT_REBALANCE && errorCode == ERR_ASSIGN_PARTITIONS) {
      Map<TopicPartition, Long> positions = readOffsets(event);
      deferredEvent =
          () -> {
            assignPositions(positions);
            listener.onAssignment(positions.keySet());
          };
    } else if (type == EVENT_REBALANCE) {
      deferredEvent = this::revokePartitions;
    } else if (type == EVENT_OFFSET_COMMIT) {
      commitCallbacks.remove().accept(errorCode == 0 ? readOffsets(event) : Map.of());
    } else if (PERMANENT_ERROR_CODES.contains(errorCode)) {
      var error =
          new KafkaException(
              "librdkafka consumer: " + library.callString("event_error_string", event));
      deferredEvent =
          () -> {
            throw error;
          };
    } else if (errorCode != 0) {
      LOG.info("librdkafka consumer: {}", library.callString("event_error_string", event));
    }
  }

  private ConsumerRecord<ByteBuffer, ByteBuffer> copyRecord(Librdkafka.Message message) {
    return new ConsumerRecord<>(
        topicNamesByAddress.computeIfAbsent(
            message.getTopicAddress(),
            address -> library.callString("topic_name", MemorySegment.ofAddress(address))),
        message.getPartitionIndex(),
        message.getOffset(),
        message.copyKey(),
        message.copyValue());
  }

  private void revokePartitions() {
    listener.onRevocation();
    library.callChecked("assign", client, MemorySegment.NULL);
    listener.onAssignment(Set.of());
  }

  private Map<TopicPartition, Long> readOffsets(MemorySegment event) {
    return Librdkafka.readPartitionList(library.callPointer("event_topic_partition_list", event));
  }
}
