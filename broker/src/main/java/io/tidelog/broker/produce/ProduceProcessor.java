package io.tidelog.broker.produce;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.PendingResponse;
import io.tidelog.broker.network.RequestProcessor;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.security.TrafficGuard;
import java.util.ArrayDeque;

/** The Produce state of one connection. Confined to its event loop. */
final class ProduceProcessor implements RequestProcessor {
  private static final int MAX_POOLED_OPERATIONS = 512;
  private static final int MAX_POOLED_ENTRIES = 256;

  final Connection connection;
  final TrafficGuard guard;
  final Runnable wakeUpTask;
  final RequestValidator validator;
  final BatchAppender appender;
  final LeaderHints hints;
  private final ProduceService service;
  private final ArrayDeque<ProduceOperation> operationPool;

  /** The validator and the pool are shared by the connections of the event loop. */
  ProduceProcessor(
      ProduceService service,
      Connection connection,
      TrafficGuard guard,
      RequestValidator validator,
      ArrayDeque<ProduceOperation> operationPool) {
    this.service = service;
    this.connection = connection;
    this.guard = guard;
    this.validator = validator;
    this.operationPool = operationPool;
    wakeUpTask = connection::wakeUp;
    appender = new BatchAppender(service.directory);
    hints = new LeaderHints(service.directory);
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    ProduceOperation operation =
        operationPool.isEmpty() ? new ProduceOperation(service, this) : operationPool.pop();
    operation.startRequest(this, version, correlationId, reader);
    return operation;
  }

  void recycleOperation(ProduceOperation operation, int entryCapacity) {
    if (entryCapacity <= MAX_POOLED_ENTRIES && operationPool.size() < MAX_POOLED_OPERATIONS) {
      operationPool.push(operation);
    }
  }
}
