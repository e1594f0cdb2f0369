package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Address;
import io.tidelog.common.Scheduler;
import io.tidelog.link.source.SourceClient;
import io.tidelog.link.source.SourceMetadata;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Repeats Fetch requests on one connection, with a session. Each leader has one for the partitions
 * that are at their ends, and one for those with a backlog. Confined to the client's scheduler.
 */
final class Fetcher {
  /** Also the longest time that a new partition waits for its first request. */
  private static final int MAX_WAIT_MS = 250;

  private static final int TIMEOUT_MS = 30_000;
  private static final int MAX_CURRENT_PARTITION_BYTES = 1 << 20;

  /** Exceeds the client's reconnection backoff, in which a request would fail at once. */
  private static final long RECONNECT_DELAY_MS = 100;

  private final SourceReader reader;
  private final SourceClient client;
  private final Scheduler scheduler;
  private final SourceClient.Endpoint endpoint;
  private final boolean backfills;
  private final FetchSessionHandler session = new FetchSessionHandler(new LogContext(), 0);

  /** With their attempt numbers. The least recently served is first, as in a broker's session. */
  private final LinkedHashMap<Cursor, Integer> cursors = new LinkedHashMap<>();

  /**
   * One of these has a batch that made a response too large to read. Each request has half of them
   * and no others, until one is left.
   */
  private final Set<Cursor> suspectCursors = new LinkedHashSet<>();

  private boolean running;

  Fetcher(SourceReader reader, SourceClient client, Address address, boolean backfills) {
    this.reader = reader;
    this.client = client;
    this.backfills = backfills;
    scheduler = client.getScheduler();
    endpoint = new SourceClient.Endpoint(address, backfills ? "backfill" : "current");
  }

  /** The cursor stays until its attempt number changes. */
  void addCursor(Cursor cursor) {
    cursors.put(cursor, cursor.attemptNumber);
    if (!running) {
      running = true;
      scheduler.execute(this::sendRequest);
    }
  }

  boolean isRunning() {
    return running;
  }

  private void sendRequest() {
    cursors.entrySet().removeIf(entry -> !isCurrent(entry.getKey(), entry.getValue()));
    suspectCursors.retainAll(cursors.keySet());
    if (cursors.isEmpty()) {
      running = false;
      return;
    }
    long delayNs = reader.getLimits().computeDelayNs(backfills);
    if (delayNs > 0) {
      scheduler.scheduleNs(delayNs, this::sendRequest);
      return;
    }
    int maxBytes = reader.getLimits().computeResponseBytes(reader.getLeaderCount());
    int partitionBytes = backfills ? maxBytes : Math.min(maxBytes, MAX_CURRENT_PARTITION_BYTES);
    FetchSessionHandler.Builder builder = session.newBuilder(cursors.size(), false);
    Map<TopicPartition, Attempt> attempts = LinkedHashMap.newLinkedHashMap(cursors.size());
    Collection<Cursor> requested =
        suspectCursors.isEmpty()
            ? cursors.keySet()
            : suspectCursors.stream().limit(Math.ceilDiv(suspectCursors.size(), 2)).toList();
    requested.forEach(
        cursor -> {
          int epoch = requireNonNull(cursor.leader).epoch();
          attempts.put(cursor.topicPartition, new Attempt(cursor, cursor.attemptNumber));
          builder.add(
              cursor.topicPartition,
              new FetchRequest.PartitionData(
                  cursor.topicId,
                  cursor.getFetchOffset(),
                  FetchRequest.INVALID_LOG_START_OFFSET,
                  partitionBytes,
                  epoch < 0 ? Optional.empty() : Optional.of(epoch)));
        });
    FetchSessionHandler.FetchRequestData data = builder.build();
    var request = new Request(attempts, partitionBytes, scheduler.getTimeNs());
    client.sendRequest(
        endpoint,
        FetchRequest.Builder.forConsumer(
                ApiKeys.FETCH.latestVersion(), MAX_WAIT_MS, /* minBytes= */ 1, data.toSend())
            .isolationLevel(IsolationLevel.READ_UNCOMMITTED)
            .setMaxBytes(maxBytes)
            .metadata(data.metadata())
            .removed(data.toForget())
            .replaced(data.toReplace()),
        TIMEOUT_MS,
        response -> {
          try {
            handleResponse(request, response);
          } finally {
            reader.flushChunks();
          }
        },
        failure -> {
          session.handleError(new IOException(failure.reason()));
          if (failure.wasOversized()) {
            isolateOversizedBatch(request, failure.reason());
          } else {
            failRequest(request, failure.reason());
          }
        });
  }

