package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.netty.util.ReferenceCounted;
import io.tidelog.common.Address;
import io.tidelog.link.source.SourceClient;
import io.tidelog.metadata.model.LostRange;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link LostRange} at which a Tidelog source answers OFFSET_OUT_OF_RANGE. Such a source
 * serves the range on a connection whose consumer has reset to the log's start after that error, so
 * this class sends the requests of such a reset. Apache Kafka repeats the error. Confined to the
 * client's scheduler.
 */
final class LostRangeProbe {
  private static final int TIMEOUT_MS = 30_000;

  /** Covers a read from the source's object store. */
  private static final int MAX_WAIT_MS = 5000;

  private static final int MAX_BYTES = 1 << 20;

  /** Gets the last response. {@code memory} holds its records until the call returns. */
  @FunctionalInterface
  interface Receiver {
    /** {@code range} is null unless {@code data} starts with one. It then has no later range. */
    void acceptRange(@Nullable LostRange range, PartitionData data, ReferenceCounted memory);
  }

  private record Query(Cursor cursor, int attemptNumber, long logStartOffset, Receiver receiver) {
    boolean isCurrent() {
      return cursor.attemptNumber == attemptNumber && !cursor.task.cancelled;
    }
  }

  /**
   * The possible ends of a range. {@code bounds} follows from the batches, and also has the valid
   * offsets behind the range if compaction has removed its last batch and their records.
   */
  private record Search(LostRange bounds, long minEndOffset, long maxEndOffset) {}

  private final SourceReader reader;
  private final SourceClient client;
  private final SourceClient.Endpoint endpoint;

  /** Sends no reset, so its Fetch fails exactly at the offsets of a range. */
  private final SourceClient.Endpoint searchEndpoint;

  /** The first one is in progress. */
  private final ArrayDeque<Query> queries = new ArrayDeque<>();

  LostRangeProbe(SourceReader reader, SourceClient client, Address address) {
    this.reader = reader;
    this.client = client;
    endpoint = new SourceClient.Endpoint(address, "lost-range");
    searchEndpoint = new SourceClient.Endpoint(address, "lost-range-end");
  }

  /** Calls {@code receiver}, or else has the cursor retried, unless its attempt number changes. */
  void requestRange(Cursor cursor, long logStartOffset, Receiver receiver) {
    queries.add(new Query(cursor, cursor.attemptNumber, logStartOffset, receiver));
    if (queries.size() == 1) {
      provokeError(queries.getFirst());
    }
  }

  boolean isRunning() {
    return !queries.isEmpty();
  }

  private void provokeError(Query query) {
    sendFetch(
        endpoint,
        query,
        query.cursor().getFetchOffset(),
        MAX_WAIT_MS,
        (_, _) -> listLogStart(query));
  }

  private void listLogStart(Query query) {
    Cursor cursor = query.cursor();
    sendRequest(
        endpoint,
        query,
        OffsetProbe.createStartRequest(Map.of(cursor.topicPartition.topic(), List.of(cursor))),
        _ ->
            sendFetch(
                endpoint, query, query.logStartOffset(), 0, (_, _) -> readRange(query, null)));
  }

  /** Runs again after the search, because a response's memory does not outlast its callback. */
  private void readRange(Query query, @Nullable Search finishedSearch) {
    Cursor cursor = query.cursor();
    sendFetch(
        endpoint,
        query,
        cursor.getFetchOffset(),
        MAX_WAIT_MS,
        (data, memory) -> {
          LostRange bounds = truncateAfterRange(cursor, data);
          if (bounds == null) {
            deliverResult(query, null, data, memory);
          } else if (finishedSearch != null && finishedSearch.bounds().equals(bounds)) {
            deliverResult(
                query,
                new LostRange(
                    LostRange.SOURCE_EPOCH, bounds.startOffset(), finishedSearch.maxEndOffset()),
                data,
                memory);
          } else {
            searchEnd(
                query,
                new Search(bounds, bounds.startOffset() + 1, bounds.endOffset()),
                bounds.endOffset() - 1);
          }
        });
  }

