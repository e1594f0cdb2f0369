package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.PendingResponse;
import io.tidelog.broker.network.RequestProcessor;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.partition.LeaderHints;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.broker.security.TrafficGuard;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/**
 * The Fetch requests of one connection, one at a time: decides when each is answered. A session
 * belongs to its connection; a client that reconnects is told to start a new one. Confined to the
 * event loop.
 */
final class FetchProcessor implements RequestProcessor, PendingResponse {
  private static final int LOW_MEMORY_MAX_BYTES = 64 << 10;
  private static final int MIN_BUFFER_BYTES = 4 << 10;

  /** Java consumers repeat a failed fetch without backoff. */
  private static final long REPEATED_ERROR_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Each attempt to reach minBytes copies the available records, so attempts are spaced. */
  private static final long MAX_ATTEMPT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** How long a response waits for the WAL write that must precede OFFSET_OUT_OF_RANGE. */
  private static final long OWNERSHIP_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int ATTEMPTS_PER_WAIT = 8;
  private static final long COLD_RESULT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(10);

  private final FetchService service;
  private final Connection connection;
  private final TrafficGuard guard;
  private final Object lock;
  private final FetchSession session;
  private final FetchRequest request = new FetchRequest();
  private final FetchResponseWriter responseWriter;
  private Errors sessionError = Errors.NONE;
  private long startNs;
  private long deadlineNs;
  private long nextAttemptNs;
  private long lastResponseNs = System.nanoTime();
  private boolean lastResponseTruncated = true;
  private boolean lastResponseFailed;
  private int expectedSizeBytes = MIN_BUFFER_BYTES;

  FetchProcessor(FetchService service, Connection connection, TrafficGuard guard) {
    this.guard = guard;
    this.service = service;
    this.connection = connection;
    lock = service.directory.getLog().getLock();
    session = new FetchSession(service, connection);
    responseWriter =
        new FetchResponseWriter(
            request,
            new FetchEvaluator(service.directory, connection, guard, request),
            new LeaderHints(service.directory));
    connection.getClient().markAsConsumer();
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    guard.beginRequest(version, reader);
    request.parseFields(
        version,
        correlationId,
        reader,
        Math.min(service.maxResponseBytes, guard.getMaxResponseBytes()));
    long nowNs = System.nanoTime();
    startNs = nowNs;
    deadlineNs =
        nowNs
            + TimeUnit.MILLISECONDS.toNanos(
                Math.clamp(
                    request.maxWaitMs,
                    0,
                    TimeUnit.NANOSECONDS.toMillis(connection.getResources().idleTimeoutNs())));
    synchronized (lock) {
      sessionError = applyRequest(reader);
      if (lastResponseFailed) {
        nextAttemptNs = lastResponseNs + REPEATED_ERROR_DELAY_NS;
      } else {
        nextAttemptNs =
            lastResponseTruncated ? nowNs : service.pacer.getNextFetchTimeNs(lastResponseNs, nowNs);
      }
    }
    if (sessionError != Errors.NONE || request.minBytes <= 0) {
      endWait();
    }
    return this;
  }

  @Override
  public void endWait() {
    deadlineNs = System.nanoTime();
  }

  @Override
  public boolean tryWrite(ResponseOutput output) {
    long nowNs = System.nanoTime();
    boolean expired = nowNs - deadlineNs >= 0;
    if (!expired && nowNs - nextAttemptNs < 0) {
      wakeUpAtNextAttempt();
      return false;
    }
    WireWriter writer =
        output.getWriter(request.version >= FetchRequest.FIRST_FLEXIBLE_VERSION, expectedSizeBytes);
    ByteBuf buffer = writer.getBuffer();
    int startIndex = buffer.writerIndex();
    boolean completed;
    synchronized (lock) {
      completed = attemptResponse(writer, expired, nowNs);
    }
    int sizeBytes = buffer.writerIndex() - startIndex;
    expectedSizeBytes =
        Math.max(
            MIN_BUFFER_BYTES,
            Math.max(sizeBytes + sizeBytes / 2, expectedSizeBytes - expectedSizeBytes / 8));
    if (completed) {
      responseWriter.setThrottleTime(
          buffer, guard.chargeBytes(sizeBytes + responseWriter.getColdBytes()));
      responseWriter.transferColdRecords(output);
    } else {
      buffer.writerIndex(startIndex);
      responseWriter.releaseColdRecords();
    }
    return completed;
  }

