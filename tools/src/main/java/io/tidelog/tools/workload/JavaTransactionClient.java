package io.tidelog.tools.workload;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Kafka's Java producer with a transactional id. */
final class JavaTransactionClient extends JavaProducer implements TransactionClient {
  private final ConsumerGroupMetadata group;

  JavaTransactionClient(
      WorkloadContext context, String name, ConsumerGroupMetadata group, RecordFormat format) {
    super(
        context.createConfig(
            name,
            Map.of(
                "transactional.id",
                context.qualifyName(name),
                "max.block.ms",
                WorkloadContext.TRANSACTION_CALL_TIMEOUT_MS)),
        format);
    this.group = group;
  }

  /** Returns the metadata of a consumer that has not joined the group {@code name}. */
  static ConsumerGroupMetadata createGroupMetadata(WorkloadContext context, String name) {
    try (var consumer =
        JavaConsumer.createKafkaConsumer(
            context, name, Map.of("group.id", context.qualifyName(name)))) {
      return consumer.groupMetadata();
    }
  }

  @Override
  public void initTransactions() {
    getProducer().initTransactions();
  }

  @Override
  public void beginTransaction() {
    getProducer().beginTransaction();
  }

  @Override
  public void sendOffset(TopicPartition partition, long offset) {
    getProducer().sendOffsetsToTransaction(Map.of(partition, new OffsetAndMetadata(offset)), group);
  }

  @Override
  public void commitTransaction() {
    getProducer().commitTransaction();
  }

  @Override
  public void abortTransaction() {
    getProducer().abortTransaction();
  }

  @Override
  public boolean isEpochPerTransaction() {
    return true;
  }

  @Override
  public void closeWithoutWaiting() {
    getProducer().close(Duration.ZERO);
  }
}
