package io.tidelog.broker.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.PendingResponse;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.log.api.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One Produce request from its arrival to its response. Normally it is validated and appended in
 * place, within {@link #startRequest}. If it must wait, it keeps a copy of its bytes and holds back
 * the connection's later requests, so that each partition's batches are appended in order.
 *
 * <p>Confined to the connection's event loop, except that a worker validates it in the phase
 * VALIDATING and the log's listener resolves it in the phase CONFIRMING.
 */
final class ProduceOperation implements PendingResponse {
  private enum Phase {
    VALIDATING,
    VERIFYING,
    APPENDING,
    CONFIRMING,
    RESOLVED
  }

  private static final long MIN_TIMEOUT_MS = 1000;

  private final ProduceService service;
  private final ProduceRequest request = new ProduceRequest();
  private final List<ProduceEntry> unverifiedEntries = new ArrayList<>(0);
  private ProduceProcessor processor;
  private volatile Phase phase = Phase.RESOLVED;

  /** On the heap, so that a worker may still use it after the connection has closed. */
  private @Nullable ByteBuf requestCopy;

  private @Nullable CompletableFuture<Void> validation;
  private @Nullable CompletableFuture<Map<TopicPartition, Errors>> verification;
  private long startNs;
  private long deadlineNs;
  private long lastTicket;
  private boolean attemptsRecorded;

  ProduceOperation(ProduceService service, ProduceProcessor processor) {
    this.service = service;
    this.processor = processor;
  }

  void startRequest(
      ProduceProcessor processor, short version, int correlationId, WireReader reader) {
    this.processor = processor;
    startNs = System.nanoTime();
    lastTicket = ProduceEntry.NO_TICKET;
    attemptsRecorded = false;
    request.parseFields(version, correlationId, reader, service.directory.getTopics());
    deadlineNs =
        startNs + TimeUnit.MILLISECONDS.toNanos(Math.max(MIN_TIMEOUT_MS, request.timeoutMs));
    processor.guard.beginRequest(version, reader);
    request.throttleMs = processor.guard.chargeBytes(reader.getSizeBytes());
    if (processor.guard.hasAcls()) {
      request.refuseUnauthorizedEntries(processor.guard);
    }

    ByteBuf buffer = reader.getBuffer();
    int startIndex = reader.getStartIndex();
    boolean valid = processor.validator.validateEntries(request, buffer, startIndex, true);
    if (valid && appendEntries(buffer, startIndex)) {
      return;
    }
    ByteBuf copy =
        Unpooled.buffer(reader.getSizeBytes())
            .writeBytes(buffer, startIndex, reader.getSizeBytes());
    requestCopy = copy;
    processor.connection.getResources().requestMemory().addUsage(copy.capacity());
    if (!valid) {
      phase = Phase.VALIDATING;
      validation = wakeUpAfter(service.validateOnWorker(request, copy));
    }
  }

  @Override
  public void resumeRequest() {
    ByteBuf copy = requestCopy;
    if (copy == null) {
      return;
    }
    if (phase == Phase.VALIDATING) {
      if (!requireNonNull(validation).isDone()) {
        return;
      }
      validation.join();
    } else if (phase == Phase.VERIFYING) {
      if (requireNonNull(verification).isDone()) {
        applyVerification(verification);
      } else if (!isExpired()) {
        return;
      }
      unverifiedEntries.clear();
    }
    if (appendEntries(copy, 0)) {
      releaseCopy();
    }
  }

  @Override
  public boolean allowsPipelining() {
    return requestCopy == null;
  }

  @Override
  public int getWeight() {
    return request.entryCount + 4;
  }

  @Override
  public boolean tryWrite(ResponseOutput output) {
    if (phase == Phase.CONFIRMING && isExpired()) {
      abandonTickets();
    }
    if (phase != Phase.RESOLVED) {
      // Responses are in order, so only the oldest request needs a timer. Validation always ends.
      if (phase != Phase.VALIDATING) {
        processor.connection.wakeUpAt(deadlineNs);
      }
      return false;
    }
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      processor.appender.recordOutcome(entry);
      if (entry.error != Errors.NONE) {
        service.metrics.recordError(entry.error);
        // Only a closed connection makes a client that expects no response refresh its metadata.
        if (request.acks == 0) {
          processor.connection.closeChannel("a Produce request with acks=0 got " + entry.error);
        }
      }
    }
    if (request.acks != 0) {
      request.writeResponse(output, processor.hints);
    }
    processor.recycleOperation(this, request.entries.length);
    return true;
  }

  @Override
  public void cancelRequest() {
    releaseCopy();
    synchronized (service.log.getLock()) {
      service.directory.removeChangeWaiter(processor.wakeUpTask);
      if (phase == Phase.CONFIRMING) {
        service.removeOperation(this);
      }
    }
  }

  long getLastTicket() {
    return lastTicket;
  }

  /** Reads the outcome of each ticket; a pending one has timed out. Runs under the log's lock. */
  void resolveTickets() {
    long ticket = ProduceEntry.NO_TICKET;
    boolean confirmed = true;
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      if (entry.ticket == ProduceEntry.NO_TICKET) {
        continue;
      }
      if (entry.ticket != ticket) {
        ticket = entry.ticket;
        confirmed = service.log.getTicketStatus(ticket) == Log.TicketStatus.CONFIRMED;
      }
      if (!confirmed) {
        // The batch may survive. Clients would take NOT_LEADER_OR_FOLLOWER to mean that it did not.
        entry.setError(Errors.REQUEST_TIMED_OUT);
      }
    }
    service.metrics.recordProduceLatency(System.nanoTime() - startNs);
    // The event loop may reuse this operation as soon as the phase changes.
    Connection connection = processor.connection;
    phase = Phase.RESOLVED;
    connection.wakeUp();
  }

  private boolean isExpired() {
    return System.nanoTime() - deadlineNs >= 0;
  }

  /** Stops waiting for the volume. The batches stay in the WAL, and may still be confirmed. */
  private void abandonTickets() {
    synchronized (service.log.getLock()) {
      if (phase == Phase.CONFIRMING) {
        service.removeOperation(this);
        resolveTickets();
      }
    }
  }

  /** Returns whether every entry is decided. Otherwise a wake-up has been arranged. */
  private boolean appendEntries(ByteBuf buffer, int startIndex) {
    phase = Phase.APPENDING;
    if (processor.connection.getClient().isRefreshPending()) {
      forceMetadataRefresh();
    }
    boolean expired = requestCopy != null && isExpired();
    synchronized (service.log.getLock()) {
      if (appendUndecidedEntries(buffer, startIndex, expired)) {
        if (request.acks == 0 || lastTicket == ProduceEntry.NO_TICKET) {
          phase = Phase.RESOLVED;
        } else {
          phase = Phase.CONFIRMING;
          service.awaitTickets(this);
        }
        return true;
      }
      service.directory.addChangeWaiter(processor.wakeUpTask);
    }
    if (!unverifiedEntries.isEmpty()) {
      startVerification();
    }
    return false;
  }

  private boolean appendUndecidedEntries(ByteBuf buffer, int startIndex, boolean expired) {
    boolean complete = true;
    boolean walFull = false;
    int batchCount = 0;
    int appendedBytes = 0;
    if (!attemptsRecorded) {
      attemptsRecorded = true;
      processor.appender.recordAttempts(request);
    }
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      if (entry.decided) {
        continue;
      }
      if (expired) {
        entry.setError(Errors.REQUEST_TIMED_OUT);
        continue;
      }
      // After a full WAL, a smaller batch must not overtake a larger one of the same partition.
      switch (walFull ? BatchAppender.Outcome.WAL_FULL : appendEntry(entry, buffer, startIndex)) {
        case DECIDED -> {
          if (entry.error == Errors.NONE) {
            batchCount++;
            appendedBytes += entry.batchSizeBytes;
          }
          lastTicket = Math.max(lastTicket, entry.ticket);
        }
        case PAUSED ->
            processor.connection.wakeUpAt(
                System.nanoTime() + processor.appender.getRemainingPauseNs());
        case WAL_FULL -> walFull = true;
        case UNVERIFIED -> unverifiedEntries.add(entry);
      }
      complete &= entry.decided;
    }
    service.metrics.recordAppends(batchCount, appendedBytes);
    service.pacer.recordRequest(batchCount, appendedBytes, startNs);
    return complete;
  }

  private BatchAppender.Outcome appendEntry(ProduceEntry entry, ByteBuf buffer, int startIndex) {
    ByteBuf recompressed = entry.recompressedBatch;
    return recompressed == null
        ? processor.appender.appendEntry(
            entry, buffer, startIndex + entry.batchPosition, entry.batchSizeBytes)
        : processor.appender.appendEntry(entry, recompressed, 0, recompressed.readableBytes());
  }

  /**
   * Refuses one batch without a leader hint. Clients that predate hints could not recover anyway.
   */
  private void forceMetadataRefresh() {
    if (request.version >= ProduceRequest.FIRST_HINT_VERSION
        && request.acks != 0
        && request.entryCount > 0
        && !request.entries[0].decided
        && processor.connection.getClient().takeRefreshNotice()) {
      request.entries[0].setError(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  private void startVerification() {
    ProduceEntry first = unverifiedEntries.getFirst();
    if (unverifiedEntries.stream()
        .anyMatch(
            entry ->
                entry.producerId != first.producerId
                    || entry.producerEpoch != first.producerEpoch)) {
      throw new MalformedRequestException(
          "A transactional Produce request has batches of several producers");
    }
    List<TopicPartition> partitions =
        unverifiedEntries.stream().map(ProduceOperation::getTopicPartition).toList();
    phase = Phase.VERIFYING;
    verification =
        wakeUpAfter(
            service.verifier.verifyPartitions(
                requireNonNull(request.transactionalId),
                first.producerId,
                first.producerEpoch,
                partitions,
                request.version));
  }

  private void applyVerification(CompletableFuture<Map<TopicPartition, Errors>> result) {
    for (ProduceEntry entry : unverifiedEntries) {
      Errors error =
          result.isCompletedExceptionally()
              ? Errors.NOT_ENOUGH_REPLICAS
              : result.join().getOrDefault(getTopicPartition(entry), Errors.NONE);
      if (error != Errors.NONE) {
        entry.setError(error);
      }
    }
  }

  private static TopicPartition getTopicPartition(ProduceEntry entry) {
    return new TopicPartition(entry.topic.getName(), entry.partitionIndex);
  }

  private <T> CompletableFuture<T> wakeUpAfter(CompletableFuture<T> future) {
    Connection connection = processor.connection;
    var _ = future.whenComplete((_, _) -> connection.wakeUp());
    return future;
  }

  private void releaseCopy() {
    if (requestCopy != null) {
      processor.connection.getResources().requestMemory().addUsage(-requestCopy.capacity());
      requestCopy = null;
      if (phase != Phase.VALIDATING) {
        for (int index = 0; index < request.entryCount; index++) {
          request.entries[index].recompressedBatch = null;
        }
      }
    }
  }
}
