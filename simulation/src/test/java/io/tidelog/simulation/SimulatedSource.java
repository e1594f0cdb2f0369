package io.tidelog.simulation;

import io.netty.buffer.Unpooled;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.LostRangeTracker;
import io.tidelog.common.Scheduler;
import io.tidelog.link.source.SourceClient;
import io.tidelog.metadata.model.LostRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** A link's source: two Kafka brokers in one process, without fetch sessions. */
final class SimulatedSource {
  static final String CLUSTER_ID = "source-cluster";
  static final String BOOTSTRAP_SERVERS = "source:0";
  static final int BROKER_COUNT = 2;

  private static final long POLL_INTERVAL_MS = 10;

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final Map<String, Uuid> topicIdsByName = new TreeMap<>();
  private final List<SourceLog> logs = new ArrayList<>();

  /** What a broker that has lost its controller still answers. */
  private final Map<Integer, MetadataResponse> staleMetadataByBrokerId = new TreeMap<>();

  /** A client refuses a larger Fetch response. */
  int maxResponseBytes = Integer.MAX_VALUE;

  SimulatedSource(SimulatedCluster cluster) {
    this.cluster = cluster;
    process = cluster.createProcess("source");
  }

  SimulatedProcess getProcess() {
    return process;
  }

  List<SourceLog> getLogs() {
    return logs;
  }

  /** Replaces any topic of this name. Each partition starts at its element of the list. */
  UUID createTopic(String name, List<Long> startOffsets) {
    var topicId = new UUID(cluster.getRandom().nextLong(), cluster.getRandom().nextLong());
    topicIdsByName.put(name, TopicLookup.toKafkaId(topicId));
    logs.removeIf(log -> log.topicName.equals(name));
    for (int index = 0; index < startOffsets.size(); index++) {
      logs.add(new SourceLog(name, index, startOffsets.get(index)));
    }
    return topicId;
  }

  SourceLog getLog(String topicName, int partitionIndex) {
    return logs.stream()
        .filter(log -> log.topicName.equals(topicName) && log.partitionIndex == partitionIndex)
        .findFirst()
        .orElseThrow();
  }

  /** The broker keeps its metadata of the topic, and answers each Fetch without new records. */
  void fenceBroker(int brokerId, String topicName) {
    staleMetadataByBrokerId.put(
        brokerId, describeTopics(new MetadataRequest.Builder(List.of(topicName), false).build()));
  }

  /** Returns a client that runs in the broker's process. */
  SourceClient openClient(SimulatedProcess broker) {
    return new Client(broker);
  }

  private CompletableFuture<AbstractResponse> handleRequest(
      int brokerId, LostRangeTracker tracker, AbstractRequest request) {
    MetadataResponse staleMetadata = staleMetadataByBrokerId.get(brokerId);
    if (staleMetadata != null) {
      var response = new CompletableFuture<AbstractResponse>();
      process.scheduleMs(
          POLL_INTERVAL_MS,
          () ->
              response.complete(
                  request instanceof FetchRequest fetch ? repeatEnds(fetch) : staleMetadata));
      return response;
    }
    if (request instanceof FetchRequest fetch) {
      var response = new CompletableFuture<AbstractResponse>();
      pollRecords(brokerId, tracker, fetch.data(), fetch.maxWait(), response);
      return response;
    }
    return CompletableFuture.completedFuture(
        switch (request) {
          case MetadataRequest metadata -> describeTopics(metadata);
          case ProduceRequest produce -> appendBatches(brokerId, produce.data());
          case ListOffsetsRequest list -> listStartOffsets(brokerId, tracker, list);
          case OffsetsForLeaderEpochRequest epochs -> findEpochEnds(brokerId, epochs);
          case DescribeConfigsRequest configs -> describeConfigs(configs);
          default -> throw new IllegalArgumentException("Unexpected " + request);
        });
  }

  private static long countRecordBytes(FetchResponse response) {
    return response.data().responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .mapToLong(FetchResponse::recordsSize)
        .sum();
  }

  private static FetchResponse repeatEnds(FetchRequest request) {
    var data = new FetchResponseData();
    for (var topic : request.data().topics()) {
      var answers = new FetchResponseData.FetchableTopicResponse().setTopicId(topic.topicId());
      data.responses().add(answers);
      for (var partition : topic.partitions()) {
        answers
            .partitions()
            .add(
                FetchResponse.partitionResponse(partition.partition(), Errors.NONE)
                    .setHighWatermark(partition.fetchOffset()));
      }
    }
    return FetchResponse.of(data);
  }

