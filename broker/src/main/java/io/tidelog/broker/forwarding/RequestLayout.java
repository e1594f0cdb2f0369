package io.tidelog.broker.forwarding;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * How the requests {@code Q} of one API divide into items {@code I} with one owner each, and its
 * responses {@code S} into the results {@code R} of those items.
 *
 * @param splitRequest returns no items for a request that any broker can answer
 * @param buildRequest returns a request like the given one, with only the given items
 * @param isRefusal whether a result means that its item should be repeated at the current owner
 */
record RequestLayout<Q extends ApiMessage, I, S extends ApiMessage, R>(
    Function<Q, List<Item<I>>> splitRequest,
    BiFunction<Q, List<Item<I>>, Q> buildRequest,
    BiFunction<Q, S, List<Item<R>>> splitResponse,
    Function<List<Item<R>>, S> buildResponse,
    Predicate<R> isRefusal) {

  /** Returns the layout of an API whose request has at most one key. */
  static <Q extends ApiMessage, S extends ApiMessage> RequestLayout<Q, Q, S, S> createUndivided(
      Function<Q, Optional<Key>> findKey, Predicate<S> isRefusal) {
    return new RequestLayout<>(
        data -> findKey.apply(data).map(key -> List.of(new Item<>(key, data))).orElse(List.of()),
        (data, _) -> data,
        (data, response) -> List.of(new Item<>(findKey.apply(data).orElseThrow(), response)),
        results -> results.getFirst().value(),
        isRefusal);
  }

  /** Returns the distinct keys of a request of this layout's API. */
  @SuppressWarnings("unchecked") // The caller has selected the layout by the request's API.
  List<Key> listKeys(ApiMessage data) {
    return splitRequest.apply((Q) data).stream().map(Item::key).distinct().toList();
  }

  /** What an item refers to. Items with equal keys are always sent together. */
  sealed interface Key {
    long findPartitionId(ClusterView view);
  }

  /** A group id or a transactional id. Comparable, so that hash collisions stay cheap. */
  record CoordinatorKey(CoordinatorTopic topic, String id)
      implements Key, Comparable<CoordinatorKey> {
    @Override
    public long findPartitionId(ClusterView view) {
      return topic.findPartitionId(view, id);
    }

    @Override
    public int compareTo(CoordinatorKey other) {
      return topic == other.topic ? id.compareTo(other.id) : topic.compareTo(other.topic);
    }
  }

  /** A partition as a request names it. Comparable, so that hash collisions stay cheap. */
  record PartitionName(String topicName, int partitionIndex)
      implements Key, Comparable<PartitionName> {
    @Override
    public long findPartitionId(ClusterView view) {
      return TopicLookup.findPartitionId(view, topicName, partitionIndex);
    }

    @Override
    public int compareTo(PartitionName other) {
      return partitionIndex == other.partitionIndex
          ? topicName.compareTo(other.topicName)
          : Integer.compare(partitionIndex, other.partitionIndex);
    }
  }

  /** An element of a request or of a response. */
  record Item<V>(Key key, V value) {
    static <V> List<V> listValues(List<Item<V>> items) {
      return items.stream().map(Item::value).toList();
    }
  }
}
