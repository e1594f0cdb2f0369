package io.tidelog.tools.bench.protocol;

import io.netty.channel.EventLoop;
import io.tidelog.common.Address;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The brokers and partition leaders that all protocol-level clients of a process share.
 * Thread-safe.
 */
final class LeaderCache {
  /** A partition's leader; {@code brokerId} is -1 if it has none. */
  record Leader(int brokerId, int epoch) {}

  static final long RETRY_BACKOFF_MS = 100;

  /** The Java client's default {@code request.timeout.ms}. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final List<Address> bootstrap;
  private final TopicLayout layout;
  private final Set<Integer> initialLeaderIds;
  private final AtomicReferenceArray<Leader> leaders;
  private final AtomicBoolean refreshPending = new AtomicBoolean();
  private final Random random = new Random();
  private volatile Map<Integer, Address> addressByBroker = Map.of();
  private @Nullable BrokerConnection connection;

  LeaderCache(EventLoop loop, List<Address> bootstrap, Traffic traffic) {
    this.loop = loop;
    this.bootstrap = bootstrap;
    layout = traffic.layout();
    initialLeaderIds =
        traffic.writtenIndexes().stream()
            .mapToObj(layout::getInitialLeaderId)
            .collect(Collectors.toSet());
    leaders =
        new AtomicReferenceArray<>(
            Collections.nCopies(layout.getPartitionCount(), new Leader(-1, -1))
                .toArray(Leader[]::new));
  }

  Leader getLeader(int partitionIndex) {
    return leaders.get(partitionIndex);
  }

  @Nullable Address getAddress(int brokerId) {
    return addressByBroker.get(brokerId);
  }

  /** Returns the brokers that led the written partitions at the start, or all if none remains. */
  Set<Integer> getSelectedBrokerIds() {
    Set<Integer> currentIds = addressByBroker.keySet();
    Set<Integer> selectedIds =
        initialLeaderIds.stream().filter(currentIds::contains).collect(Collectors.toSet());
    return selectedIds.isEmpty() ? currentIds : selectedIds;
  }

  /** Returns whether every partition has a leader, and requests a refresh if not. */
  boolean loadLeaders() {
    boolean isComplete =
        IntStream.range(0, leaders.length())
            .allMatch(index -> getAddress(getLeader(index).brokerId()) != null);
    if (!isComplete) {
      requestRefresh();
    }
    return isComplete;
  }

  /**
   * Applies the leader hint of an error response, and returns whether it is newer than {@code
   * usedEpoch}.
   */
  boolean applyHint(int partitionIndex, int brokerId, int epoch, int usedEpoch) {
    boolean isUsable = epoch > usedEpoch && getAddress(brokerId) != null;
    if (isUsable) {
      updateLeader(partitionIndex, new Leader(brokerId, epoch));
    }
    requestRefresh();
    return isUsable;
  }

  /** Refreshes now, unless a refresh is in flight or ended within the retry backoff. */
  void requestRefresh() {
    if (!refreshPending.get() && !loop.isShuttingDown() && !refreshPending.getAndSet(true)) {
      loop.execute(this::sendMetadataRequest);
    }
  }

  private void sendMetadataRequest() {
    if (connection == null || connection.isClosed()) {
      List<Address> candidates =
          Stream.concat(bootstrap.stream(), addressByBroker.values().stream()).toList();
      connection =
          new BrokerConnection(
              loop, candidates.get(random.nextInt(candidates.size())), METADATA_TIMEOUT, _ -> {});
    }
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(
                layout.getTopicNames().stream()
                    .map(name -> new MetadataRequestData.MetadataRequestTopic().setName(name))
                    .toList());
    connection.sendRequest(
        request,
        MetadataResponseData.class,
        response -> {
          var _ =
              loop.schedule(
                  () -> refreshPending.set(false), RETRY_BACKOFF_MS, TimeUnit.MILLISECONDS);
          if (response != null
              && response.errorCode() == Errors.NONE.code()
              && !response.brokers().isEmpty()) {
            applyMetadata(response);
          }
        });
  }

  private void applyMetadata(MetadataResponseData response) {
    addressByBroker =
        response.brokers().stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    MetadataResponseData.MetadataResponseBroker::nodeId,
                    broker -> new Address(broker.host(), broker.port())));
    for (MetadataResponseData.MetadataResponseTopic topic : response.topics()) {
      int firstIndex = layout.getTopic(topic.name(), topic.topicId()).firstIndex();
      topic
          .partitions()
          .forEach(
              partition ->
                  updateLeader(
                      firstIndex + partition.partitionIndex(),
                      new Leader(partition.leaderId(), partition.leaderEpoch())));
    }
  }

  private void updateLeader(int partitionIndex, Leader reported) {
    leaders.updateAndGet(
        partitionIndex, known -> reported.epoch() >= known.epoch() ? reported : known);
  }
}
