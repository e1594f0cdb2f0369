package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Values;
import io.tidelog.tools.client.Librdkafka;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A librdkafka group member, which reads committed records. Confined to one thread. */
final class LibrdkafkaConsumer implements ConsumerClient {
  private static final Logger LOG = LoggerFactory.getLogger(LibrdkafkaConsumer.class);

  private static final int POLL_TIMEOUT_MS = 100;
  private static final int MAX_EVENTS_PER_POLL = 5000;

  private final WorkloadContext context;
  private final Librdkafka library;
  private final MemorySegment client;
  private final MemorySegment queue;
  private Runnable rebalanceListener = () -> {};

  /** Set by a rebalance, and acted on once the records that precede it have been returned. */
  private boolean rebalanced;

  LibrdkafkaConsumer(WorkloadContext context, String group, Librdkafka library) {
    this.context = context;
    this.library = library;
    var config =
        context.createLibrdkafkaConfig(
            group,
            Map.of(
                "group.id",
                group,
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "error",
                "check.crcs",
                true,
                "session.timeout.ms",
                WorkloadContext.SESSION_TIMEOUT_MS,
                "heartbeat.interval.ms",
                500));
    client =
        library.createClient(true, Librdkafka.EVENT_REBALANCE | Librdkafka.EVENT_ERROR, config);
    library.callChecked("poll_set_consumer", client);
    queue = library.callPointer("queue_get_consumer", client);
  }

  @Override
  public void subscribeToTopics(Set<String> topics, Runnable rebalanceListener) {
    this.rebalanceListener = rebalanceListener;
    MemorySegment list =
        library.createPartitionList(
            topics.stream()
                .collect(Collectors.toMap(topic -> new TopicPartition(topic, -1), _ -> 0L)));
    library.callChecked("subscribe", client, list);
    library.callVoid("topic_partition_list_destroy", list);
  }

  @Override
  public Map<TopicPartition, List<Entry>> pollRecords() {
    if (rebalanced) {
      rebalanced = false;
      rebalanceListener.run();
    }
    var entries = new HashMap<TopicPartition, List<Entry>>();
    for (int count = 0; count < MAX_EVENTS_PER_POLL && !rebalanced; count++) {
      if (!library.pollEvent(
          queue,
          count == 0 ? POLL_TIMEOUT_MS : 0,
          (type, event) -> handleEvent(type, event, entries))) {
        break;
      }
    }
    return entries;
  }

  private void handleEvent(
      int type, MemorySegment event, Map<TopicPartition, List<Entry>> entries) {
    int errorCode = library.callInt("event_error", event);
    if (type == Librdkafka.EVENT_REBALANCE) {
      library.callChecked(
          "assign",
          client,
          errorCode == Librdkafka.ASSIGN_PARTITIONS
              ? library.callPointer("event_topic_partition_list", event)
              : MemorySegment.NULL);
      rebalanced = true;
    } else if (Librdkafka.PERMANENT_ERROR_CODES.contains(errorCode)) {
      context
          .getHistory()
          .addFailure(
              Anomaly.CLIENT_ERROR,
              "librdkafka consumer: " + library.callString("event_error_string", event));
    } else if (errorCode != 0) {
      LOG.info("librdkafka consumer: {}", library.callString("event_error_string", event));
    } else if (type == Librdkafka.EVENT_FETCH) {
      for (Librdkafka.Message message : library.readMessages(event)) {
        entries
            .computeIfAbsent(
                new TopicPartition(message.topic(), message.partitionIndex()),
                _ -> new ArrayList<>())
            .add(new Entry(message.offset(), Values.parseValueId(message.value())));
      }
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
              MemorySegment list = library.createPartitionList(Map.ofEntries(entry));
              int errorCode = library.callInt("commit", client, list, /* async */ 0);
              library.callVoid("topic_partition_list_destroy", list);
              return errorCode == 0;
            });
  }

  @Override
  public void close() {
    library.destroyClient(client, queue);
  }
}