  @Override
  public void onPeriodicCheck(long nowNs) {
    if (nowNs - lastResponseNs > COLD_RESULT_LIFETIME_NS && nowNs - deadlineNs > 0) {
      synchronized (lock) {
        session.discardColdReads();
      }
    }
  }

  @Override
  public void onConnectionClosed() {
    responseWriter.releaseColdRecords();
    synchronized (lock) {
      session.removeAllEntries();
    }
  }

  private Errors applyRequest(WireReader reader) {
    if (request.isFull()) {
      session.applyFullRequest(request, reader);
      return Errors.NONE;
    }
    if (request.sessionId == 0 || request.sessionId != session.getSessionId()) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    }
    return session.isNextEpoch(request.sessionEpoch)
            && session.applyIncrementalRequest(request, reader)
        ? Errors.NONE
        : Errors.INVALID_FETCH_SESSION_EPOCH;
  }

  /** Writes a response, and returns whether it is to be sent. */
  private boolean attemptResponse(WireWriter writer, boolean expired, long nowNs) {
    session.setWakeUpOnChange(false);
    if (sessionError != Errors.NONE) {
      responseWriter.writeResponse(writer, sessionError, 0, List.of(), 0);
      return true;
    }
    int maxBytes =
        connection.getResources().responseMemory().isExhausted()
            ? Math.min(request.maxBytes, LOW_MEMORY_MAX_BYTES)
            : request.maxBytes;
    responseWriter.writeResponse(
        writer, Errors.NONE, session.getSessionId(), session.getCandidates(), maxBytes);
    int recordBytes = responseWriter.getRecordBytes();
    boolean hasErrors = responseWriter.getErrorCount() > 0;
    if ((expired || hasErrors || recordBytes > 0) && isOutOfRangeUndecided(nowNs)) {
      session.setWakeUpOnChange(true);
      connection.wakeUpAt(startNs + OWNERSHIP_WAIT_NS);
      return false;
    }
    if (expired
        || hasErrors
        || recordBytes >= request.minBytes
        || (recordBytes > 0 && responseWriter.isTruncated())) {
      if (hasErrors) {
        session.getCandidates().stream()
            .map(entry -> entry.error)
            .filter(error -> error != Errors.NONE)
            .forEach(service.metrics::recordError);
      }
      session.commitResponse(service.metrics);
      service.metrics.recordFetch(recordBytes);
      lastResponseNs = nowNs;
      lastResponseTruncated = responseWriter.isTruncated();
      lastResponseFailed = hasErrors && recordBytes == 0;
      return true;
    }
    if (recordBytes > 0) {
      nextAttemptNs =
          nowNs
              + Math.min(
                  MAX_ATTEMPT_INTERVAL_NS,
                  TimeUnit.MILLISECONDS.toNanos(request.maxWaitMs) / ATTEMPTS_PER_WAIT);
      wakeUpAtNextAttempt();
    } else {
      session.setWakeUpOnChange(true);
      connection.wakeUpAt(deadlineNs);
    }
    return false;
  }

  private boolean isOutOfRangeUndecided(long nowNs) {
    return responseWriter.isAwaitingOwnership() && nowNs - startNs < OWNERSHIP_WAIT_NS;
  }

  private void wakeUpAtNextAttempt() {
    connection.wakeUpAt(nextAttemptNs - deadlineNs < 0 ? nextAttemptNs : deadlineNs);
  }
}
