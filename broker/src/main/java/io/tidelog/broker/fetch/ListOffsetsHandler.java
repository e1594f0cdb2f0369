package io.tidelog.broker.fetch;

import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.common.Completions;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** ListOffsets, from the confirmed records only. */
public final class ListOffsetsHandler implements ApiHandler {
  private static final short FIRST_LEADER_EPOCH_VERSION = 4;

  /** The first version that allows each special timestamp. */
  private static final Map<Long, Integer> FIRST_VERSIONS =
      Map.of(
          ListOffsetsRequest.LATEST_TIMESTAMP,
          1,
          ListOffsetsRequest.EARLIEST_TIMESTAMP,
          1,
          ListOffsetsRequest.MAX_TIMESTAMP,
          7,
          ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP,
          8,
          ListOffsetsRequest.LATEST_TIERED_TIMESTAMP,
          9,
          ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP,
          11);

  private final PartitionDirectory directory;

  public ListOffsetsHandler(PartitionDirectory directory) {
    this.directory = directory;
  }

  @Override
  public CompletableFuture<ListOffsetsResponseData> handleRequest(KafkaRequest request) {
    ListOffsetsRequest body = request.getBody(ListOffsetsRequest.class);
    boolean readCommitted = body.data().isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    var response = new ListOffsetsResponseData();
    List<OffsetLookups.Query> queries = new ArrayList<>();
    List<ListOffsetsPartitionResponse> results = new ArrayList<>();
    for (var topic : body.topics()) {
      var topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResponse);
      for (var partition : topic.partitions()) {
        var result =
            new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResponse.partitions().add(result);
        long timestamp = partition.timestamp();
        if (body.duplicatePartitions()
            .contains(new TopicPartition(topic.name(), partition.partitionIndex()))) {
          result.setErrorCode(Errors.INVALID_REQUEST.code());
        } else if (timestamp < 0
            && request.getVersion() < FIRST_VERSIONS.getOrDefault(timestamp, Integer.MAX_VALUE)) {
          result.setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        } else {
          queries.add(
              new OffsetLookups.Query(
                  topic.name(),
                  partition.partitionIndex(),
                  partition.currentLeaderEpoch(),
                  /* allowsOlderEpoch= */ false,
                  /* findsFirstMatch= */ timestamp >= 0,
                  leader -> findOffset(leader, timestamp, readCommitted, request.client())));
          results.add(result);
        }
      }
    }
    return new OffsetLookups(directory, request.executor())
        .answerQueries(queries)
        .thenApply(
            answers -> {
              for (int index = 0; index < answers.size(); index++) {

                TimestampedOffset value = answers.get(index).value();
                results
                    .get(index)
                    .setErrorCode(answers.get(index).error().code())
                    .setOffset(value.offset())
                    .setTimestamp(value.timestamp())
                    .setLeaderEpoch(
                        request.getVersion() >= FIRST_LEADER_EPOCH_VERSION
                            ? value.leaderEpoch()
                            : -1);
              }
              return response;
            });
  }

  private CompletableFuture<TimestampedOffset> findOffset(
      ReadablePartition leader, long timestamp, boolean readCommitted, ClientState client) {
    long endOffset = getEndOffset(leader, readCommitted);
    if (timestamp != ListOffsetsRequest.LATEST_TIMESTAMP) {
      client.getLostRanges().recordLookup(leader.getPartitionId());
    }
    if (timestamp >= 0 || timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
      var search = searchTimestamp(leader, timestamp, readCommitted);
      var result =
          search.thenApply(
              match -> {
                client
                    .getLostRanges()
                    .recordTimestampMatch(leader.getPartitionId(), match.offset());
                return match;
              });
      var _ = Completions.cancelWith(result, search);
      return result;
    }
    TimestampedOffset value = OffsetLookups.NOT_FOUND;
    if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
      value =
          new TimestampedOffset(
              endOffset,
              -1,
              endOffset == leader.getHighWatermark()
                  ? leader.getLeaderEpoch()
                  : getEarliestLeaderEpoch(leader, endOffset));
    } else if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP
        || timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
      long offset = LostRange.skipLostOffsets(leader.getLostRanges(), leader.getLogStartOffset());
      value = new TimestampedOffset(offset, -1, getEarliestLeaderEpoch(leader, offset));
    }
    return CompletableFuture.completedFuture(value);
  }

  static CompletableFuture<TimestampedOffset> searchTimestamp(
      ReadablePartition leader, long timestamp, boolean readCommitted) {
    var search = timestamp >= 0 ? leader.findOffset(timestamp) : leader.findMaxTimestamp();
    // The search can find a record that was confirmed after its start.
    var result =
        search.thenApply(
            found ->
                found
                    .filter(value -> value.offset() < getEndOffset(leader, readCommitted))
                    .orElse(OffsetLookups.NOT_FOUND));
    var _ = Completions.cancelWith(result, search);
    return result;
  }

  private static long getEndOffset(ReadablePartition leader, boolean readCommitted) {
    return readCommitted ? leader.getLastStableOffset() : leader.getHighWatermark();
  }

  /**
   * Clients order positions by epoch first, so the result does not exceed the epoch of the record
   * at {@code offset}. With the epoch of an earlier lost range or of a deleted topic, they would
   * detect a truncation.
   */
  private int getEarliestLeaderEpoch(ReadablePartition leader, long offset) {
    Topic topic = directory.getLog().getView().findTopic(leader.getPartitionId());
    return leader.getLostRanges().stream()
        .filter(range -> range.isLocal() && range.endOffset() <= offset)
        .mapToInt(range -> range.leaderEpoch() + 1)
        .max()
        .orElse(topic == null ? leader.getLeaderEpoch() : topic.firstLeaderEpoch());
  }
}
