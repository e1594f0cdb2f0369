package io.tidelog.bench.checker.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.bench.checker.Event.Outcome;
import io.tidelog.bench.checker.Event.Send;
import io.tidelog.bench.checker.Event.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs transactions over several partitions, each with an offset commit. Most are committed; some
 * are aborted, and some abandoned for the next producer of the same transactional id to abort.
 */
final class TransactionWriter implements Actor {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionWriter.class);
  private static final int MAX_RECORD_COUNT = 8;
  private static final int ABORT_PERCENT = 20;
  private static final int ABANDON_PERCENT = 2;

  private final WorkloadContext context;
  private final String name;
  private final Random random;
  private final ConsumerGroupMetadata group;
  private @Nullable JavaProducer client;

  TransactionWriter(WorkloadContext context, String name, Random random) {
    this.context = context;
    this.name = name;
    this.random = random;
    try (var consumer =
        JavaConsumer.createKafkaConsumer(
            context,
            name,
            Map.of(CommonClientConfigs.GROUP_ID_CONFIG, context.qualifyName(name)))) {
      group = consumer.groupMetadata();
    }
    context.reportProgress(name, 0);
  }

  @Override
  public void runStep() throws InterruptedException {
    Thread.sleep(random.nextInt(40));
    try {
      runTransaction(client == null ? initializeProducer() : client);
    } catch (KafkaException e) {
      LOG.info("{} replaces its producer after {}", name, e.toString());
      abandonProducer();
    }
  }

  /** Also ends whatever transaction the previous producer left open. */
  @CanIgnoreReturnValue
  private JavaProducer initializeProducer() {
    client =
        new JavaProducer(
            context.createConfig(
                name,
                Map.of("transactional.id", context.qualifyName(name), "max.block.ms", 15_000)));
    client.getProducer().initTransactions();
    return client;
  }

  private void runTransaction(JavaProducer producer) {
    long transactionId = context.allocateValueId();
    long startNs = context.getTimeNs();
    TopicPartition offsetPartition = context.getPlainPartitions().getFirst();
    long commitRequestNs = Long.MAX_VALUE;
    Outcome outcome = Outcome.FAILED;
    try {
      producer.getProducer().beginTransaction();
      for (int count = 1 + random.nextInt(MAX_RECORD_COUNT); count > 0; count--) {
        sendRecord(producer, transactionId);
      }
      producer
          .getProducer()
          .sendOffsetsToTransaction(
              Map.of(offsetPartition, new OffsetAndMetadata(transactionId)), group);
      int percentile = random.nextInt(100);
      if (percentile < ABANDON_PERCENT) {
        abandonProducer();
      } else if (percentile < ABORT_PERCENT) {
        producer.getProducer().abortTransaction();
      } else {
        commitRequestNs = context.getTimeNs();
        outcome = Outcome.UNKNOWN;
        outcome = commitTransaction(producer);
      }
    } finally {
      context.getHistory().addEvent(new Transaction(transactionId, commitRequestNs, outcome));
      context.addOffsetCommit(
          group.groupId(), Map.of(offsetPartition, transactionId), startNs, outcome);
    }
    if (outcome == Outcome.SUCCEEDED) {
      context.reportProgress(name, transactionId);
    }
  }

  /** Throws if the outcome is unknown. */
  private Outcome commitTransaction(JavaProducer producer) {
    try {
      producer.getProducer().commitTransaction();
      return Outcome.SUCCEEDED;
    } catch (TimeoutException e) {
      throw e;
    } catch (KafkaException e) {
      LOG.info("{} aborts after {}", name, e.toString());
      producer.getProducer().abortTransaction();
      return Outcome.FAILED;
    }
  }

  private void sendRecord(JavaProducer producer, long transactionId) {
    List<TopicPartition> partitions = context.getTransactionalPartitions();
    TopicPartition partition = partitions.get(random.nextInt(partitions.size()));
    long valueId = context.allocateValueId();
    long startNs = context.getTimeNs();
    producer.sendRecord(
        partition,
        valueId,
        (outcome, offset, _) ->
            context.addSend(
                new Send(
                    name,
                    true,
                    partition,
                    valueId,
                    transactionId,
                    startNs,
                    context.getTimeNs(),
                    outcome,
                    offset)));
  }

  private void abandonProducer() {
    if (client != null) {
      client.getProducer().close(Duration.ZERO);
      client = null;
    }
  }

  @Override
  public void close() {
    abandonProducer();
    initializeProducer().close();
  }
}
