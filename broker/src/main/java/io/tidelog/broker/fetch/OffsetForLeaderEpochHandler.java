package io.tidelog.broker.fetch;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;

/**
 * OffsetForLeaderEpoch. Only an abandoned WAL truncates records that a consumer has seen, so every
 * other past epoch is answered with the current end offset, and no history of epochs is needed.
 */
public final class OffsetForLeaderEpochHandler implements ApiHandler {

  private final PartitionDirectory directory;

  public OffsetForLeaderEpochHandler(PartitionDirectory directory) {
    this.directory = directory;
  }

  @Override
  public CompletableFuture<OffsetForLeaderEpochResponseData> handleRequest(KafkaRequest request) {
    // Such a client would repeat the request indefinitely after FENCED_LEADER_EPOCH. Its next Fetch
    // gets that error, after which it adopts the epoch and validates again.
    boolean allowsOlderEpoch = request.hasTrait(ClientTrait.VALIDATES_WITH_STALE_LEADER_EPOCH);
    var response = new OffsetForLeaderEpochResponseData();
    List<OffsetLookups.Query> queries = new ArrayList<>();
    List<EpochEndOffset> results = new ArrayList<>();
    for (var topic : request.getBody(OffsetsForLeaderEpochRequest.class).data().topics()) {
      var topicResult = new OffsetForLeaderTopicResult().setTopic(topic.topic());
      response.topics().add(topicResult);
      for (var partition : topic.partitions()) {
        var result = new EpochEndOffset().setPartition(partition.partition());
        topicResult.partitions().add(result);
        results.add(result);
        queries.add(
            new OffsetLookups.Query(
                topic.topic(),
                partition.partition(),
                partition.currentLeaderEpoch(),
                allowsOlderEpoch,
                /* findsFirstMatch= */ false,
                leader ->
                    CompletableFuture.completedFuture(
                        findEpochEnd(leader, partition.leaderEpoch()))));
      }
    }
    return new OffsetLookups(directory, request.executor())
        .answerQueries(queries)
        .thenApply(
            answers -> {
              for (int index = 0; index < answers.size(); index++) {
                OffsetLookups.Answer answer = answers.get(index);
                results
                    .get(index)
                    .setErrorCode(answer.error().code())
                    .setLeaderEpoch(answer.value().leaderEpoch())
                    .setEndOffset(answer.value().offset());
              }
              return response;
            });
  }

  private TimestampedOffset findEpochEnd(ReadablePartition leader, int leaderEpoch) {
    Topic topic = directory.getLog().getView().findTopic(leader.getPartitionId());
    if (topic == null || leaderEpoch < 0 || leaderEpoch > leader.getLeaderEpoch()) {
      return OffsetLookups.NOT_FOUND;
    }
    if (topic.link() != null && leaderEpoch < topic.firstLeaderEpoch()) {
      // The source's epochs end with the promotion. Until then, a consumer may be ahead of the
      // copy.
      TopicLink.Promotion promotion = topic.link().promotion();
      int partitionIndex = PartitionIds.getPartitionIndex(leader.getPartitionId());
      if (promotion == null || !leader.isUnspecifiedEpoch(leaderEpoch)) {
        return new TimestampedOffset(
            promotion == null ? Long.MAX_VALUE : promotion.getEndOffset(partitionIndex),
            -1,
            leaderEpoch);
      }
    }
    // As on Kafka, an epoch before the first ends at the log's start, where the consumer continues.
    return leaderEpoch < topic.firstLeaderEpoch() && !leader.isUnspecifiedEpoch(leaderEpoch)
        ? new TimestampedOffset(leader.getLogStartOffset(), -1, leaderEpoch)
        : new TimestampedOffset(
            leader.getLostRanges().stream()
                .filter(range -> range.leaderEpoch() == leaderEpoch)
                .mapToLong(LostRange::getEpochEndOffset)
                .findFirst()
                .orElse(leader.getHighWatermark()),
            -1,
            leaderEpoch);
  }
}
