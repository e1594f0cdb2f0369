package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.tidelog.common.Scheduler;
import io.tidelog.link.source.SourceClient;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sessions of the running links that have partitions here. Confined to the log's thread. */
final class LinkSessions {
  private static final long RESTART_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /** A restarted client is likely to fail again, so its error stays visible meanwhile. */
  private static final long ERROR_LIFETIME_NS = TimeUnit.SECONDS.toNanos(3);

  private record Definition(Link link, LinkSession.Source source) {}

  private record Failure(String reason, long timeNs) {}

  private final Log log;
  private final Scheduler scheduler;
  private final SourceClient.Factory clients;
  private final Function<SourceClient, FetchLimits> createLimits;
  private final SourceReader.Output output;
  private final Consumer<LinkSession> onFailure;
  private final Map<String, LinkSession> sessionsByName = new TreeMap<>();
  private final Map<String, Failure> failuresByName = new HashMap<>();

  /** Those that have been replaced, until their relayed batches have ended. */
  private final Map<String, LinkSession> retiredSessionsByName = new TreeMap<>();

  private Map<String, byte[]> decodedEntries = Map.of();
  private final Map<String, Definition> definitionsByName = new HashMap<>();

  LinkSessions(
      Log log,
      SourceClient.Factory clients,
      Function<SourceClient, FetchLimits> createLimits,
      SourceReader.Output output,
      Consumer<LinkSession> onFailure) {
    this.log = log;
    this.clients = clients;
    this.createLimits = createLimits;
    this.output = output;
    this.onFailure = onFailure;
    scheduler = log.getScheduler();
  }

  /** Returns whether the link exists and is RUNNING. */
  boolean isRunning(String linkName) {
    return findDefinition(linkName) != null;
  }

  /** Returns null unless the link is RUNNING, and for a moment when its session is replaced. */
  @Nullable LinkSession findOrOpenSession(String linkName) {
    Definition definition = findDefinition(linkName);
    LinkSession session = sessionsByName.get(linkName);
    if (session != null) {
      if (definition != null && session.source.equals(definition.source())) {
        return session;
      }
      retireSession(linkName);
    }
    closeRetiredSessions();
    // A batch on the new session could overtake one on the old.
    if (definition == null
        || retiredSessionsByName.containsKey(linkName)
        || getFailureAgeNs(linkName) < RESTART_DELAY_NS) {
      return null;
    }
    return openSession(linkName, definition);
  }

  String getError(String linkName) {
    return getFailureAgeNs(linkName) < ERROR_LIFETIME_NS
        ? requireNonNull(failuresByName.get(linkName)).reason()
        : "";
  }

  /** Divides each link's rate limit by partitions, and ends the sessions that have none. */
  void updateSessions(Map<String, Integer> ownedCountsByName) {
    for (String linkName : List.copyOf(sessionsByName.keySet())) {
      Definition definition = findDefinition(linkName);
      int ownedCount = ownedCountsByName.getOrDefault(linkName, 0);
      if (definition == null || ownedCount == 0) {
        retireSession(linkName);
      } else {
        requireNonNull(sessionsByName.get(linkName))
            .setBytesPerSecond(computeShare(definition.link(), ownedCount));
      }
    }
    closeRetiredSessions();
  }

  boolean isEmpty() {
    return sessionsByName.isEmpty() && retiredSessionsByName.isEmpty();
  }

  void closeAll() {
    sessionsByName.values().forEach(LinkSession::closeClient);
    retiredSessionsByName.values().forEach(LinkSession::closeClient);
  }

  private LinkSession openSession(String linkName, Definition definition) {
    SourceClient client = clients.startClient(linkName, definition.source().credentials());
    var session =
        new LinkSession(
            definition.source(),
            client,
            createLimits.apply(client),
            log::getMaxBatchSizeBytes,
            output);
    session.setBytesPerSecond(computeShare(definition.link(), 1));
    sessionsByName.put(linkName, session);
    scheduler.onCompletion(
        client.getFailure(),
        reason -> {
          if (sessionsByName.remove(linkName, session)) {
            failuresByName.put(linkName, new Failure(reason, scheduler.getTimeNs()));
          }
          onFailure.accept(session);
        },
        _ -> {});
    return session;
  }

  private long computeShare(Link link, int ownedCount) {
    long limit = link.options().maxBytesPerSecond();
    if (limit == 0) {
      return 0;
    }
    long totalCount =
        log.getView().topicsByName().values().stream()
            .filter(
                topic -> topic.isLinkedBy(link.name()) && requireNonNull(topic.link()).isCopied())
            .mapToLong(Topic::partitionCount)
            .sum();
    return Math.max(
        1, (long) ((double) limit * ownedCount / (double) Math.max(ownedCount, totalCount)));
  }

  private void retireSession(String linkName) {
    retiredSessionsByName.put(linkName, requireNonNull(sessionsByName.remove(linkName)));
  }

  private void closeRetiredSessions() {
    for (var sessions = retiredSessionsByName.values().iterator(); sessions.hasNext(); ) {
      LinkSession session = sessions.next();
      if (session.relayCount == 0) {
        session.closeClient();
        sessions.remove();
      }
    }
  }

  private long getFailureAgeNs(String linkName) {
    Failure failure = failuresByName.get(linkName);
    return failure == null ? Long.MAX_VALUE : scheduler.getTimeNs() - failure.timeNs();
  }

  @SuppressWarnings("ReferenceEquality") // A view keeps the instance until an entry changes.
  private @Nullable Definition findDefinition(String linkName) {
    Map<String, byte[]> entries = log.getView().entries();
    if (entries != decodedEntries) {
      decodedEntries = entries;
      definitionsByName.clear();
      for (Link link : LinkEntries.listLinks(entries)) {
        if (link.phase() == Link.Phase.RUNNING) {
          var source =
              new LinkSession.Source(
                  link.options().bootstrapServers(),
                  link.sourceClusterId(),
                  LinkEntries.getCredentials(entries, link.name()));
          definitionsByName.put(link.name(), new Definition(link, source));
        }
      }
    }
    return definitionsByName.get(linkName);
  }
}
