package io.tidelog.link.source;

import io.tidelog.common.Address;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * The source's leaders of the topics that this broker needs. Confined to the client's scheduler.
 */
public final class SourceMetadata {
  /** {@code epoch} is -1 if the source reports none. */
  public record Leader(Address address, int epoch) {}

  /** The outcome of a lookup. */
  public sealed interface Route {}

  public record Found(Leader leader) implements Route {}

  /** {@code reason} is empty until the source has been asked. */
  public record Missing(String reason) implements Route {}

  /** The source has another topic of this name. */
  public record Replaced(String reason) implements Route {}

  private static final int TIMEOUT_MS = 5000;
  private static final long MIN_INTERVAL_MS = 50;
  private static final long FULL_REFRESH_INTERVAL_MS = 5000;

  /** A broker that lags may still report the previous topic of a name. */
  private static final int REPLACEMENT_RESPONSE_COUNT = 5;

  private static final class TopicState {
    Uuid topicId = Uuid.ZERO_UUID;

    /** How many consecutive responses have had {@code topicId}. */
    int responseCount;

    String error = "";
    Map<Integer, Leader> leaders = Map.of();

    /** The highest of each partition. A broker that has lost its controller reports old ones. */
    final Map<Integer, Integer> epochsByIndex = new HashMap<>();

    /** Whether there has been a lookup since the last full refresh. */
    boolean used;
  }

  private final SourceClient client;
  private final Scheduler scheduler;
  private final String clusterId;
  private final List<Address> bootstrapAddresses;
  private final Map<String, TopicState> topicsByName = new LinkedHashMap<>();
  private final Set<String> staleNames = new LinkedHashSet<>();
  private final List<Consumer<Set<String>>> listeners = new ArrayList<>();
  private List<Address> addresses;
  private int addressIndex;

  /** How many of the first addresses the source has advertised. */
  private int brokerCount = 1;

  private boolean refreshing;
  private String connectionError = "";

  public SourceMetadata(SourceClient client, String bootstrapServers, String clusterId) {
    this.client = client;
    this.clusterId = clusterId;
    scheduler = client.getScheduler();
    bootstrapAddresses =
        Arrays.stream(bootstrapServers.split(",", -1))
            .filter(text -> !text.isBlank())
            .map(Address::parseAddress)
            .toList();
    addresses = bootstrapAddresses;
    scheduler.scheduleMs(FULL_REFRESH_INTERVAL_MS, this::refreshUsedTopics);
  }

  /** {@code listener} receives the names of each request, also after its failure. */
  public void addListener(Consumer<Set<String>> listener) {
    listeners.add(listener);
  }

  /** A topic is refreshed periodically for as long as it is looked up after each refresh. */
  public Route findRoute(Topic topic, int partitionIndex) {
    TopicState state = topicsByName.computeIfAbsent(topic.name(), _ -> new TopicState());
    state.used = true;
    if (!state.topicId.equals(Uuid.ZERO_UUID) && !state.topicId.equals(getTopicId(topic))) {
      String reason =
          "Topic '%s' was created again in the source: its id is %s, and the copy's is %s"
              .formatted(topic.name(), state.topicId, getTopicId(topic));
      return state.responseCount < REPLACEMENT_RESPONSE_COUNT
          ? new Missing(reason)
          : new Replaced(reason);
    }
    Leader leader = state.leaders.get(partitionIndex);
    if (leader != null) {
      return new Found(leader);
    }
    if (!connectionError.isEmpty() || !state.error.isEmpty() || state.responseCount == 0) {
      return new Missing(connectionError.isEmpty() ? state.error : connectionError);
    }
    return new Missing("The partition has no leader in the source");
  }

  public void requestRefresh(String topicName) {
    staleNames.add(topicName);
    if (!refreshing) {
      refreshing = true;
      scheduler.execute(this::sendRequest);
    }
  }

  public static Uuid getTopicId(Topic topic) {
    return new Uuid(
        topic.topicId().getMostSignificantBits(), topic.topicId().getLeastSignificantBits());
  }

