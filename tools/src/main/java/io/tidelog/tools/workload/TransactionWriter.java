package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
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
  private final List<TopicPartition> partitions;
  private final Supplier<TransactionClient> clientFactory;
  private @Nullable TransactionClient client;

  TransactionWriter(
      WorkloadContext context,
      String name,
      List<TopicPartition> partitions,
      Supplier<TransactionClient> clientFactory,
      Random random) {
    this.context = context;
    this.name = name;
    this.partitions = partitions;
    this.clientFactory = clientFactory;
    this.random = random;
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

  private TransactionClient initializeProducer() {
    client = clientFactory.get();
    client.initTransactions();
    return client;
  }

  private void runTransaction(TransactionClient producer) {
    long transactionId = context.allocateValueId();
    long startNs = context.getTimeNs();
    TopicPartition offsetPartition = context.getPlainPartitions().getFirst();
    long commitRequestNs = Long.MAX_VALUE;
    Outcome outcome = Outcome.FAILED;
    try {
      producer.beginTransaction();
      for (int count = 1 + random.nextInt(MAX_RECORD_COUNT); count > 0; count--) {
        sendRecord(producer, transactionId);
      }
      producer.sendOffset(offsetPartition, transactionId);
      int percentile = random.nextInt(100);
      if (percentile < ABANDON_PERCENT) {
        abandonProducer();
      } else if (percentile < ABORT_PERCENT) {
        producer.abortTransaction();
      } else {
        commitRequestNs = context.getTimeNs();
        outcome = Outcome.UNKNOWN;
        outcome = commitTransaction(producer);
      }
    } finally {
      context.getHistory().addEvent(new Transaction(transactionId, commitRequestNs, outcome));
      context.addOffsetCommit(
          context.qualifyName(name),
          Map.of(offsetPartition, transactionId),
          transactionId,
          startNs,
          outcome);
    }
    if (outcome == Outcome.SUCCEEDED) {
      context.reportProgress(name, transactionId);
    }
    // A request that timed out may still arrive, so a new epoch must fence it (KAFKA-17754).
    if (!producer.isEpochPerTransaction()
        && TimeUnit.NANOSECONDS.toMillis(context.getTimeNs() - startNs)
            >= WorkloadContext.REQUEST_TIMEOUT_MS) {
      abandonProducer();
    }
  }

  /** Throws if the outcome is unknown. */
  private Outcome commitTransaction(TransactionClient producer) {
    try {
      producer.commitTransaction();
      return Outcome.SUCCEEDED;
    } catch (TimeoutException e) {
      throw e;
    } catch (KafkaException e) {
      LOG.info("{} aborts after {}", name, e.toString());
      producer.abortTransaction();
      return Outcome.FAILED;
    }
  }

  private void sendRecord(TransactionClient producer, long transactionId) {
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
      client.closeWithoutWaiting();
      client = null;
    }
  }

  @Override
  public void close() {
    abandonProducer();
    initializeProducer().close();
  }
}
