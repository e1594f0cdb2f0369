package io.tidelog.tools.workload;

import static io.tidelog.tools.workload.WorkloadContext.TRANSACTION_CALL_TIMEOUT_MS;

import io.tidelog.tools.client.Librdkafka;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** A librdkafka producer with a transactional id. Confined to one thread. */
final class LibrdkafkaTransactionClient extends LibrdkafkaProducer implements TransactionClient {
  private final Librdkafka library;
  private final String group;

  LibrdkafkaTransactionClient(WorkloadContext context, String name, Librdkafka library) {
    super(context, name, library, Map.of("transactional.id", context.qualifyName(name)));
    this.library = library;
    group = context.qualifyName(name);
  }

  @Override
  public void initTransactions() {
    throwIfError(
        library.callPointer("init_transactions", getHandle(), TRANSACTION_CALL_TIMEOUT_MS));
  }

  @Override
  public void beginTransaction() {
    throwIfError(library.callPointer("begin_transaction", getHandle()));
  }

  @Override
  public void sendOffset(TopicPartition partition, long offset) {
    MemorySegment offsets = library.createPartitionList(Map.of(partition, offset));
    MemorySegment metadata = library.callPointer("consumer_group_metadata_new", group);
    MemorySegment error =
        library.callPointer(
            "send_offsets_to_transaction",
            getHandle(),
            offsets,
            metadata,
            TRANSACTION_CALL_TIMEOUT_MS);
    library.callVoid("consumer_group_metadata_destroy", metadata);
    library.callVoid("topic_partition_list_destroy", offsets);
    throwIfError(error);
  }

  @Override
  public void commitTransaction() {
    endTransaction("commit_transaction");
  }

  @Override
  public void abortTransaction() {
    endTransaction("abort_transaction");
  }

  @Override
  public boolean isEpochPerTransaction() {
    return false;
  }

  @Override
  public void closeWithoutWaiting() {
    close(Duration.ZERO);
  }

  /** Both functions wait for the delivery reports, which only this thread can take. */
  private void endTransaction(String function) {
    if (!waitForCallbacks(Duration.ofMillis(TRANSACTION_CALL_TIMEOUT_MS))) {
      throw new TimeoutException("Records are unacknowledged before " + function);
    }
    throwIfError(library.callPointer(function, getHandle(), TRANSACTION_CALL_TIMEOUT_MS));
  }

  private void throwIfError(MemorySegment error) {
    if (error.address() != 0) {
      String message = library.callString("error_string", error);
      boolean retriable = library.callInt("error_is_retriable", error) != 0;
      library.callVoid("error_destroy", error);
      throw retriable ? new TimeoutException(message) : new KafkaException(message);
    }
  }
}
