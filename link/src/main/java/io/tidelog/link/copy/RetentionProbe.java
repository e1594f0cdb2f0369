package io.tidelog.link.copy;

import io.tidelog.common.Address;
import io.tidelog.link.source.SourceClient;
import io.tidelog.metadata.history.RetentionPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks one leader how long it keeps tombstones, for all waiting partitions in one request. Confined
 * to the client's scheduler.
 */
final class RetentionProbe {
  private static final int TIMEOUT_MS = 10_000;

  private record Query(Cursor cursor, int attemptNumber, LongConsumer onRetentionMs) {
    boolean isCurrent() {
      return cursor.attemptNumber == attemptNumber && !cursor.task.cancelled;
    }

    String getTopicName() {
      return cursor.topicPartition.topic();
    }
  }

  private final SourceReader reader;
  private final SourceClient client;
  private final SourceClient.Endpoint endpoint;
  private final List<Query> queries = new ArrayList<>();
  private boolean running;

  RetentionProbe(SourceReader reader, SourceClient client, Address address) {
    this.reader = reader;
    this.client = client;
    endpoint = new SourceClient.Endpoint(address, "retention");
  }

  /** Returns Long.MAX_VALUE for a topic that is not compacted. */
  static long getTombstoneRetentionMs(RetentionPolicy policy) {
    return policy.compacted() ? policy.deleteRetentionMs() : Long.MAX_VALUE;
  }

  /** Runs the callback, or else has the cursor retried, unless its attempt number changes. */
  void requestRetention(Cursor cursor, LongConsumer onRetentionMs) {
    queries.add(new Query(cursor, cursor.attemptNumber, onRetentionMs));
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
    client.sendRequest(
        endpoint,
        new DescribeConfigsRequest.Builder(
            new DescribeConfigsRequestData()
                .setResources(
                    sent.stream()
                        .map(Query::getTopicName)
                        .distinct()
                        .map(RetentionProbe::createResource)
                        .toList())),
        TIMEOUT_MS,
        response -> {
          Map<String, DescribeConfigsResult> results = new HashMap<>();
          ((DescribeConfigsResponse) response.body())
              .data()
              .results()
              .forEach(result -> results.put(result.resourceName(), result));
          sent.stream()
              .filter(Query::isCurrent)
              .forEach(query -> answerQuery(query, results.get(query.getTopicName())));
          sendRequest();
        },
        failure -> {
          sent.stream()
              .filter(Query::isCurrent)
              .forEach(query -> reader.retryLater(query.cursor(), failure.reason()));
          sendRequest();
        });
  }

  private static DescribeConfigsResource createResource(String topicName) {
    return new DescribeConfigsResource()
        .setResourceType(ConfigResource.Type.TOPIC.id())
        .setResourceName(topicName)
        .setConfigurationKeys(
            List.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.DELETE_RETENTION_MS_CONFIG));
  }

  private void answerQuery(Query query, @Nullable DescribeConfigsResult result) {
    if (result == null || result.errorCode() != Errors.NONE.code()) {
      reader.handleError(
          query.cursor(),
          "DescribeConfigs",
          result == null ? Errors.UNKNOWN_SERVER_ERROR : Errors.forCode(result.errorCode()));
      return;
    }
    Map<String, String> configs = new HashMap<>();
    result.configs().stream()
        .filter(config -> config.value() != null)
        .forEach(config -> configs.put(config.name(), config.value()));
    query
        .onRetentionMs()
        .accept(
            getTombstoneRetentionMs(RetentionPolicy.parsePolicy(configs, /* internal= */ false)));
  }
}
