package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Values;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Consumes as a member of a share group. It releases some first deliveries, and accepts all others.
 */
final class ShareGroupMember implements Actor {
  private static final int RELEASE_PERIOD = 20;

  /** A client checks its request timeout only after it has read its sockets. */
  private static final long TIMEOUT_MARGIN_MS = 1000;

  private final WorkloadContext context;
  private final String group;
  private final KafkaShareConsumer<byte[], byte[]> consumer;
  private final long maxRequestNs;
  private long previousPollNs;

  ShareGroupMember(WorkloadContext context, String group, int requestTimeoutMs) {
    this.context = context;
    this.group = group;
    maxRequestNs = TimeUnit.MILLISECONDS.toNanos(requestTimeoutMs + TIMEOUT_MARGIN_MS);
    consumer = context.getClients().createShareConsumer(group, requestTimeoutMs);
    consumer.subscribe(
        context.getRetainedPartitions().stream().map(TopicPartition::topic).distinct().toList());
    context.expectProgress(group, context.getRetainedPartitions());
  }

  @Override
  public void runStep() {
    // Each poll empties the client's buffer, so these records arrived after the previous one began.
    long earliestNs = previousPollNs - maxRequestNs;
    previousPollNs = context.getTimeNs();
    ConsumerRecords<byte[], byte[]> records = consumer.poll(ClientFactory.POLL_TIMEOUT);
    long receiptNs = context.getTimeNs();
    records.forEach(
        record ->
            consumer.acknowledge(
                record, isReleased(record) ? AcknowledgeType.RELEASE : AcknowledgeType.ACCEPT));
    Set<TopicPartition> confirmed = new HashSet<>();
    if (!records.isEmpty()) {
      consumer
          .commitSync()
          .forEach(
              (partition, error) -> {
                if (error.isEmpty()) {
                  confirmed.add(partition.topicPartition());
                }
              });
    }
    long endNs = context.getTimeNs();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      var partition = new TopicPartition(record.topic(), record.partition());
      context.addShareDelivery(
          new Event.ShareDelivery(
              group,
              partition,
              new Event.Entry(
                  record.offset(), Values.parseValueId(ByteBuffer.wrap(record.value()))),
              record.deliveryCount().orElseThrow(),
              earliestNs,
              receiptNs,
              isReleased(record),
              confirmed.contains(partition) ? Outcome.SUCCEEDED : Outcome.UNKNOWN,
              endNs));
    }
  }

  @Override
  public void close() {
    consumer.close();
  }

  private static boolean isReleased(ConsumerRecord<?, ?> record) {
    return record.offset() % RELEASE_PERIOD == 0 && record.deliveryCount().orElseThrow() == 1;
  }
}
