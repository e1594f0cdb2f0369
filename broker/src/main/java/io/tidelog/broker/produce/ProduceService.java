package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.network.ApiEndpoint;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.network.TransactionVerifier;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.broker.security.BrokerSecurity;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiKeys;

/** Produce: the state that all connections share. */
public final class ProduceService implements Log.Listener {
  final PartitionDirectory directory;
  final Log log;
  final TransactionVerifier verifier;
  final TrafficMetrics metrics;
  final Pacer pacer;
  private final Executor workers;

  /** In order of their last tickets. Guarded by the log's lock. */
  private final ArrayDeque<ProduceOperation> confirmingOperations = new ArrayDeque<>();

  @SuppressWarnings("ThreadLocalUsage") // One service lives as long as its threads.
  private final ThreadLocal<RequestValidator> validators;

  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<ArrayDeque<ProduceOperation>> operationPools =
      ThreadLocal.withInitial(ArrayDeque::new);

  /** {@code workers} run the validation that is too long for an event loop. */
  public ProduceService(
      Settings settings,
      PartitionDirectory directory,
      TransactionVerifier verifier,
      Executor workers,
      TrafficMetrics metrics,
      Pacer pacer) {
    this.directory = directory;
    this.workers = workers;
    this.metrics = metrics;
    this.pacer = pacer;
    log = directory.getLog();
    this.verifier = verifier;
    int maxDecompressedBytes = settings.getValue(ListenerSettings.DECOMPRESSED_MAX_BYTES);
    validators = ThreadLocal.withInitial(() -> new RequestValidator(log, maxDecompressedBytes));
  }

  public ApiEndpoint getEndpoint(BrokerSecurity security) {
    return new ApiEndpoint(
        ProduceRequest.MIN_VERSION,
        ProduceRequest.MAX_VERSION,
        connection ->
            new ProduceProcessor(
                this,
                connection,
                security.createGuard(connection, ApiKeys.PRODUCE),
                validators.get(),
                operationPools.get()));
  }

  @Override
  public void onTicketsResolved(List<? extends LeaderPartition> advanced) {
    while (!confirmingOperations.isEmpty() && !isPending(confirmingOperations.getFirst())) {
      confirmingOperations.removeFirst().resolveTickets();
    }
  }

  /**
   * Resolves {@code operation} once its last ticket is no longer pending. Runs under the log's
   * lock.
   */
  void awaitTickets(ProduceOperation operation) {
    if (isPending(operation)) {
      confirmingOperations.addLast(operation);
    } else {
      operation.resolveTickets();
    }
  }

  /** Undoes {@link #awaitTickets}. Runs under the log's lock. */
  void removeOperation(ProduceOperation operation) {
    confirmingOperations.remove(operation);
  }

  CompletableFuture<Void> validateOnWorker(ProduceRequest request, ByteBuf requestCopy) {
    return CompletableFuture.runAsync(
        () -> validators.get().validateEntries(request, requestCopy, 0, false), workers);
  }

  private boolean isPending(ProduceOperation operation) {
    return log.getTicketStatus(operation.getLastTicket()) == Log.TicketStatus.PENDING;
  }
}
