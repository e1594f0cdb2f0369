package io.tidelog.broker.control;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Fails a ListGroups or ListTransactions request whose client may have an incomplete result. A
 * client merges the answers of all brokers, and repeats only the requests that failed. After a
 * takeover, it could therefore combine the new owners' earlier answers with the former owner's
 * later one. NOT_COORDINATOR fails the whole listing instead. One instance serves one internal
 * topic. Thread-safe; its state is confined to the log's thread.
 */
public final class ListingGuard implements Log.Listener {
  /** The Java client's default.api.timeout.ms. */
  private static final long LISTING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

  /** Exceeds the Java client's retry.backoff.max.ms and reconnect.backoff.max.ms together. */
  private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(3);

  private static final long RPC_TIMEOUT_MS = 1500;

  /** Bounds the memory. Clients that share a bucket can only get additional errors. */
  private static final int CLIENT_BUCKET_COUNT = 509;

  /** Asks whether a listing omitted partitions of an earlier registration of {@code brokerId}. */
  public record Query(int clientBucket, int brokerId, long brokerEpoch) {}

  private record Owner(int brokerId, long brokerEpoch) {}

  /** The client of a refused request does not ask brokers above {@code maxBrokerEpoch}. */
  private record Refusal(long maxBrokerEpoch, long deadlineNs) {}

  private final int brokerId;
  private final CoordinatorTopic topic;
  private final LogAccess logAccess;
  private final BiFunction<Broker, Query, CompletableFuture<Boolean>> queryPeer;
  private final Map<Integer, Map<Owner, Long>> ownerDeadlinesByBucket = new HashMap<>();
  private final Map<Integer, Refusal> refusalsByBucket = new HashMap<>();
  private long brokerEpoch;
  private long registrationTimeNs;

  public ListingGuard(
      int brokerId,
      CoordinatorTopic topic,
      LogAccess logAccess,
      BiFunction<Broker, Query, CompletableFuture<Boolean>> queryPeer) {
    this.brokerId = brokerId;
    this.topic = topic;
    this.logAccess = logAccess;
    this.queryPeer = queryPeer;
  }

  /** Wraps the handlers of both listings, which {@code registry} must have. */
  public static void guardHandlers(
      ApiRegistry registry, int brokerId, LogAccess logAccess, RpcServer server, RpcClient client) {
    for (CoordinatorTopic topic : CoordinatorTopic.values()) {
      boolean groups = topic == CoordinatorTopic.GROUPS;
      var method =
          new RpcMethod<>(
              groups ? "group.hasStaleListing.v1" : "transaction.hasStaleListing.v1",
              Query.class,
              Boolean.class);
      var guard =
          new ListingGuard(
              brokerId,
              topic,
              logAccess,
              (peer, query) -> client.callMethod(peer.rpcAddress(), method, query, RPC_TIMEOUT_MS));
      server.addHandler(method, guard::hasStaleListing);
      logAccess.getLog().addListener(guard);
      registry.wrapHandler(
          groups ? ApiKeys.LIST_GROUPS : ApiKeys.LIST_TRANSACTIONS, guard::wrapHandler);
    }
  }

  public ApiHandler wrapHandler(ApiHandler handler) {
    return request -> {
      int bucket =
          Math.floorMod(
              Objects.hash(request.context().clientAddress, request.context().clientId()),
              CLIENT_BUCKET_COUNT);
      var answer = handler.handleRequest(request);
      return answer
          .handle((_, failure) -> failure != null)
          .thenCompose(refused -> logAccess.callOnLogThread(() -> checkListing(bucket, refused)))
          .thenCompose(
              incomplete -> {
                if (incomplete) {
                  throw Errors.NOT_COORDINATOR.exception();
                }
                return answer;
              });
    };
  }

  /** Answers another broker's {@link Query}. */
  public CompletableFuture<Boolean> hasStaleListing(Query query) {
    return logAccess.callOnLogThread(
        () -> {
          boolean stale = false;
          for (Map.Entry<Owner, Long> entry : getOwnerDeadlines(query.clientBucket()).entrySet()) {
            Owner owner = entry.getKey();
            if (owner.brokerId() == query.brokerId() && owner.brokerEpoch() < query.brokerEpoch()) {
              stale = true;
              // The client reaches that broker again, so its other pending requests follow.
              entry.setValue(Math.min(entry.getValue(), getTimeNs() + RETRY_INTERVAL_NS));
            }
          }
          return CompletableFuture.completedFuture(stale);
        });
  }

  @Override
  public void onViewChanged(ClusterView view) {
    Broker broker = view.brokers().get(brokerId);
    if (broker != null && broker.brokerEpoch() != brokerEpoch) {
      brokerEpoch = broker.brokerEpoch();
      registrationTimeNs = getTimeNs();
    }
  }

  /** Records this broker's answer, and returns whether the client's result may be incomplete. */
  private CompletableFuture<Boolean> checkListing(int bucket, boolean refused) {
    long nowNs = getTimeNs();
    Refusal previous = refusalsByBucket.get(bucket);
    long maxBrokerEpoch =
        previous != null && previous.deadlineNs() - nowNs > 0
            ? previous.maxBrokerEpoch()
            : logAccess.getView().brokers().values().stream()
                .mapToLong(Broker::brokerEpoch)
                .max()
                .orElse(0);
    if (refused) {
      refusalsByBucket.put(bucket, new Refusal(maxBrokerEpoch, nowNs + RETRY_INTERVAL_NS));
      return CompletableFuture.completedFuture(false);
    }
    List<Broker> owners = listOtherOwners();
    Broker self = logAccess.getView().brokers().get(brokerId);
    if (self == null
        || self.phase() == Broker.Phase.FENCED
        || owners.stream().anyMatch(owner -> owner.brokerEpoch() > maxBrokerEpoch)) {
      return CompletableFuture.completedFuture(true);
    }
    Map<Owner, Long> deadlines = getOwnerDeadlines(bucket);
    for (Broker owner : owners) {
      deadlines.put(new Owner(owner.brokerId(), owner.brokerEpoch()), nowNs + LISTING_TIMEOUT_NS);
    }
    if (nowNs - registrationTimeNs > LISTING_TIMEOUT_NS) {
      return CompletableFuture.completedFuture(false);
    }
    var query = new Query(bucket, brokerId, brokerEpoch);
    // A broker of the previous release does not have the method.
    return Futures.mapConcurrently(
            owners, owner -> queryPeer.apply(owner, query).exceptionally(_ -> false))
        .thenApply(answers -> answers.contains(true));
  }

  private List<Broker> listOtherOwners() {
    ClusterView view = logAccess.getView();
    Topic internalTopic = view.topicsByName().get(topic.getTopicName());
    return internalTopic == null
        ? List.of()
        : requireNonNull(view.topicsByNumber().get(internalTopic.topicNumber()))
            .partitions()
            .stream()
            .map(view::getLeaderId)
            .distinct()
            .filter(ownerId -> ownerId != brokerId)
            .map(view.brokers()::get)
            .filter(Objects::nonNull)
            .toList();
  }

  /** Returns the unexpired owners of the partitions that this broker's answers omitted. */
  private Map<Owner, Long> getOwnerDeadlines(int bucket) {
    Map<Owner, Long> deadlines =
        ownerDeadlinesByBucket.computeIfAbsent(bucket, _ -> new HashMap<>());
    long nowNs = getTimeNs();
    deadlines.values().removeIf(deadlineNs -> deadlineNs - nowNs <= 0);
    return deadlines;
  }

  private long getTimeNs() {
    return logAccess.getLog().getScheduler().getTimeNs();
  }
}
