package io.tidelog.link.control;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import io.tidelog.metadata.model.LinkEntries;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.utils.Time;

/** One broker's connection to each link's source. Thread-safe. */
public final class SourceConnections implements AutoCloseable {
  /** The clients of one link. */
  public record Connection(SourceCluster source, PositionCopier positions) {
    /**
     * Returns true unless the source is known to have no such topic for the link to copy. Blocks.
     */
    public boolean mayCopyTopic(Link link, String topicName) {
      try {
        UUID topicId =
            source.findTopicIds(List.of(topicName), Duration.ofSeconds(2)).get(topicName);
        return topicId != null && !link.promotedTopicIds().contains(topicId);
      } catch (LinkException _) {
        return true;
      }
    }
  }

  private record Key(UUID linkId, String bootstrapServers, LinkCredentials credentials) {}

  private final BiFunction<String, LinkCredentials, SourceCluster> openSource;
  private final Supplier<ClusterView> getView;
  private final PositionCopier.PositionStore store;
  private final Time time;

  @GuardedBy("this")
  private final Map<Key, Connection> connections = new HashMap<>();

  /** {@code openSource} takes the bootstrap servers, and performs no I/O. */
  public SourceConnections(
      BiFunction<String, LinkCredentials, SourceCluster> openSource,
      Supplier<ClusterView> getView,
      PositionCopier.PositionStore store,
      Time time) {
    this.openSource = openSource;
    this.getView = getView;
    this.store = store;
    this.time = time;
  }

  public synchronized Connection getConnection(Link link) {
    return connections.computeIfAbsent(
        createKey(link),
        key -> {
          SourceCluster source = openSource(key.bootstrapServers(), key.credentials());
          return new Connection(
              source, new PositionCopier(link.name(), source, getView, store, time));
        });
  }

  /** Returns a client that the caller closes. */
  SourceCluster openSource(String bootstrapServers, LinkCredentials credentials) {
    return openSource.apply(bootstrapServers, credentials);
  }

  /** Closes the connections that none of {@code links} uses with its current settings. */
  public void retainLinks(List<Link> links) {
    Set<Key> keys = links.stream().map(this::createKey).collect(Collectors.toSet());
    removeOtherConnections(keys).forEach(connection -> connection.source().close());
  }

  @Override
  public void close() {
    retainLinks(List.of());
  }

  private synchronized List<Connection> removeOtherConnections(Set<Key> retainedKeys) {
    Map<Key, Connection> removed = new HashMap<>(connections);
    removed.keySet().removeAll(retainedKeys);
    connections.keySet().retainAll(retainedKeys);
    return List.copyOf(removed.values());
  }

  private Key createKey(Link link) {
    return new Key(
        link.linkId(),
        link.options().bootstrapServers(),
        LinkEntries.getCredentials(getView.get().entries(), link.name()));
  }
}
