package io.tidelog.broker.fetch;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.PendingResponse;
import io.tidelog.broker.network.RequestProcessor;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.partition.FenceCheck;
import io.tidelog.broker.partition.TrafficCounters;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.broker.security.DataRequestAuthorizer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/**
 * The Fetch requests of one connection, one at a time: decides when each is answered. A session
 * belongs to its connection; a client that reconnects is told to start a new one. Confined to the
 * connection's network loop.
 */
final class FetchProcessor implements RequestProcessor, PendingResponse {
  private enum Phase {
    /** There is no request. */
    IDLE,
    /** The request waits for a change of a partition, or for a time. */
    WAITING,
    /** The {@link FetchLoop} will call {@link #takeTurn}. */
    QUEUED,
    /** The next {@link #tryWrite} evaluates the request. */
    RUNNING
  }

  /** Java consumers repeat a failed fetch without backoff. */
  private static final long REPEATED_ERROR_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** How long a response waits for the confirmation that must precede OFFSET_OUT_OF_RANGE. */
  private static final long OWNERSHIP_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long COLD_RESULT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(10);

  /** The size of a partition in the oldest version of the request. */
  private static final int MIN_PARTITION_BYTES = 16;

  private final FetchService service;
  private final Connection connection;
  private final DataRequestAuthorizer guard;
  private final TrafficCounters principalCounters;
  private final FetchSession session;
  private final FetchRequest request = new FetchRequest();
  private final ColdReadScheduler coldReads;
  private final FetchPlan plan;

  private Phase phase = Phase.IDLE;
  private Errors sessionError = Errors.NONE;
  private long startNs;
  private long deadlineNs;

  /** The end of maxWaitMs. Unlike deadlineNs, it also applies to a minBytes of 0. */
  private long readDeadlineNs;

  private boolean awaitingFenceCheck;
  private long fenceDeadlineNs;
  private long lastResponseNs;
  private long lastUnthrottledResponseNs;
  private boolean lastResponseTruncated = true;
  private boolean lastResponseFailed;

  FetchProcessor(FetchService service, Connection connection, DataRequestAuthorizer guard) {
    this.guard = guard;
    principalCounters = service.metrics.getPrincipalCounters(connection.getClient());
    this.service = service;
    this.connection = connection;
    session = new FetchSession(service, connection, guard, this::onSessionChanged);
    coldReads =
        new ColdReadScheduler(
            service.directory,
            connection,
            request,
            task -> service.getWorker.apply(connection).execute(task));
    plan =
        new FetchPlan(
            request,
            connection,
            new FetchEvaluator(service.directory, connection, guard, request),
            coldReads);

    lastResponseNs = connection.getTimeNs();
    lastUnthrottledResponseNs = lastResponseNs;
    connection.getClient().markAsConsumer();
  }

  @Override
  public PendingResponse startRequest(short version, int correlationId, WireReader reader) {
    coldReads.clearDeferredReads();
    reader.checkElementCount(
        Math.max(reader.getSizeBytes() / MIN_PARTITION_BYTES, session.getCandidates().size()));
    guard.beginRequest(version, reader);
    request.parseFields(
        version,
        correlationId,
        reader,
        Math.min(service.maxResponseBytes, guard.getMaxResponseBytes()));
    sessionError = session.applyRequest(request, reader);
    long waitNs =
        sessionError != Errors.NONE ? 0 : TimeUnit.MILLISECONDS.toNanos(request.maxWaitMs);
    startNs = connection.getTimeNs();
    readDeadlineNs = startNs + Math.clamp(waitNs, 0, connection.getResources().idleTimeoutNs());
    deadlineNs = request.minBytes <= 0 ? startNs : readDeadlineNs;
    phase = Phase.WAITING;
    return this;
  }

  @Override
  public int prefetchState() {
    return request.version
        + plan.getRecordBytes()
        + session.prefetchState()
        + (guard.hasAcls() ? 1 : 0);
  }

  @Override
  public void endWait() {
    deadlineNs = startNs;
    readDeadlineNs = startNs;
  }

