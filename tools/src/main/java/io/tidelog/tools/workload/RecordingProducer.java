package io.tidelog.tools.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.client.LibrdkafkaProducer;
import io.tidelog.tools.client.ProducerClient;
import io.tidelog.tools.client.RecordNotSentException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.jspecify.annotations.Nullable;

/** A producer whose sends enter the trace. Confined to one thread. */
record RecordingProducer(
    WorkloadContext context,
    String name,
    ProducerClient client,
    boolean idempotent,
    RecordFormat format)
    implements AutoCloseable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(60);
  private static final Set<String> SEQUENCE_ERRORS =
      Set.of("OUT_OF_ORDER_SEQUENCE_NUMBER", "UNKNOWN_PRODUCER_ID", "_INCONSISTENT");

  RecordingProducer withFormat(RecordFormat newFormat) {
    return new RecordingProducer(context, name, client, idempotent, newFormat);
  }

  /**
   * Sends a new value outside any transaction. An idempotent producer retries for longer than any
   * injected fault lasts, so its errors are violations.
   */
  void sendRecord(TopicPartition partition) {
    sendRecord(partition, Event.NO_TRANSACTION, this::idempotent);
  }

  /** Sends a new value. An error is a violation if {@code mustSucceed} then holds. */
  void sendRecord(TopicPartition partition, long transactionId, BooleanSupplier mustSucceed) {
    long valueId = context.allocateValueId();
    long startNs = context.getTimeNs();
    client.sendRecord(
        format.createRecord(partition, valueId),
        (offset, error) -> {
          context.addSend(
              new Event.Send(
                  name,
                  idempotent,
                  partition,
                  valueId,
                  transactionId,
                  startNs,
                  context.getTimeNs(),
                  toOutcome(error),
                  offset));
          if (error != null && mustSucceed.getAsBoolean()) {
            context
                .getTrace()
                .addFailure(
                    Anomaly.CLIENT_ERROR, name + " failed to send to " + partition + ": " + error);
          }
        });
  }

  /**
   * Returns whether a sequence error has ended a librdkafka producer, and records that violation.
   */
  @CanIgnoreReturnValue
  boolean reportFatalSequenceError() {
    Optional<String> error =
        client instanceof LibrdkafkaProducer librdkafka
            ? librdkafka.findFatalError().filter(SEQUENCE_ERRORS::contains)
            : Optional.empty();
    error.ifPresent(
        errorName ->
            context
                .getTrace()
                .addFailure(Anomaly.CLIENT_ERROR, name + " has the fatal error " + errorName));
    return error.isPresent();
  }

  /** Waits for the pending sends. */
  @Override
  public void close() {
    client.close(CLOSE_TIMEOUT.plus(context.getClients().maxOutage()));
  }

  /** Stricter than Kafka, which may store a batch and still answer NOT_LEADER_OR_FOLLOWER. */
  private Outcome toOutcome(@Nullable Exception error) {
    return switch (error) {
      case null -> Outcome.SUCCEEDED;
      case RecordNotSentException _ -> Outcome.FAILED;
      case NotLeaderOrFollowerException _ when !idempotent -> Outcome.FAILED;
      default -> Outcome.UNKNOWN;
    };
  }
}
