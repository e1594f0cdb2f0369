package io.tidelog.broker.network;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Refuses a request that repeats a key many times, in the APIs whose request has a plain list and
 * whose response has a keyed collection. See {@link BoundedReadable} for the cost of equal keys.
 */
final class RepetitionLimit {
  private static final int MAX_REPETITION_COUNT = 16;

  private RepetitionLimit() {}

  static void verifyRequest(ApiMessage request) {
    switch (request) {
      case DeleteRecordsRequestData data -> {
        verifyKeys(data.topics(), topic -> topic.name());
        data.topics()
            .forEach(
                topic -> verifyKeys(topic.partitions(), partition -> partition.partitionIndex()));
      }
      case DeleteTopicsRequestData data -> {
        verifyKeys(data.topicNames(), name -> name);
        verifyKeys(data.topics(), topic -> requireNonNullElse(topic.name(), topic.topicId()));
      }
      case OffsetDeleteRequestData data ->
          data.topics()
              .forEach(
                  topic -> verifyKeys(topic.partitions(), partition -> partition.partitionIndex()));
      case DeleteGroupsRequestData data -> verifyKeys(data.groupsNames(), name -> name);
      case DescribeTopicPartitionsRequestData data ->
          verifyKeys(data.topics(), topic -> topic.name());
      default -> {}
    }
  }

  private static <T> void verifyKeys(List<T> elements, Function<T, Object> getKey) {
    Map<Object, Integer> countsByKey = new HashMap<>();
    for (T element : elements) {
      if (countsByKey.merge(getKey.apply(element), 1, Integer::sum) > MAX_REPETITION_COUNT) {
        throw new MalformedRequestException(
            "The request lists "
                + getKey.apply(element)
                + " more than "
                + MAX_REPETITION_COUNT
                + " times");
      }
    }
  }
}