  /** Narrows {@code search} by a Fetch at {@code offset}, and then by bisection. */
  private void searchEnd(Query query, Search search, long offset) {
    if (search.minEndOffset() == search.maxEndOffset()) {
      readRange(query, search);
      return;
    }
    sendFetch(
        searchEndpoint,
        query,
        offset,
        MAX_WAIT_MS,
        (data, memory) -> {
          if (data.errorCode() == Errors.NONE.code() && FetchResponse.recordsSize(data) == 0) {
            // A valid offset has a batch behind it. The source delays the error until it has read
            // its fence.
            data.setErrorCode(Errors.REQUEST_TIMED_OUT.code());
          }
          Errors error = Errors.forCode(data.errorCode());
          if (error != Errors.NONE && error != Errors.OFFSET_OUT_OF_RANGE) {
            deliverResult(query, null, data, memory);
            return;
          }
          Search next =
              error == Errors.NONE
                  ? new Search(search.bounds(), search.minEndOffset(), offset)
                  : new Search(search.bounds(), offset + 1, search.maxEndOffset());
          searchEnd(query, next, (next.minEndOffset() + next.maxEndOffset()) >>> 1);
        });
  }

  private void deliverResult(
      Query query, @Nullable LostRange range, PartitionData data, ReferenceCounted memory) {
    query.receiver().acceptRange(range, data, memory);
    finishQuery();
  }

  /**
   * A range has markers and then a batch without records, unless compaction has removed them. They
   * get the leader's epoch, because the epoch of the preceding records may end at the range's
   * start.
   */
  private static @Nullable LostRange truncateAfterRange(Cursor cursor, PartitionData data) {
    if (!(data.records() instanceof MemoryRecords records)) {
      return null;
    }
    long endOffset = -1;
    int sizeBytes = 0;
    for (MutableRecordBatch batch : records.batches()) {
      if (batch.baseOffset() < cursor.getFetchOffset()) {
        // The copy has records that the source has lost, and may lack their abort markers.
        return null;
      }
      sizeBytes += batch.sizeInBytes();
      if (!batch.isControlBatch() && !Integer.valueOf(0).equals(batch.countOrNull())) {
        endOffset = batch.baseOffset();
        break;
      }
      endOffset = batch.nextOffset();
      batch.setPartitionLeaderEpoch(requireNonNull(cursor.leader).epoch());
      if (!batch.isControlBatch()) {
        break;
      }
    }
    ByteBuffer buffer = records.buffer();
    data.setRecords(MemoryRecords.readableRecords(buffer.slice(buffer.position(), sizeBytes)));
    return endOffset > cursor.getFetchOffset() && endOffset <= data.highWatermark()
        ? new LostRange(LostRange.SOURCE_EPOCH, cursor.getFetchOffset(), endOffset)
        : null;
  }

  private void sendFetch(
      SourceClient.Endpoint target,
      Query query,
      long offset,
      int waitMs,
      BiConsumer<PartitionData, ReferenceCounted> onData) {
    Cursor cursor = query.cursor();
    int epoch = requireNonNull(cursor.leader).epoch();
    var partition =
        new FetchRequest.PartitionData(
            cursor.topicId,
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            MAX_BYTES,
            epoch < 0 ? Optional.empty() : Optional.of(epoch));
    sendRequest(
        target,
        query,
        FetchRequest.Builder.forConsumer(
                ApiKeys.FETCH.latestVersion(),
                waitMs,
                /* minBytes= */ 1,
                Map.of(cursor.topicPartition, partition))
            .isolationLevel(IsolationLevel.READ_UNCOMMITTED),
        response ->
            onData.accept(
                ((FetchResponse) response.body())
                    .data().responses().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .findFirst()
                        // A throttled response is empty.
                        .orElse(
                            FetchResponse.partitionResponse(
                                cursor.task.partitionIndex, Errors.REQUEST_TIMED_OUT)),
                response.memory()));
  }

  private void sendRequest(
      SourceClient.Endpoint target,
      Query query,
      AbstractRequest.Builder<?> request,
      Consumer<SourceClient.Response> onResponse) {
    client.sendRequest(
        target,
        request,
        TIMEOUT_MS,
        response -> {
          if (query.isCurrent()) {
            onResponse.accept(response);
          } else {
            finishQuery();
          }
        },
        failure -> {
          if (query.isCurrent()) {
            reader.retryLater(query.cursor(), failure.reason());
          }
          finishQuery();
        });
  }

  private void finishQuery() {
    do {
      queries.removeFirst();
    } while (!queries.isEmpty() && !queries.getFirst().isCurrent());
    if (!queries.isEmpty()) {
      provokeError(queries.getFirst());
    }
  }
}