  private MetadataResponse describeTopics(MetadataRequest request) {
    var data = new MetadataResponseData().setClusterId(CLUSTER_ID);
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      data.brokers()
          .add(
              new MetadataResponseBroker().setNodeId(brokerId).setHost("source").setPort(brokerId));
    }
    for (String name : request.topics()) {
      var topic = new MetadataResponseTopic().setName(name).setTopicId(topicIdsByName.get(name));
      data.topics().add(topic);
      for (SourceLog log : logs) {
        if (log.topicName.equals(name)) {
          topic
              .partitions()
              .add(
                  new MetadataResponsePartition()
                      .setPartitionIndex(log.partitionIndex)
                      .setLeaderId(log.leaderId)
                      .setLeaderEpoch(log.leaderEpoch));
        }
      }
    }
    return new MetadataResponse(data, request.version());
  }

  private DescribeConfigsResponse describeConfigs(DescribeConfigsRequest request) {
    var data = new DescribeConfigsResponseData();
    for (var resource : request.data().resources()) {
      var result = new DescribeConfigsResult().setResourceName(resource.resourceName());
      data.results().add(result);
      getLog(resource.resourceName(), 0)
          .configs
          .forEach(
              (name, value) ->
                  result
                      .configs()
                      .add(new DescribeConfigsResourceResult().setName(name).setValue(value)));
    }
    return new DescribeConfigsResponse(data);
  }

  private void pollRecords(
      int brokerId,
      LostRangeTracker tracker,
      FetchRequestData request,
      long waitMs,
      CompletableFuture<AbstractResponse> response) {
    var data = new FetchResponseData();
    boolean complete = waitMs <= 0;
    int remainingBytes = request.maxBytes();
    for (var topic : request.topics()) {
      var answers = new FetchResponseData.FetchableTopicResponse().setTopicId(topic.topicId());
      data.responses().add(answers);
      for (var partition : topic.partitions()) {
        SourceLog log = getLog(topic.topic(), partition.partition());
        Errors error = checkLeader(brokerId, log, topic.topicId(), partition.currentLeaderEpoch());
        long limitOffset = findUnreadableOffset(log, tracker, partition.fetchOffset());
        if (error == Errors.NONE
            && (partition.fetchOffset() < log.startOffset
                || partition.fetchOffset() >= limitOffset
                || partition.fetchOffset() > log.endOffset)) {
          error = Errors.OFFSET_OUT_OF_RANGE;
        }
        var answer = FetchResponse.partitionResponse(partition.partition(), error);
        answers.partitions().add(answer);
        if (error == Errors.NONE) {
          answer.setHighWatermark(log.endOffset).setLogStartOffset(log.startOffset);
        }
        if (error == Errors.NONE && remainingBytes > 0 && !log.withholdsBatches) {
          answer.setRecords(
              log.readBatches(
                  partition.fetchOffset(),
                  limitOffset,
                  Math.min(remainingBytes, partition.partitionMaxBytes())));
          remainingBytes -= FetchResponse.recordsSize(answer);
        }
        complete |= error != Errors.NONE || remainingBytes < request.maxBytes();
      }
    }
    if (complete) {
      response.complete(FetchResponse.of(data));
    } else {
      process.scheduleMs(
          POLL_INTERVAL_MS,
          () -> pollRecords(brokerId, tracker, request, waitMs - POLL_INTERVAL_MS, response));
    }
  }

  /** Returns the start of the next lost range that the tracker's connection may not read. */
  private long findUnreadableOffset(SourceLog log, LostRangeTracker tracker, long fetchOffset) {
    int logIndex = logs.indexOf(log);
    tracker.recordFetch(logIndex, fetchOffset, log.startOffset, /* resetsToLogStart= */ true);
    for (LostRange range : log.lostRanges) {
      if (range.endOffset() > fetchOffset && !tracker.isReadable(logIndex, range)) {
        if (range.containsOffset(fetchOffset)) {
          tracker.recordError(logIndex, range);
        }
        return range.startOffset();
      }
    }
    return Long.MAX_VALUE;
  }

  private ProduceResponse appendBatches(int brokerId, ProduceRequestData request) {
    var data = new ProduceResponseData();
    for (var topic : request.topicData()) {
      var answers = new TopicProduceResponse().setTopicId(topic.topicId());
      data.responses().add(answers);
      for (var partition : topic.partitionData()) {
        SourceLog log = getLog(topic.name(), partition.index());
        Errors error = checkLeader(brokerId, log, topic.topicId(), log.leaderEpoch);
        long endOffset = log.endOffset;
        long offset =
            error == Errors.NONE ? log.appendBatch((MemoryRecords) partition.records()) : -1;
        if (error == Errors.NONE && offset < endOffset) {
          cluster.getTrace().countPath(offset < 0 ? "link.relayed_gap" : "link.relayed_duplicate");
          error = offset < 0 ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER : Errors.NONE;
        }
        answers
            .partitionResponses()
            .add(
                new PartitionProduceResponse()
                    .setIndex(partition.index())
                    .setErrorCode(error.code())
                    .setBaseOffset(offset));
      }
    }
    return new ProduceResponse(data);
  }

  private ListOffsetsResponse listStartOffsets(
      int brokerId, LostRangeTracker tracker, ListOffsetsRequest request) {
    var data = new ListOffsetsResponseData();
    for (var topic : request.topics()) {
      var answers = new ListOffsetsTopicResponse().setName(topic.name());
      data.topics().add(answers);
      for (var partition : topic.partitions()) {
        SourceLog log = getLog(topic.name(), partition.partitionIndex());
        tracker.recordLookup(logs.indexOf(log));
        answers
            .partitions()
            .add(
                new ListOffsetsPartitionResponse()
                    .setPartitionIndex(log.partitionIndex)
                    .setErrorCode(
                        checkLeader(brokerId, log, null, partition.currentLeaderEpoch()).code())
                    .setOffset(log.startOffset));
      }
    }
    return new ListOffsetsResponse(data);
  }

  private OffsetsForLeaderEpochResponse findEpochEnds(
      int brokerId, OffsetsForLeaderEpochRequest request) {
    var data = new OffsetForLeaderEpochResponseData();
    for (var topic : request.data().topics()) {
      var answers = new OffsetForLeaderTopicResult().setTopic(topic.topic());
      data.topics().add(answers);
      for (var partition : topic.partitions()) {
        SourceLog log = getLog(topic.topic(), partition.partition());
        answers
            .partitions()
            .add(
                new EpochEndOffset()
                    .setPartition(log.partitionIndex)
                    .setErrorCode(
                        checkLeader(brokerId, log, null, partition.currentLeaderEpoch()).code())
                    .setLeaderEpoch(log.findEpoch(partition.leaderEpoch()))
                    .setEndOffset(log.getEpochEnd(partition.leaderEpoch())));
      }
    }
    return new OffsetsForLeaderEpochResponse(data);
  }

  /** {@code topicId} is null if the request has none. */
  private Errors checkLeader(int brokerId, SourceLog log, Uuid topicId, int leaderEpoch) {
    if (topicId != null && !topicId.equals(topicIdsByName.get(log.topicName))) {
      return Errors.UNKNOWN_TOPIC_ID;
    }
    if (leaderEpoch != log.leaderEpoch) {
      return Errors.FENCED_LEADER_EPOCH;
    }
    return brokerId == log.leaderId ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER;
  }

  private final class Client implements SourceClient, Scheduler {
    private final SimulatedProcess broker;
    private final Set<Endpoint> busyEndpoints = new HashSet<>();
    private final Map<Endpoint, LostRangeTracker> trackersByEndpoint = new HashMap<>();
    private boolean closed;

    Client(SimulatedProcess broker) {
      this.broker = broker;
    }

    @Override
    public void sendRequest(
        Endpoint endpoint,
        AbstractRequest.Builder<?> builder,
        int timeoutMs,
        Consumer<Response> onResponse,
        Consumer<Failure> onFailure) {
      Violation.checkInvariant(
          busyEndpoints.add(endpoint), "link", "%s has two requests", endpoint);
      AbstractRequest request = builder.build();
      onCompletion(
          cluster
              .getNetwork()
              .callProcess(
                  broker,
                  process,
                  timeoutMs,
                  () ->
                      handleRequest(
                          endpoint.address().port(),
                          trackersByEndpoint.computeIfAbsent(endpoint, _ -> new LostRangeTracker()),
                          request)),
          body -> {
            busyEndpoints.remove(endpoint);
            if (body instanceof FetchResponse fetch && countRecordBytes(fetch) > maxResponseBytes) {
              onFailure.accept(new Failure("The response exceeds its maximum size", true, true));
            } else {
              onResponse.accept(new Response(body, request.version(), Unpooled.EMPTY_BUFFER));
            }
          },
          error -> {
            busyEndpoints.remove(endpoint);
            onFailure.accept(new Failure(error.toString(), true));
          });
    }

    @Override
    public Scheduler getScheduler() {
      return this;
    }

    @Override
    public boolean hasResponseMemory() {
      return true;
    }

    @Override
    public CompletableFuture<String> getFailure() {
      return new CompletableFuture<>();
    }

    @Override
    public void close() {
      closed = true;
    }

    @Override
    public long getTimeNs() {
      return broker.getTimeNs();
    }

    @Override
    public long getWallTimeMs() {
      return broker.getWallTimeMs();
    }

    @Override
    public void execute(Runnable task) {
      broker.execute(() -> runUnlessClosed(task));
    }

    @Override
    public Timer scheduleNs(long delayNs, Runnable task) {
      return broker.scheduleNs(delayNs, () -> runUnlessClosed(task));
    }

    private void runUnlessClosed(Runnable task) {
      if (!closed) {
        task.run();
      }
    }
  }
}
