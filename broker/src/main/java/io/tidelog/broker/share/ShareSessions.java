package io.tidelog.broker.share;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.ClientState;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The share sessions of this broker, and their limits. A session ends with the connection that
 * opened it. Guarded by the share lock.
 */
final class ShareSessions {
  static final int OPENING_EPOCH = 0;
  static final int CLOSING_EPOCH = -1;

  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(ShareSessions.class));

  private final ShareContext context;
  private final ShareGroupConfig defaults;
  private final long maxEntryCount;
  private final Map<String, ActiveGroup> groupsById = new HashMap<>();
  private final Map<ClientState, Set<ShareSession>> sessionsByClient = new HashMap<>();
  private final AtomicInteger sessionCount = new AtomicInteger();
  private final AtomicLong entryCount = new AtomicLong();

  /** {@code maxEntryCount} limits the partitions of all sessions together. */
  ShareSessions(ShareContext context, ShareGroupConfig defaults, long maxEntryCount) {
    this.context = context;
    this.defaults = defaults;
    this.maxEntryCount = maxEntryCount;
  }

  /** Thread-safe. */
  int getSessionCount() {
    return sessionCount.get();
  }

  /** Thread-safe. */
  long getEntryCount() {
    return entryCount.get();
  }

  /** Returns the groups that have sessions or partitions, and forgets the others. */
  Collection<ActiveGroup> listGroups() {
    groupsById
        .values()
        .removeIf(group -> group.sessionsByMemberId.isEmpty() && group.partitionsByKey.isEmpty());
    return groupsById.values();
  }

  /** Replaces the member's previous session, whose locks stay valid. Throws at the limit. */
  ShareSession openSession(String groupId, String memberId, ClientState client) {
    ShareSession previous = findSession(groupId, memberId);
    if (previous != null) {
      removeSession(previous);
    }
    if (sessionCount.get() >= defaults.shareGroupMaxShareSessions()) {
      throw createLimitError(
          "group.share.max.share.sessions=" + defaults.shareGroupMaxShareSessions());
    }
    ActiveGroup group =
        groupsById.computeIfAbsent(groupId, _ -> new ActiveGroup(context, groupId, defaults));
    var session = new ShareSession(group, memberId, client);
    group.sessionsByMemberId.put(memberId, session);
    sessionCount.incrementAndGet();
    if (sessionsByClient.putIfAbsent(client, new HashSet<>()) == null) {
      client.markAsShareConsumer();
      client.addCloseListener(() -> context.scheduler().execute(() -> closeSessions(client)));
    }
    requireNonNull(sessionsByClient.get(client)).add(session);
    return session;
  }

  /** Returns the session that expects {@code epoch}, and advances it. Throws if there is none. */
  ShareSession continueSession(String groupId, String memberId, int epoch) {
    ShareSession session = findSession(groupId, memberId);
    if (epoch != OPENING_EPOCH && session == null) {
      throw Errors.SHARE_SESSION_NOT_FOUND.exception();
    }
    if (session == null || (epoch != CLOSING_EPOCH && epoch != session.nextEpoch)) {
      throw Errors.INVALID_SHARE_SESSION_EPOCH.exception();
    }
    session.nextEpoch = ShareRequestMetadata.nextEpoch(session.nextEpoch);
    session.endRequest();
    return session;
  }

  /** At the limit, removes the session and throws. */
  void updateEntries(
      ShareSession session, Collection<PartitionKey> added, Collection<PartitionKey> removed) {
    int previousCount = session.entriesByKey.size();
    added.forEach(key -> session.entriesByKey.computeIfAbsent(key, ShareSession.Entry::new));
    removed.forEach(session::removeEntry);
    if (entryCount.addAndGet((long) session.entriesByKey.size() - previousCount) > maxEntryCount) {
      removeSession(session);
      throw createLimitError(
          "the " + maxEntryCount + " partitions of share sessions for which its heap has room");
    }
  }

  /** Ends the session, and releases the records of its member. */
  void closeSession(ShareSession session) {
    removeSession(session);
    List.copyOf(session.group.partitionsByKey.values())
        .forEach(partition -> partition.releaseRecords(session.memberId));
  }

  private @Nullable ShareSession findSession(String groupId, String memberId) {
    ActiveGroup group = groupsById.get(groupId);
    return group == null ? null : group.sessionsByMemberId.get(memberId);
  }

  private void closeSessions(ClientState client) {
    List.copyOf(requireNonNull(sessionsByClient.get(client))).forEach(this::closeSession);
    sessionsByClient.remove(client);
  }

  private void removeSession(ShareSession session) {
    session.endRequest();
    session.entriesByKey.values().forEach(session::detachEntry);
    entryCount.addAndGet(-session.entriesByKey.size());
    session.entriesByKey.clear();
    session.group.sessionsByMemberId.remove(session.memberId);
    requireNonNull(sessionsByClient.get(session.client)).remove(session);
    sessionCount.decrementAndGet();
  }

  private static ApiException createLimitError(String limit) {
    String message = "A share consumer was refused, because this broker has reached " + limit;
    LOG.logEvent(limit, () -> message);
    return Errors.SHARE_SESSION_LIMIT_REACHED.exception(message);
  }
}
