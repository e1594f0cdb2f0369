package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.RequestOrigin;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.broker.protocol.WireReader;
import org.agrona.collections.Int2IntHashMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Session;
import org.apache.kafka.server.quota.QuotaType;
import org.jspecify.annotations.Nullable;

/**
 * The ACLs and the quota of one connection's Produce or Fetch requests. Decisions are cached per
 * topic until the ACLs change. Without ACLs and quotas, a request costs a few field reads. Confined
 * to the connection's event loop.
 */
public final class DataRequestAuthorizer {
  private static final int MAX_CACHED_TOPIC_COUNT = 1 << 13;
  private static final int CORRELATION_ID_POSITION = 2 * Short.BYTES;

  // request_percentage is charged an estimate, because a request's work is batched with others'.
  private static final long REQUEST_TIME_NS = 30_000;
  private static final long BYTE_TIME_NS = 1;

  private static final int UNDECIDED = -1;
  private static final int DENIED = 0;
  private static final int ALLOWED = 1;

  private final AccessControl access;
  private final boolean aclsEnabled;
  private final Quotas quotas;
  private final Connection connection;
  private final ApiKeys apiKey;
  private final QuotaType quotaType;
  private final Int2IntHashMap decisionsByTopicNumber = new Int2IntHashMap(UNDECIDED);
  private @Nullable RequestContext context;
  private @Nullable Session session;
  private @Nullable String allowedTransactionalId;
  private @Nullable WireTopic lastUnknownTopic;
  private boolean lastUnknownTopicAllowed;
  private @Nullable Object aclGeneration;
  private boolean throttledByHome;

  DataRequestAuthorizer(
      AccessControl access, Quotas quotas, Connection connection, ApiKeys apiKey) {
    this.access = access;
    this.quotas = quotas;
    this.connection = connection;
    this.apiKey = apiKey;
    aclsEnabled = access.isEnabled();
    quotaType = apiKey == ApiKeys.PRODUCE ? QuotaType.PRODUCE : QuotaType.FETCH;
  }

  /** Precedes the other calls for a request. Does not advance {@code reader}. */
  public void beginRequest(short version, WireReader reader) {
    if (context == null) {
      // The first client id stands for the connection, so that changing it evades no quota.
      context =
          connection
              .getClient()
              .createContext(new RequestHeader(apiKey, version, reader.peekClientId(), 0));
      session = new Session(context.principal, context.clientAddress);
    }
    throttledByHome =
        connection.getClient().isForwarded()
            && reader.getBuffer().getInt(reader.getStartIndex() + CORRELATION_ID_POSITION)
                == RequestOrigin.THROTTLED_CORRELATION_ID;
    if (aclsEnabled) {
      Object generation = access.getGeneration();
      if (!generation.equals(aclGeneration)
          || decisionsByTopicNumber.size() > MAX_CACHED_TOPIC_COUNT) {
        aclGeneration = generation;
        decisionsByTopicNumber.clear();
        allowedTransactionalId = null;
        lastUnknownTopic = null;
      }
    }
  }

  public boolean hasAcls() {
    return aclsEnabled;
  }

  /** An unknown topic id passes, so that it gets UNKNOWN_TOPIC_ID, which reveals no name. */
  public boolean isTopicAllowed(WireTopic topic) {
    if (!aclsEnabled) {
      return true;
    }
    if (!topic.isKnown()) {
      // A Fetch asks once for each partition, and the name may have 32 KB.
      if (!topic.equals(lastUnknownTopic)) {
        lastUnknownTopic = topic;
        lastUnknownTopicAllowed = topic.getName().isEmpty() || authorizeTopic(topic);
      }
      return lastUnknownTopicAllowed;
    }
    int decision = decisionsByTopicNumber.get(topic.getTopicNumber());
    if (decision == UNDECIDED) {
      decision = authorizeTopic(topic) ? ALLOWED : DENIED;
      decisionsByTopicNumber.put(topic.getTopicNumber(), decision);
    }
    return decision == ALLOWED;
  }

  public boolean isTransactionAllowed(String transactionalId) {
    if (transactionalId.equals(allowedTransactionalId)
        || access.authorizeOperation(
            requireNonNull(context),
            AclOperation.WRITE,
            ResourceType.TRANSACTIONAL_ID,
            transactionalId)) {
      allowedTransactionalId = transactionalId;
      return true;
    }
    return false;
  }

  /**
   * Returns how long the client is still over its quota, through any of its connections, and pauses
   * this connection for that time. While it is positive, a Fetch must return no records.
   */
  public int checkThrottleTimeMs() {
    return throttledByHome ? 1 : chargeBytes(0);
  }

  /** Returns the most bytes of one response: what the quota allows in its whole window. */
  public int getMaxResponseBytes() {
    return quotas.getMaxBytes(
        quotaType, requireNonNull(session), requireNonNull(context).clientId());
  }

  /**
   * Counts bytes against the quota, and pauses the connection if they exceed it.
   *
   * @return the throttle time for the response, in milliseconds
   */
  public int chargeBytes(int sizeBytes) {
    if (quotas.isEmpty() || connection.getClient().isForwarded()) {
      return 0;
    }
    return pauseConnection(
        Math.max(
            quotas.chargeQuota(
                quotaType, requireNonNull(session), requireNonNull(context).clientId(), sizeBytes),
            quotas.chargeThreadTime(
                context, sizeBytes == 0 ? 0 : REQUEST_TIME_NS + sizeBytes * BYTE_TIME_NS)));
  }

  private int pauseConnection(int throttleMs) {
    if (throttleMs > 0) {
      connection.pauseRequests(throttleMs);
    }
    return throttleMs;
  }

  private boolean authorizeTopic(WireTopic topic) {
    return access.authorizeOperation(
        requireNonNull(context),
        apiKey == ApiKeys.PRODUCE ? AclOperation.WRITE : AclOperation.READ,
        ResourceType.TOPIC,
        topic.getName());
  }
}
