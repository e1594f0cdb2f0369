package io.tidelog.broker.produce;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.common.CycleStage;
import io.tidelog.common.Scheduler;
import io.tidelog.common.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * The Produce state of one network loop. It sends the requests of each pass over the sockets to the
 * log as one list, and receives those of each confirmation as one list. Confined to the loop,
 * except where a method says otherwise.
 */
final class ProduceLoop {
  /** The pool's limit, in commands. It counts an operation's own fields as 8 of them. */
  private static final int MAX_POOL_WEIGHT = 1 << 15;

  private static final int OPERATION_WEIGHT = 8;
  private static final int MAX_POOLED_COMMAND_COUNT = 1024;

  /** A longer pass submits in parts, so that the log and the volume work while it reads. */
  private static final int MAX_SUBMISSION_BYTES = 256 << 10;

  /** The time that one pass may spend on decompression. Workers do the rest. */
  private static final long MAX_DECOMPRESSION_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A prime, so that the samples rotate over connections that send in a fixed order. */
  private static final int REQUESTS_PER_SAMPLE = 31;

  final Scheduler scheduler;
  final RequestValidator validator;
  final ProduceResponseWriter responseWriter;
  private final AppendPipeline pipeline;
  private final MemoryBudget memory;
  private final ArrayDeque<ProduceOperation> operationPool = new ArrayDeque<>();
  private final Step submitStep;
  private final Step answerStep;
  private final Queue<List<ProduceOperation>> results = new ConcurrentLinkedQueue<>();
  private final List<Connection> answeredConnections = new ArrayList<>();
  private int poolWeight;

  @SuppressWarnings("UnusedVariable") // See Log.prefetchPartitions.
  private long prefetchResult;

  private List<ProduceOperation> validatedOperations = new ArrayList<>();
  private long validatedBytes;
  private boolean passEndScheduled;
  private long decompressionNs;
  private int requestsUntilSample;

  /** Confined to the log's thread. */
  private List<ProduceOperation> resolvedOperations = new ArrayList<>();

  ProduceLoop(
      Scheduler scheduler,
      AppendPipeline pipeline,
      MemoryBudget memory,
      RequestValidator validator,
      LeaderHints hints) {
    this.memory = memory;
    responseWriter = new ProduceResponseWriter(hints);
    submitStep = scheduler.createStep(CycleStage.SUBMIT, this::endPass);
    answerStep = scheduler.createStep(CycleStage.ACKNOWLEDGE, this::answerOperations);
    this.scheduler = scheduler;
    this.pipeline = pipeline;
    this.validator = validator;
  }

  ProduceOperation acquireOperation(ProduceProcessor processor) {
    if (operationPool.isEmpty()) {
      return new ProduceOperation(this, processor);
    }
    ProduceOperation operation = operationPool.pop();
    poolWeight -= OPERATION_WEIGHT + operation.request.commands.getCapacity();
    return operation;
  }

  void recycleOperation(ProduceOperation operation) {
    int capacity = operation.request.commands.getCapacity();
    if (capacity <= MAX_POOLED_COMMAND_COUNT && poolWeight < MAX_POOL_WEIGHT) {
      poolWeight += OPERATION_WEIGHT + capacity;
      operationPool.push(operation);
    }
  }

  /** Counts a request, and returns whether its stages are to be timed. */
  boolean sampleRequest() {
    if (--requestsUntilSample > 0) {
      return false;
    }
    requestsUntilSample = REQUESTS_PER_SAMPLE;
    return true;
  }

  boolean canDecompress() {
    return decompressionNs < MAX_DECOMPRESSION_NS;
  }

  void recordDecompression(long elapsedNs) {
    decompressionNs += elapsedNs;
    schedulePassEnd();
  }

  /**
   * Gives {@code operation} to the log's thread, which owns it until it is resolved. Charges its
   * memory with that of its submission, since all loops share the counter.
   */
  void submitOperation(ProduceOperation operation) {
    validatedOperations.add(operation);
    validatedBytes += operation.getChargedBytes();
    if (validatedBytes >= MAX_SUBMISSION_BYTES) {
      submitValidatedOperations();
    }
    schedulePassEnd();
  }

  /** Returns whether it is the first since {@link #returnOperations}. Runs on the log's thread. */
  boolean addResolvedOperation(ProduceOperation operation) {
    resolvedOperations.add(operation);
    return resolvedOperations.size() == 1;
  }

  /** Gives the resolved operations back to this loop. Runs on the log's thread. */
  void returnOperations() {
    List<ProduceOperation> operations = resolvedOperations;
    resolvedOperations = new ArrayList<>(operations.size());
    results.add(operations);
    answerStep.requestRun();
  }

  private void schedulePassEnd() {
    if (!passEndScheduled) {
      passEndScheduled = true;
      submitStep.requestRun();
    }
  }

  private void endPass() {
    passEndScheduled = false;
    decompressionNs = 0;
    if (!validatedOperations.isEmpty()) {
      submitValidatedOperations();
    }
  }

  private void submitValidatedOperations() {
    memory.addUsage(validatedBytes);
    validatedBytes = 0;
    List<ProduceOperation> operations = validatedOperations;
    validatedOperations = new ArrayList<>(operations.size());
    pipeline.submitOperations(operations);
  }

  /** Marks all first, so that the responses of one connection leave in one system call. */
  private void answerOperations() {
    for (List<ProduceOperation> operations; (operations = results.poll()) != null; ) {
      for (ProduceOperation operation : operations) {
        operation.markAsResolved();
        prefetchResult += operation.request.prefetchOutcome();
        Connection connection = operation.getProcessor().connection;
        if (answeredConnections.isEmpty() || !answeredConnections.getLast().equals(connection)) {
          answeredConnections.add(connection);
        }
      }
    }
    answeredConnections.forEach(Connection::resumeNow);
    answeredConnections.clear();
  }
}