  private record Attempt(Cursor cursor, int number) {}

  private record Request(Map<TopicPartition, Attempt> attempts, int partitionBytes, long timeNs) {}

  private void failRequest(Request request, String reason) {
    for (Attempt attempt : request.attempts().values()) {
      if (isCurrent(attempt.cursor(), attempt.number())) {
        reader.retryLater(attempt.cursor(), reason);
      }
    }
    scheduleRequest(request, false);
  }

  private void isolateOversizedBatch(Request request, String reason) {
    suspectCursors.clear();
    for (Attempt attempt : request.attempts().values()) {
      if (request.attempts().size() > 1) {
        suspectCursors.add(attempt.cursor());
      } else if (isCurrent(attempt.cursor(), attempt.number())) {
        reader.handleUncopyable(
            attempt.cursor(),
            "The source's batch at offset %d is too large. %s"
                .formatted(attempt.cursor().getFetchOffset(), reason));
      }
    }
    scheduler.scheduleMs(RECONNECT_DELAY_MS, this::sendRequest);
  }

  private void handleResponse(Request request, SourceClient.Response response) {
    var body = (FetchResponse) response.body();
    if (!session.handleResponse(body, response.version())) {
      // The next request starts a new session. A throttled response is empty, too.
      if (body.error() == Errors.NONE || body.error() == Errors.FETCH_SESSION_ID_NOT_FOUND) {
        scheduleRequest(request, false);
      } else {
        failRequest(request, SourceMetadata.describeError("Fetch", body.error()));
      }
      return;
    }
    long sizeBytes = 0;
    for (var entry :
        body.responseData(session.sessionTopicNames(), response.version()).entrySet()) {
      Attempt attempt = request.attempts().get(entry.getKey());
      if (attempt != null && isCurrent(attempt.cursor(), attempt.number())) {
        int recordBytes = FetchResponse.recordsSize(entry.getValue());
        sizeBytes += recordBytes;
        if (recordBytes > 0) {
          cursors.putLast(attempt.cursor(), attempt.number());
        }
        reader.handlePartition(
            attempt.cursor(), entry.getValue(), response.memory(), request.partitionBytes());
      }
    }
    for (Attempt attempt : request.attempts().values()) {
      suspectCursors.remove(attempt.cursor());
      if (isCurrent(attempt.cursor(), attempt.number())) {
        attempt.cursor().recordSuccess(request.timeNs());
      }
    }
    reader.getLimits().recordResponse(sizeBytes);
    scheduleRequest(request, sizeBytes >= request.partitionBytes() / 2);
  }

  /** Each request costs time for all partitions, so small responses are spaced. */
  private void scheduleRequest(Request previous, boolean wasLarge) {
    long intervalNs = wasLarge ? 0 : reader.getLimits().computeIntervalNs(reader.getLeaderCount());
    scheduler.scheduleNs(
        Math.max(0, previous.timeNs() + intervalNs - scheduler.getTimeNs()), this::sendRequest);
  }

  private static boolean isCurrent(Cursor cursor, int attemptNumber) {
    return cursor.attemptNumber == attemptNumber && !cursor.task.cancelled;
  }
}
