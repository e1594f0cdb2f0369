package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.PendingResponse;
import io.tidelog.broker.network.RequestProcessor;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.partition.TrafficCounters;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.security.DataRequestAuthorizer;
import io.tidelog.log.api.ReadablePartition;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The Produce state of one connection. Confined to its network loop, except where noted. */
final class ProduceProcessor implements RequestProcessor {
  /** About a millisecond of checksums and record headers. */
  private static final int MAX_INLINE_REQUEST_BYTES = 2 << 20;

  /** Bounds the cost of input that decompresses to little, such as empty gzip blocks. */
  private static final int MAX_INLINE_COMPRESSED_BYTES = 64 << 10;

  /** A connection whose request took longer to decompress uses the workers for a while. */
  private static final long MAX_INLINE_DECOMPRESSION_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int WORKER_PERIOD_FACTOR = 100;

  final ProduceService service;
  final Connection connection;

  /** The requests that wait to be appended, oldest first. Confined to the log's thread. */
  @Nullable ArrayDeque<ProduceOperation> blockedOperations;

  /** Whether there are blockedOperations. The log's thread sets it. */
  volatile boolean blocked;

  /** Is null unless another broker forwards the requests. */
  final @Nullable RefusedPartitions refusedPartitions;

  private final DataRequestAuthorizer guard;
  private final TrafficCounters principalCounters;
  private final RetryHistory retries = new RetryHistory();

  private boolean hasStartedRequest;
  private boolean hasValidatedRequest;

  /** The time from which this connection may decompress on its network loop again. */
  private long inlineDecompressionTimeNs;

  ProduceProcessor(ProduceService service, Connection connection, DataRequestAuthorizer guard) {
    this.service = service;
    this.connection = connection;
    this.guard = guard;
    refusedPartitions = connection.getClient().isForwarded() ? new RefusedPartitions() : null;
    principalCounters = service.metrics.getPrincipalCounters(connection.getClient());

    inlineDecompressionTimeNs = connection.getTimeNs();
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    ProduceLoop loop = service.getLoop(connection);
    ProduceOperation operation = loop.acquireOperation(this);
    operation.startStages(connection.getLoop());
    ProduceRequest request = operation.request;
    request.parseFields(version, correlationId, reader, service.directory.getTopics());
    if (connection.isClosed() && !operation.outlivesConnection()) {
      return _ -> true;
    }
    guard.beginRequest(version, reader);
    request.client = connection.getClient().getProfile();
    // A throttled client that reconnects would otherwise escape the pause of its connection.
    int delayMs = hasStartedRequest ? 0 : guard.checkThrottleTimeMs();
    hasStartedRequest = true;
    request.throttleMs = guard.chargeBytes(reader.getSizeBytes());
    if (guard.hasAcls()) {
      request.refuseUnauthorizedEntries(guard);
    }
    long nowNs = loop.scheduler.getTimeNs();
    operation.setTimes(nowNs, delayMs);
    operation.startRequest(this, reader, validateInline(loop, request, reader, nowNs));
    return operation;
  }

  @Override
  public int prefetchState() {
    return (guard.hasAcls() ? 1 : 0) + (retries.isCountingAttempts() ? 1 : 0);
  }

  /** Precedes the append of a validated request. */
  void recordAttempts(ProduceRequest request) {
    if (!hasValidatedRequest && request.entryCount > 0 && !request.entries[0].decided) {
      hasValidatedRequest = true;
      if (request.entries[0].producerId < 0) {
        connection.getClient().markAsNonIdempotentProducer(request.version);
      }
    }
    if (connection.getClient().isRefreshPending()) {
      forceMetadataRefresh(request);
    }
    for (int index = 0; retries.isCountingAttempts() && index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      ReadablePartition partition =
          service.directory.getLog().findReadablePartition(entry.partitionId);
      if (partition != null) {
        entry.leaderEpoch = partition.getLeaderEpoch();
      }
      retries.recordAttempt(entry);
    }
  }

  void writeResponse(ProduceRequest request, ResponseOutput output) {
    long sizeBytes = 0;
    long recordCount = 0;
    ClientProfile client = request.client;
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      retries.completeBatch(entry, client);
      if (entry.baseOffset >= 0) {
        entry.topic.getCounters().recordProduce(entry.batchSizeBytes, entry.recordCount);
        sizeBytes += entry.batchSizeBytes;
        recordCount += entry.recordCount;
      } else {
        service.metrics.recordError(entry.error, entry.topic, principalCounters);
        // Only a closed connection makes a client that expects no response refresh its metadata.
        if (request.acks == 0) {
          connection.closeChannel("a Produce request with acks=0 got " + entry.error);
        }
      }
    }
    principalCounters.recordProduce(sizeBytes, recordCount);
    if (request.acks != 0) {
      request.writeResponse(
          output, service.getLoop(connection).hints, connection.getClient().getListenerName());
    }
  }

  /** Returns whether the whole request was validated without delaying the loop's other clients. */
  private boolean validateInline(
      ProduceLoop loop, ProduceRequest request, WireReader reader, long nowNs) {
    if (reader.getSizeBytes() > MAX_INLINE_REQUEST_BYTES) {
      return false;
    }
    ByteBuf buffer = reader.getBuffer();
    if (loop.validator.validateEntries(
        request, buffer, reader.getStartIndex(), RequestValidator.Mode.UNCOMPRESSED)) {
      return true;
    }
    if (reader.getSizeBytes() > MAX_INLINE_COMPRESSED_BYTES
        || !loop.canDecompress()
        || nowNs - inlineDecompressionTimeNs < 0) {
      return false;
    }
    boolean validated =
        loop.validator.validateEntries(
            request, buffer, reader.getStartIndex(), RequestValidator.Mode.LIMITED_DECOMPRESSION);
    long elapsedNs = loop.scheduler.getTimeNs() - nowNs;
    loop.recordDecompression(elapsedNs);
    if (elapsedNs > MAX_INLINE_DECOMPRESSION_NS) {
      inlineDecompressionTimeNs = nowNs + WORKER_PERIOD_FACTOR * elapsedNs;
    }
    return validated;
  }

  /**
   * Refuses one batch without a leader hint. Of the clients that predate hints, only librdkafka can
   * recover, and only idempotence keeps its order.
   */
  private void forceMetadataRefresh(ProduceRequest request) {
    if (request.acks != 0
        && request.entryCount > 0
        && !request.entries[0].decided
        && (request.version >= ProduceRequest.FIRST_HINT_VERSION
            || (connection.getClient().hasTrait(ClientTrait.RECOVERS_WITHOUT_LEADER_HINT)
                && request.entries[0].producerId >= 0))
        && connection.getClient().consumeRefreshRequest()) {
      request.entries[0].setError(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }
}
