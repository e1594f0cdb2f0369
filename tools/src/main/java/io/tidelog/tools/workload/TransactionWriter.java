package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event.Fencing;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Transaction;
import io.tidelog.tools.checker.Event.TransactionCall;
import io.tidelog.tools.checker.Event.TransactionOperation;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.ProducerClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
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
  private static final int CALL_TIMEOUT_MS = 15_000;
  private static final int ABORT_PERCENT = 20;
  private static final int ABANDON_PERCENT = 2;

  private final WorkloadContext context;
  private final String name;
  private final Random random;
  private final List<TopicPartition> partitions;
  private final ClientLibrary library;
  private final RecordFormat format;
  private final Map<String, ?> overrides;
  private @Nullable RecordingProducer currentProducer;
  private long stepStartNs;

  TransactionWriter(
      WorkloadContext context,
      String name,
      List<TopicPartition> partitions,
      ClientLibrary library,
      RecordFormat format,
      Map<String, ?> overrides,
      Random random) {
    this.context = context;
    this.name = name;
    this.partitions = partitions;
    this.library = library;
    this.format = format;
    this.overrides = overrides;
    this.random = random;
    context.reportProgress(name, 0);
  }

  @Override
  public void runStep() throws InterruptedException {
    Thread.sleep(random.nextInt(40));
    stepStartNs = context.getTimeNs();
    try {
      runTransaction(currentProducer == null ? initializeProducer() : currentProducer);
    } catch (KafkaException e) {
      LOG.info("{} replaces its producer after {}", name, e.toString());
      reportFencing(e);
      abandonProducer();
    }
  }

  private RecordingProducer initializeProducer() {
    var config = new HashMap<String, Object>(Map.of("transactional.id", context.qualifyName(name)));
    if (library.equals(ClientLibrary.JAVA)) {
      config.put("max.block.ms", CALL_TIMEOUT_MS);
    }
    config.putAll(overrides);
    currentProducer = context.createProducer(library, name, config).withFormat(format);
    recordCall(TransactionOperation.INITIALIZE, currentProducer.client()::initTransactions);
    return currentProducer;
  }

  private void runTransaction(RecordingProducer recorder) {
    ProducerClient producer = recorder.client();
    long transactionId = context.allocateValueId();
    long startNs = context.getTimeNs();
    TopicPartition offsetPartition = context.getPlainPartitions().getFirst();
    long commitRequestNs = Long.MAX_VALUE;
    Outcome outcome = Outcome.FAILED;
    try {
      producer.beginTransaction();
      for (int count = 1 + random.nextInt(MAX_RECORD_COUNT); count > 0; count--) {
        recorder.sendRecord(
            partitions.get(random.nextInt(partitions.size())), transactionId, () -> false);
      }
      recordCall(
          TransactionOperation.SEND_OFFSET,
          () -> producer.sendOffset(context.qualifyName(name), offsetPartition, transactionId));
      int percentile = random.nextInt(100);
      if (percentile < ABANDON_PERCENT) {
        abandonProducer();
      } else if (percentile < ABORT_PERCENT) {
        recordCall(TransactionOperation.ABORT, producer::abortTransaction);
      } else {
        commitRequestNs = context.getTimeNs();
        outcome = Outcome.UNKNOWN;
        outcome = commitTransaction(producer);
      }
    } finally {
      context.getTrace().addEvent(new Transaction(transactionId, commitRequestNs, outcome));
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
    // librdkafka has no epoch per transaction (KIP-890), so a request that timed out could reach
    // its next transaction unless a new producer fences it (KAFKA-17754).
    if (library instanceof Librdkafka && context.hasRequestTimeoutElapsed(startNs)) {
      abandonProducer();
    }
  }

  /** Throws if the outcome is unknown. */
  private Outcome commitTransaction(ProducerClient producer) {
    try {
      recordCall(TransactionOperation.COMMIT, producer::commitTransaction);
      return Outcome.SUCCEEDED;
    } catch (TimeoutException e) {
      throw e;
    } catch (KafkaException e) {
      LOG.info("{} aborts after {}", name, e.toString());
      reportFencing(e);
      recordCall(TransactionOperation.ABORT, producer::abortTransaction);
      return Outcome.FAILED;
    }
  }

  private void recordCall(TransactionOperation operation, Runnable call) {
    long startNs = context.getTimeNs();
    boolean succeeded = false;
    try {
      call.run();
      succeeded = true;
    } finally {
      context
          .getTrace()
          .addEvent(
              new TransactionCall(
                  name,
                  partitions.getFirst().topic(),
                  operation,
                  startNs,
                  context.getTimeNs(),
                  succeeded,
                  context.hasRequestTimeoutElapsed(startNs),
                  library instanceof Librdkafka));
    }
  }

  private void reportFencing(KafkaException error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof ProducerFencedException
          || cause instanceof InvalidProducerEpochException) {
        context
            .getTrace()
            .addEvent(new Fencing(name, cause.toString(), stepStartNs, context.getTimeNs()));
        return;
      }
    }
  }

  private void abandonProducer() {
    if (currentProducer != null) {
      currentProducer.reportFatalSequenceError();
      currentProducer.client().close(Duration.ZERO);
      currentProducer = null;
    }
  }

  @Override
  public void close() {
    abandonProducer();
    initializeProducer().close();
  }
}