  private void refreshUsedTopics() {
    // A broker that has lost its controller keeps answering, and names itself as the leader.
    if (connectionError.isEmpty()) {
      addressIndex = (addressIndex + 1) % brokerCount;
    }
    topicsByName.values().removeIf(state -> !state.used);
    topicsByName.keySet().forEach(this::requestRefresh);
    scheduler.scheduleMs(FULL_REFRESH_INTERVAL_MS, this::refreshUsedTopics);
  }

  private void sendRequest() {
    refreshing = !staleNames.isEmpty();
    if (!refreshing) {
      return;
    }
    Set<String> names = new LinkedHashSet<>(staleNames);
    staleNames.clear();
    client.sendRequest(
        new SourceClient.Endpoint(addresses.get(addressIndex % addresses.size()), "metadata"),
        new MetadataRequest.Builder(List.copyOf(names), /* allowAutoTopicCreation= */ false),
        TIMEOUT_MS,
        response -> finishRequest(names, applyResponse((MetadataResponse) response.body())),
        failure -> finishRequest(names, failure.reason()));
  }

  private void finishRequest(Set<String> names, String error) {
    connectionError = error;
    if (!error.isEmpty()) {
      addressIndex = (addressIndex + 1) % addresses.size();
    }
    scheduler.scheduleMs(MIN_INTERVAL_MS, this::sendRequest);
    names.stream()
        .map(topicsByName::get)
        .filter(Objects::nonNull)
        .forEach(state -> state.used = false);
    listeners.forEach(listener -> listener.accept(names));
  }

  /** Returns why the response is unusable, or an empty string. */
  private String applyResponse(MetadataResponse response) {
    if (response.topLevelError() != Errors.NONE) {
      return "The source answers Metadata with " + response.topLevelError();
    }
    if (!clusterId.equals(response.clusterId())) {
      return "The source's address leads to clusterId=%s, expected %s"
          .formatted(response.clusterId(), clusterId);
    }
    Map<Integer, Address> addressesById = new TreeMap<>();
    for (var broker : response.data().brokers()) {
      addressesById.put(broker.nodeId(), new Address(broker.host(), broker.port()));
    }
    Address current = addresses.get(addressIndex % addresses.size());
    addresses =
        Stream.concat(addressesById.values().stream(), bootstrapAddresses.stream())
            .distinct()
            .toList();
    addressIndex = Math.max(0, addresses.indexOf(current));
    brokerCount = Math.max(1, addressesById.size());
    for (var topic : response.data().topics()) {
      TopicState state = topicsByName.get(topic.name());
      if (state != null) {
        applyTopic(state, topic, addressesById);
      }
    }
    return "";
  }

  private static void applyTopic(
      TopicState state,
      MetadataResponseData.MetadataResponseTopic topic,
      Map<Integer, Address> addressesById) {
    state.responseCount = topic.topicId().equals(state.topicId) ? state.responseCount + 1 : 1;
    if (!topic.topicId().equals(state.topicId)) {
      state.epochsByIndex.clear();
    }
    state.topicId = topic.topicId();
    Errors error = Errors.forCode(topic.errorCode());
    state.error = error == Errors.NONE ? "" : describeError("Metadata", error);
    Map<Integer, Leader> previousLeaders = state.leaders;
    state.leaders = new HashMap<>();
    for (var partition : topic.partitions()) {
      int index = partition.partitionIndex();
      Address address = addressesById.get(partition.leaderId());
      if (state.epochsByIndex.merge(index, partition.leaderEpoch(), Math::max)
          > partition.leaderEpoch()) {
        state.leaders.compute(index, (_, _) -> previousLeaders.get(index));
      } else if (address != null) {
        state.leaders.put(index, new Leader(address, partition.leaderEpoch()));
      }
    }
  }

  public static String describeError(String apiName, Errors error) {
    return switch (error) {
      case UNKNOWN_TOPIC_OR_PARTITION, UNKNOWN_TOPIC_ID ->
          "The topic or partition does not exist in the source";
      case TOPIC_AUTHORIZATION_FAILED ->
          "The source's ACLs refuse the link's " + apiName + " request for the topic";
      default -> "The source answers " + apiName + " with " + error;
    };
  }
}
