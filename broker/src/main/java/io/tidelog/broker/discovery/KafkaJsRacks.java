package io.tidelog.broker.discovery;

import static java.util.Objects.requireNonNullElse;

import io.netty.util.NetUtil;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;

/// Keeps KafkaJS from dropping records when it retries a `send()`, until `finish-upgrade` activates
/// feature level 2 and it gets a home. A broker of 0.3.0 accepts no forwarded request.
///
/// The retry partitions all records again, and then skips each broker object that has already
/// answered that call. A new rack makes KafkaJS replace a broker's object, so every response to its
/// producers has new racks. It would still reuse its seed object for an equal host string, so the
/// hosts get a new, equivalent notation too.
///
/// The replacement also fails the requests in flight. That stops a consumer, and makes an
/// idempotent producer reuse its sequences, so both get the real values. See
/// `journal/bugs/clients-7-kafkajs-loses-records-without-key.md`.
final class KafkaJsRacks {

  private static final long REFRESH_DELAY_MS = 100;
  private static final int IPV6_GROUP_DIGIT_COUNT = 4;

  /** The host and the rack that one Metadata response reports for each broker. */
  record NodeFormat(UnaryOperator<String> formatHost, Function<Broker, @Nullable String> getRack) {}

  private KafkaJsRacks() {}

  /**
   * Delays a producer's refresh, so that its other refused calls share it. A call that fails later
   * starts a second refresh as the first request of a new connection, which gets the real values.
   * That one is delayed too, because KafkaJS waits for its request timeout if it replaces an object
   * that is still connecting. A refresh for a new topic is not delayed, since KafkaJS makes one for
   * each topic under a lock that every call needs.
   */
  static CompletableFuture<Boolean> awaitConcurrentCalls(
      ClientState client,
      RequestHeader header,
      MetadataRequest request,
      GrowingTopicLists topicLists) {
    return client.getProfile().hasTrait(ClientTrait.NEEDS_SHARED_REFRESH, header)
            && (request.isAllTopics()
                || !topicLists.recordList(client.getTenant(), request.topics(), System.nanoTime()))
        ? new CompletableFuture<Boolean>()
            .completeOnTimeout(true, REFRESH_DELAY_MS, TimeUnit.MILLISECONDS)
        : CompletableFuture.completedFuture(true);
  }

  static NodeFormat selectFormat(
      ClientState client, RequestContext context, MetadataRequest request, ClusterView view) {
    if (!client.hasTrait(ClientTrait.SKIPS_ANSWERED_BROKERS_IN_RETRY) || request.isAllTopics()) {
      return new NodeFormat(host -> host, Broker::getRack);
    }
    // A certificate for an IPv4 address does not match its IPv6 notation. With the real hosts,
    // racks change only in a move, because each change also disconnects the seed object.
    boolean needsRealHosts =
        (context.securityProtocol == SecurityProtocol.SSL
                || context.securityProtocol == SecurityProtocol.SASL_SSL)
            && view.brokers().values().stream()
                .anyMatch(broker -> hasIpv4Host(broker, client.getListenerName()));
    long suffix =
        needsRealHosts ? hashLeaderEpochs(request, view) : ThreadLocalRandom.current().nextLong();
    return new NodeFormat(
        needsRealHosts ? host -> host : KafkaJsRacks::randomizeHost,
        broker -> "%s#%x".formatted(requireNonNullElse(broker.getRack(), ""), suffix));
  }

  private static boolean hasIpv4Host(Broker broker, String listenerName) {
    Address address = ClusterNodes.findAddress(broker, listenerName);
    return address != null && NetUtil.isValidIpV4Address(address.host());
  }

  private static long hashLeaderEpochs(MetadataRequest request, ClusterView view) {
    long hash = 0;
    for (String name : new TreeSet<>(request.topics())) {
      Topic topic = view.topicsByName().get(name);
      for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
        Partition partition = view.findPartition(PartitionIds.of(topic.topicNumber(), index));
        if (partition != null) {
          long seed = partition.partitionId() ^ Long.reverse(partition.leaderEpoch());
          hash += new SplittableRandom(seed).nextLong();
        }
      }
    }
    return hash;
  }

  /**
   * Returns a name in random letter case, or an IP address in IPv6 notation with random letter case
   * and leading zeros. An IPv4 address becomes IPv4-mapped, so the connection still uses IPv4.
   */
  static String randomizeHost(String host) {
    String mappedHost = NetUtil.isValidIpV4Address(host) ? "0:0:0:0:0:ffff:" + host : host;
    if (mappedHost.contains("%")) {
      return host; // The name of an IPv6 zone is case-sensitive.
    }
    return randomizeCase(
        NetUtil.isValidIpV6Address(mappedHost)
            ? Arrays.stream(mappedHost.split(":", -1))
                .map(KafkaJsRacks::addLeadingZeros)
                .collect(Collectors.joining(":"))
            : mappedHost);
  }

  private static String addLeadingZeros(String group) {
    int maxZeroCount = group.isEmpty() ? 0 : Math.max(0, IPV6_GROUP_DIGIT_COUNT - group.length());
    return "0".repeat(ThreadLocalRandom.current().nextInt(maxZeroCount + 1)) + group;
  }

  private static String randomizeCase(String host) {
    char[] characters = host.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      char character = characters[index];
      if (character >= 'a' && character <= 'z' && ThreadLocalRandom.current().nextBoolean()) {
        characters[index] = Character.toUpperCase(character);
      }
    }
    return new String(characters);
  }
}
