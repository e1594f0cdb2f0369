package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Address;
import io.tidelog.link.source.SourceClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks one leader for offsets, for all waiting partitions in one request. Confined to the client's
 * scheduler.
 */
final class OffsetProbe {
  /** What is asked. */
  enum Kind {
    /** Where the cursor's source epoch ends. The answer is -1 if the leader does not know. */
    EPOCH_END,
    LOG_START
  }

  private static final int TIMEOUT_MS = 10_000;

  private record Query(Cursor cursor, int attemptNumber, Consumer<Answer> onOffset) {
    boolean isCurrent() {
      return cursor.attemptNumber == attemptNumber && !cursor.task.cancelled;
    }
  }

  /** {@code epoch} is the one that ends at {@code offset}: the requested one, or an earlier one. */
  record Answer(Errors error, long offset, int epoch) {}

  private final SourceReader reader;
  private final SourceClient client;
  private final SourceClient.Endpoint endpoint;
  private final Kind kind;
  private final List<Query> queries = new ArrayList<>();
  private boolean running;

  OffsetProbe(SourceReader reader, SourceClient client, Address address, Kind kind) {
    this.reader = reader;
    this.client = client;
    this.kind = kind;
    endpoint = new SourceClient.Endpoint(address, kind.name());
  }

  /** Runs {@code onOffset}, or else has the cursor retried, unless its attempt number changes. */
  void requestOffset(Cursor cursor, Consumer<Answer> onOffset) {
    queries.add(new Query(cursor, cursor.attemptNumber, onOffset));
    if (!running) {
      running = true;
      client.getScheduler().execute(this::sendRequest);
    }
  }

  boolean isRunning() {
    return running;
  }

  private void sendRequest() {
    List<Query> sent = queries.stream().filter(Query::isCurrent).toList();
    queries.clear();
    running = !sent.isEmpty();
    if (!running) {
      return;
    }
    Map<String, List<Cursor>> cursorsByTopic =
        sent.stream()
            .map(Query::cursor)
            .collect(
                Collectors.groupingBy(
                    cursor -> cursor.topicPartition.topic(), TreeMap::new, Collectors.toList()));
    client.sendRequest(
        endpoint,
        kind == Kind.EPOCH_END
            ? createEpochRequest(cursorsByTopic)
            : createStartRequest(cursorsByTopic),
        TIMEOUT_MS,
        response -> {
          Map<TopicPartition, Answer> answers = readAnswers(response.body());
          sent.stream()
              .filter(Query::isCurrent)
              .forEach(query -> answerQuery(query, answers.get(query.cursor().topicPartition)));
          sendRequest();
        },
        failure -> {
          sent.stream()
              .filter(Query::isCurrent)
              .forEach(query -> reader.retryLater(query.cursor(), failure.reason()));
          sendRequest();
        });
  }

  private void answerQuery(Query query, @Nullable Answer answer) {
    if (answer != null && answer.error() == Errors.NONE) {
      query.onOffset().accept(answer);
    } else {
      reader.handleError(
          query.cursor(),
          kind == Kind.EPOCH_END ? "OffsetForLeaderEpoch" : "ListOffsets",
          answer == null ? Errors.UNKNOWN_SERVER_ERROR : answer.error());
    }
  }

  private static AbstractRequest.Builder<?> createEpochRequest(Map<String, List<Cursor>> cursors) {
    var topics = new OffsetForLeaderTopicCollection();
    cursors.forEach(
        (name, topicCursors) -> {
          var topic = new OffsetForLeaderTopic().setTopic(name);
          for (Cursor cursor : topicCursors) {
            topic
                .partitions()
                .add(
                    new OffsetForLeaderPartition()
                        .setPartition(cursor.task.partitionIndex)
                        .setCurrentLeaderEpoch(requireNonNull(cursor.leader).epoch())
                        .setLeaderEpoch(cursor.sourceEpoch));
          }
          topics.add(topic);
        });
    return OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
  }

  static AbstractRequest.Builder<?> createStartRequest(Map<String, List<Cursor>> cursors) {
    List<ListOffsetsTopic> topics = new ArrayList<>();
    cursors.forEach(
        (name, topicCursors) -> {
          var topic = new ListOffsetsTopic().setName(name);
          for (Cursor cursor : topicCursors) {
            topic
                .partitions()
                .add(
                    new ListOffsetsPartition()
                        .setPartitionIndex(cursor.task.partitionIndex)
                        .setCurrentLeaderEpoch(requireNonNull(cursor.leader).epoch())
                        .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP));
          }
          topics.add(topic);
        });
    return ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
        .setTargetTimes(topics)
        .setTimeoutMs(TIMEOUT_MS);
  }

  private static Map<TopicPartition, Answer> readAnswers(AbstractResponse response) {
    Map<TopicPartition, Answer> answers = new HashMap<>();
    if (response instanceof ListOffsetsResponse starts) {
      for (var topic : starts.topics()) {
        for (var partition : topic.partitions()) {
          answers.put(
              new TopicPartition(topic.name(), partition.partitionIndex()),
              new Answer(Errors.forCode(partition.errorCode()), partition.offset(), -1));
        }
      }
    } else {
      for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
        for (var partition : topic.partitions()) {
          answers.put(
              new TopicPartition(topic.topic(), partition.partition()),
              new Answer(
                  Errors.forCode(partition.errorCode()),
                  partition.endOffset(),
                  partition.leaderEpoch()));
        }
      }
    }
    return answers;
  }
}
