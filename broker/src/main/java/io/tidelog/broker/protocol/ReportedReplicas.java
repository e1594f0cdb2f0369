package io.tidelog.broker.protocol;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The replicas that clients are told, so that a topic reads back with the replication factor that
 * it was given. No broker holds a copy: they are the leader and the brokers that follow it by id,
 * those of its zone first. If too few brokers run, the rest are reported as offline. Not
 * thread-safe.
 */
public final class ReportedReplicas {
  /** The three lists of Kafka's responses. */
  public record Replicas(List<Integer> all, List<Integer> inSync, List<Integer> offline) {}

  private record Key(int leaderId, int replicationFactor) {}

  private final ClusterView view;
  private final Map<Key, Replicas> replicasByKey = new HashMap<>();

  public ReportedReplicas(ClusterView view) {
    this.view = view;
  }

  /** {@code leaderId} may be {@link Broker#NO_BROKER}. */
  public Replicas getReplicas(int leaderId, Topic topic, int partitionIndex) {
    return getReplicas(leaderId, topic.replicationFactors().getFactor(partitionIndex));
  }

  public Replicas getReplicas(int leaderId, int replicationFactor) {
    return replicasByKey.computeIfAbsent(
        new Key(leaderId, replicationFactor), this::computeReplicas);
  }

  private Replicas computeReplicas(Key key) {
    Broker leader = view.brokers().get(key.leaderId);
    List<Broker> candidates =
        view.brokers().values().stream()
            .sorted(
                Comparator.comparing((Broker broker) -> broker.brokerId() != key.leaderId)
                    .thenComparing(broker -> !broker.isRunning())
                    .thenComparing(broker -> leader != null && !broker.zone().equals(leader.zone()))
                    .thenComparing(broker -> broker.brokerId() < key.leaderId)
                    .thenComparingInt(Broker::brokerId))
            .toList();
    Stream<Integer> registeredIds = candidates.stream().map(Broker::brokerId);
    Stream<Integer> unusedIds =
        IntStream.range(0, key.replicationFactor)
            .boxed()
            .filter(id -> !view.brokers().containsKey(id));
    List<Integer> all =
        Stream.concat(registeredIds, unusedIds).limit(key.replicationFactor).toList();
    List<Integer> running =
        all.stream()
            .filter(id -> view.brokers().containsKey(id) && view.brokers().get(id).isRunning())
            .toList();
    return new Replicas(
        all,
        leader == null ? List.of() : running,
        all.stream().filter(id -> !running.contains(id)).toList());
  }
}