  @Override
  public boolean tryWrite(ResponseOutput output) {
    if (phase != Phase.RUNNING) {
      onSessionChanged();
      return false;
    }
    FetchLoop loop = service.getLoop(connection);
    long nowNs = connection.getTimeNs();
    request.mayBeFenced = !service.fenceCheck.checkOwnership(startNs, nowNs);
    if (request.mayBeFenced) {
      if (!awaitingFenceCheck) {
        awaitingFenceCheck = true;
        fenceDeadlineNs = nowNs + FenceCheck.TIMEOUT_NS;
      }
      if (nowNs - fenceDeadlineNs < 0) {
        phase = Phase.WAITING;
        connection.wakeUpAt(nowNs + FenceCheck.RETRY_INTERVAL_NS);
        return false;
      }
      session.forEachEntry(session::onEntryChanged);
    }
    awaitingFenceCheck = false;
    int throttleMs = guard.checkThrottleTimeMs();
    List<FetchEntry> entries = sessionError == Errors.NONE ? session.getCandidates() : List.of();
    plan.evaluateEntries(
        entries, loop.hotReader, throttleMs > 0, request.isFull() && lastResponseTruncated);
    boolean expired = nowNs - deadlineNs >= 0 || throttleMs > 0;
    boolean complete =
        expired
            || plan.hasErrors()
            || plan.getRecordBytes() >= request.minBytes
            || (plan.getRecordBytes() > 0 && plan.isTruncated());
    if (!complete || (plan.isAwaitingOwnership() && nowNs - startNs < OWNERSHIP_WAIT_NS)) {
      phase = Phase.WAITING;
      connection.wakeUpAt(complete ? startNs + OWNERSHIP_WAIT_NS : deadlineNs);
      return false;
    }
    if (throttleMs == 0 && nowNs - readDeadlineNs < 0 && isAwaitingFirstBatch(entries)) {
      phase = Phase.WAITING;
      connection.wakeUpAt(readDeadlineNs);
      return false;
    }
    int sizeBytes = FetchResponseWriter.estimateSizeBytes(entries.size(), plan.getRecordBytes());
    var header =
        new FetchResponseWriter.Header(
            sessionError,
            sessionError == Errors.NONE ? session.getSessionId() : 0,
            throttleMs > 0 ? throttleMs : guard.chargeBytes(sizeBytes),
            connection.getClient());
    loop.responseWriter.writeResponse(output, request, header, entries);
    if (sessionError == Errors.NONE) {
      session.commitResponse(service.metrics, principalCounters);
    }
    phase = Phase.IDLE;
    lastResponseNs = nowNs;
    if (throttleMs == 0) {
      lastUnthrottledResponseNs = nowNs;
    }
    lastResponseTruncated = plan.isTruncated() || plan.hasColdRecords();
    lastResponseFailed = plan.hasErrors() && plan.getRecordBytes() == 0;
    return true;
  }

  @Override
  public void onWakeUp() {
    if (phase == Phase.IDLE) {
      coldReads.startDeferredReads();
    }
  }

  @Override
  public void onPeriodicCheck(long nowNs) {
    session.removeForgottenEntries();
    if (nowNs - lastUnthrottledResponseNs > COLD_RESULT_LIFETIME_NS
        && (phase == Phase.IDLE || nowNs - readDeadlineNs > 0)) {
      coldReads.clearDeferredReads();
      session.discardColdReads();
    }
  }

  @Override
  public void onLeavingLoop() {
    session.forEachEntry(service.getLoop(connection)::removeSubscriber);
  }

  @Override
  public void onJoinedLoop() {
    session.forEachEntry(service.getLoop(connection)::addSubscriber);
    session.forEachEntry(session::onEntryChanged);
  }

  @Override
  public void onConnectionClosed() {
    coldReads.clearDeferredReads();
    session.removeAllEntries();
  }

  int prefetchConnection() {
    return connection.prefetchState();
  }

  /** If the socket has not yet accepted an earlier response, the request waits for another turn. */
  void takeTurn() {
    phase = Phase.RUNNING;
    connection.resumeNow();
    if (phase == Phase.RUNNING) {
      phase = Phase.WAITING;
    }
  }

  /** As in Kafka, a request with a minBytes of 0 gets the first batch if one exists. */
  private boolean isAwaitingFirstBatch(List<FetchEntry> entries) {
    return request.minBytes <= 0
        && plan.getRecordBytes() == 0
        && !plan.hasErrors()
        && entries.stream().anyMatch(entry -> entry.isMissingRecords(request));
  }

  private void onSessionChanged() {
    if (phase != Phase.WAITING) {
      return;
    }
    if (lastResponseFailed) {
      long retryNs =
          lastResponseNs + Math.min(REPEATED_ERROR_DELAY_NS, deadlineNs - lastResponseNs);
      if (retryNs - connection.getTimeNs() > 0) {
        connection.wakeUpAt(retryNs);
        return;
      }
    }
    phase = Phase.QUEUED;
    if (lastResponseTruncated) {
      service.getLoop(connection).requestLaggingTurn(this);
    } else {
      service
          .getLoop(connection)
          .requestTailTurn(this, session.getPartitionHash(), lastResponseNs, deadlineNs);
    }
  }
}
