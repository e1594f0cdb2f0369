package io.tidelog.broker.discovery;

import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Releases a Java Admin client of 4.0 to 4.3 from a cached leader that has left (KAFKA-20673). The
 * client requests the list of brokers every 100 ms until that id reappears. One response therefore
 * lists the departed ids with this broker's address, and NOT_LEADER_OR_FOLLOWER then makes the
 * client repeat its lookup.
 *
 * <p>A connection does not reveal the id for which it was opened. So each that the client opens
 * soon afterwards is closed early, and gets no answer that describes one broker. Thread-safe.
 */
public final class DepartedBrokerAliases implements Log.Listener {
  private static final Pattern AFFECTED_VERSIONS = Pattern.compile("4\\.[0-3]\\.");
  private static final int MIN_REQUEST_COUNT = 4;

  /** Concurrent listings request the brokers too, but each then asks every broker. */
  private static final long MIN_POLLING_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_POLLING_NS = TimeUnit.SECONDS.toNanos(10);

  /** The connection that got the aliases then closes, which makes the client replace them. */
  private static final long ALIAS_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

  private static final long RESTRICTION_NS = TimeUnit.SECONDS.toNanos(10);

  /** A client may wait for a broker for another reason, and must not stay restricted. */
  private static final long REPETITION_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_BROKER_COUNT = 1024;
  private static final int MAX_CLIENT_COUNT = 10_000;
  private static final Set<ApiKeys> BROKER_SPECIFIC_APIS =
      Set.of(
          ApiKeys.LIST_GROUPS,
          ApiKeys.LIST_TRANSACTIONS,
          ApiKeys.DESCRIBE_LOG_DIRS,
          ApiKeys.DESCRIBE_PRODUCERS,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS);

  private record ClientKey(Object tenant, int clientIdHash) {}

  private record Polling(long startNs, int requestCount) {}

  /** Applies to the connections that open within it. */
  private record Restriction(long startNs, long endNs) {}

  private final int brokerId;
  private final LinkedHashSet<Integer> knownIds = new LinkedHashSet<>();
  private final Map<ClientState, Polling> pollingByConnection = new WeakHashMap<>();
  private final LinkedHashMap<ClientKey, Restriction> restrictions = new LinkedHashMap<>();

  public DepartedBrokerAliases(int brokerId) {
    this.brokerId = brokerId;
  }

  @Override
  public synchronized void onViewChanged(ClusterView view) {
    view.brokers().keySet().forEach(knownIds::addLast);
    while (knownIds.size() > MAX_BROKER_COUNT) {
      knownIds.removeFirst();
    }
  }

  /** Precedes each handler. Throws if the answer could be taken for that of a departed broker. */
  public void checkRequest(KafkaRequest request) {
    ClientState client = request.client();
    if (!isAffectedClient(client)) {
      return;
    }
    ApiKeys apiKey = request.body().apiKey();
    synchronized (this) {
      if (apiKey == ApiKeys.LIST_GROUPS || apiKey == ApiKeys.LIST_TRANSACTIONS) {
        pollingByConnection.remove(client);
      }
      Restriction restriction = restrictions.get(getClientKey(request));
      if (restriction == null
          || client.getOpenTimeNs() - restriction.startNs() < 0
          || client.getOpenTimeNs() - restriction.endNs() >= 0) {
        return;
      }
      client.setCloseTimeNs(restriction.endNs());
    }
    if (BROKER_SPECIFIC_APIS.contains(apiKey)) {
      throw new MalformedRequestException(apiKey + " may be addressed to a departed broker");
    }
  }

  /** Returns the brokers for the response to a Metadata {@code request}. */
  List<Broker> addAliases(KafkaRequest request, List<Broker> brokers, long nowNs) {
    MetadataRequest body = request.getBody(MetadataRequest.class);
    if (body.isAllTopics()
        || !body.data().topics().isEmpty()
        || !isAffectedClient(request.client())) {
      return brokers;
    }
    Broker self =
        brokers.stream().filter(broker -> broker.brokerId() == brokerId).findAny().orElse(null);
    synchronized (this) {
      Set<Integer> departedIds = new TreeSet<>(knownIds);
      brokers.forEach(broker -> departedIds.remove(broker.brokerId()));
      if (self == null
          || departedIds.isEmpty()
          || !recordPoll(request.client(), nowNs)
          || !tryRestrictClient(request, nowNs)) {
        return brokers;
      }
      List<Broker> extended = new ArrayList<>(brokers);
      departedIds.forEach(departedId -> extended.add(createAlias(self, departedId)));
      return extended;
    }
  }

  /** Returns whether the connection's requests show that the client waits for a broker. */
  private boolean recordPoll(ClientState client, long nowNs) {
    Polling previous = pollingByConnection.get(client);
    Polling polling =
        previous == null || nowNs - previous.startNs() > MAX_POLLING_NS
            ? new Polling(nowNs, 1)
            : new Polling(previous.startNs(), previous.requestCount() + 1);
    pollingByConnection.put(client, polling);
    return polling.requestCount() >= MIN_REQUEST_COUNT
        && nowNs - polling.startNs() >= MIN_POLLING_NS;
  }

  /** A connection that is older than the last restriction may belong to another process. */
  private boolean tryRestrictClient(KafkaRequest request, long nowNs) {
    ClientState client = request.client();
    ClientKey key = getClientKey(request);
    Restriction previous = restrictions.get(key);
    if (client.hasCloseTime()
        || (previous != null
            && client.getOpenTimeNs() - previous.startNs() >= 0
            && nowNs - previous.startNs() < REPETITION_INTERVAL_NS)) {
      return false;
    }
    // The previous restriction's connections stay open until their next periodic check.
    long startNs =
        previous != null && nowNs - previous.endNs() < ALIAS_LIFETIME_NS
            ? previous.startNs()
            : nowNs;
    restrictions.putLast(key, new Restriction(startNs, nowNs + RESTRICTION_NS));
    if (restrictions.size() > MAX_CLIENT_COUNT) {
      restrictions.pollFirstEntry();
    }
    client.setCloseTimeNs(nowNs + ALIAS_LIFETIME_NS);
    return true;
  }

  /** Its phase keeps it from {@link ClusterNodes#getControllerId}. */
  private static Broker createAlias(Broker self, int departedId) {
    return new Broker(
        departedId,
        self.brokerEpoch(),
        self.hostId(),
        self.kafkaAddress(),
        self.rpcAddress(),
        Broker.Phase.FENCED,
        self.zone(),
        0,
        null,
        self.configuration());
  }

  private static boolean isAffectedClient(ClientState client) {
    return client.isJavaClient()
        && AFFECTED_VERSIONS.matcher(client.getInformation().softwareVersion()).lookingAt();
  }

  private static ClientKey getClientKey(KafkaRequest request) {
    return new ClientKey(request.getTenant(), Objects.hashCode(request.context().clientId()));
  }
}
