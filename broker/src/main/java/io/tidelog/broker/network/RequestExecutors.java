package io.tidelog.broker.network;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.limits.FairExecutor;
import io.tidelog.broker.limits.HeapPlan;
import io.tidelog.broker.limits.HeapShare;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;

/**
 * The threads and the heap memory for requests other than Produce and Fetch. Each class of work has
 * its own, so that no heartbeat, commit or Metadata request waits behind a costly request, even of
 * its own tenant. Thread-safe.
 */
public final class RequestExecutors implements AutoCloseable {
  private static final int THREAD_COUNT = 2;
  static final int SMALL_REQUEST_BYTES = 8 << 10;

  /** The APIs that running producers and consumers need, whose cost follows the request's size. */
  private static final Set<ApiKeys> CLIENT_APIS =
      EnumSet.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.METADATA,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH,
          ApiKeys.HEARTBEAT,
          ApiKeys.LEAVE_GROUP,
          ApiKeys.CONSUMER_GROUP_HEARTBEAT,
          ApiKeys.STREAMS_GROUP_HEARTBEAT,
          ApiKeys.SHARE_GROUP_HEARTBEAT,
          ApiKeys.SHARE_FETCH,
          ApiKeys.SHARE_ACKNOWLEDGE,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.OFFSET_FETCH,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          ApiKeys.ADD_OFFSETS_TO_TXN,
          ApiKeys.TXN_OFFSET_COMMIT,
          ApiKeys.END_TXN);

  private final FairExecutor clientRequests;
  private final FairExecutor adminRequests;
  private final FairExecutor largeRequests;

  // The members of a rebalancing group wait for each other, so their requests must fit at once.
  private final FairExecutor smallRebalances;
  private final FairExecutor largeRebalances;

  /** Runs the requests whose response follows the size of the broker's state. */
  private final FairExecutor listings;

  // A request keeps its memory while another broker answers it. If forwarded requests waited for
  // that memory, two brokers could wait for each other.
  private final FairExecutor forwardedRequests;
  private final FairExecutor largeForwardedRequests;
  private final FairExecutor forwardedListings;

  /** Encodes large responses, and accounts for them until the socket has accepted them. */
  final FairExecutor largeResponses =
      new FairExecutor(
          "kafka-large-response",
          THREAD_COUNT,
          HeapShare.LARGE_RESPONSES.getBytes(),
          HeapShare.QUEUED_REQUESTS.getBytes());

  private final List<FairExecutor> executors;

  final RequestQuota quota;
  final ApiMetrics apiMetrics;

  public RequestExecutors(RequestQuota quota, HeapPlan heap, PrometheusRegistry metrics) {
    clientRequests = createExecutor("kafka-handler", heap, HeapShare.CLIENT_REQUESTS);
    adminRequests = createExecutor("kafka-admin", heap, HeapShare.ADMIN_REQUESTS);
    largeRequests = createExecutor("kafka-large-request", heap, HeapShare.LARGE_REQUESTS);
    smallRebalances = createExecutor("kafka-rebalance", heap, HeapShare.SMALL_REBALANCES);
    largeRebalances = createExecutor("kafka-large-rebalance", heap, HeapShare.LARGE_REBALANCES);
    listings = createExecutor("kafka-listing", heap, HeapShare.LISTINGS);
    forwardedRequests = createExecutor("kafka-forwarded", heap, HeapShare.FORWARDED_REQUESTS);
    largeForwardedRequests =
        createExecutor("kafka-large-forwarded", heap, HeapShare.LARGE_FORWARDED_REQUESTS);
    forwardedListings =
        createExecutor("kafka-forwarded-listing", heap, HeapShare.FORWARDED_LISTINGS);
    executors =
        List.of(
            clientRequests,
            adminRequests,
            largeRequests,
            smallRebalances,
            largeRebalances,
            listings,
            forwardedRequests,
            largeForwardedRequests,
            forwardedListings,
            largeResponses);
    this.quota = quota;
    apiMetrics = new ApiMetrics(metrics);
    GaugeWithCallback.builder()
        .name("tidelog_kafka_handler_bytes")
        .help(
            "Memory charged to requests other than Produce and Fetch, and to their large responses")
        .callback(
            callback ->
                callback.call(
                    (double) executors.stream().mapToLong(FairExecutor::getUsedBytes).sum()))
        .register(metrics);
  }

  FairExecutor selectListingExecutor(boolean forwarded) {
    return forwarded ? forwardedListings : listings;
  }

  FairExecutor selectExecutor(ApiKeys apiKey, int sizeBytes, boolean forwarded) {
    boolean small = sizeBytes <= SMALL_REQUEST_BYTES;
    if (apiKey == ApiKeys.JOIN_GROUP || apiKey == ApiKeys.SYNC_GROUP) {
      return small ? smallRebalances : largeRebalances;
    }
    if (forwarded) {
      return small ? forwardedRequests : largeForwardedRequests;
    }
    if (!small) {
      return largeRequests;
    }
    return CLIENT_APIS.contains(apiKey) ? clientRequests : adminRequests;
  }

  /** Returns how many groups or other collections of unknown size {@code request} lists. */
  static int countListings(AbstractRequest request) {
    if (request instanceof OffsetFetchRequest fetch) {
      return (int) fetch.groups().stream().filter(OffsetFetchRequest::requestAllOffsets).count();
    }
    return switch (request.data()) {
      case DescribeGroupsRequestData data -> data.groups().size();
      case ConsumerGroupDescribeRequestData data -> data.groupIds().size();
      case StreamsGroupDescribeRequestData data -> data.groupIds().size();
      case ShareGroupDescribeRequestData data -> data.groupIds().size();
      case DescribeShareGroupOffsetsRequestData data -> data.groups().size();
      case DescribeTransactionsRequestData data -> data.transactionalIds().size();
      case DescribeConfigsRequestData data -> data.resources().size();
      case DescribeProducersRequestData data ->
          data.topics().stream().mapToInt(topic -> topic.partitionIndexes().size()).sum();
      case ListGroupsRequestData _,
          ListTransactionsRequestData _,
          DescribeTopicPartitionsRequestData _,
          DescribeAclsRequestData _,
          DescribeClientQuotasRequestData _,
          DescribeUserScramCredentialsRequestData _,
          ListConfigResourcesRequestData _,
          DescribeLogDirsRequestData _,
          ListPartitionReassignmentsRequestData _ ->
          1;
      default -> 0;
    };
  }

  public boolean isStalled(long nowNs) {
    return executors.stream().anyMatch(executor -> executor.isStalled(nowNs));
  }

  @Override
  public void close() {
    executors.forEach(FairExecutor::close);
  }

  private static FairExecutor createExecutor(String name, HeapPlan heap, HeapShare share) {
    return new FairExecutor(
        name,
        THREAD_COUNT,
        share.getBytes(),
        HeapShare.QUEUED_REQUESTS.getBytes(),
        heap.openAccount(share));
  }
}
