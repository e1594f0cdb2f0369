package io.tidelog.broker.admin;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.errors.MismatchedEndpointTypeException;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;

/** Answers DescribeCluster and DescribeLogDirs. */
final class ClusterHandlers {
  /** Brokers have no directories, so each reports one with this name. */
  private static final String LOG_DIRECTORY = "/tidelog";

  private final int brokerId;
  private final LogAccess logAccess;
  private final ControllerAccess controller;

  ClusterHandlers(int brokerId, LogAccess logAccess, ControllerAccess controller) {
    this.brokerId = brokerId;
    this.logAccess = logAccess;
    this.controller = controller;
  }

  CompletableFuture<DescribeClusterResponseData> describeCluster(KafkaRequest request) {
    DescribeClusterRequestData data = request.getBody(DescribeClusterRequest.class).data();
    if (EndpointType.fromId(data.endpointType()) == EndpointType.UNKNOWN) {
      throw Errors.UNSUPPORTED_ENDPOINT_TYPE.exception(
          "Unsupported endpoint type " + data.endpointType());
    }
    if (data.endpointType() != EndpointType.BROKER.id()) {
      throw new MismatchedEndpointTypeException(
          "This is a broker endpoint; the controllers do not speak the Kafka protocol.");
    }
    ClusterView view = logAccess.getView();
    var response = new DescribeClusterResponseData().setClusterId(view.clusterId());
    for (Broker broker : view.brokers().values()) {
      Address address = ClusterNodes.findAddress(broker, request.context().listenerName());
      if (address == null) {
        continue;
      }
      boolean fenced = !broker.isRunning();
      if (!fenced || data.includeFencedBrokers()) {
        response
            .brokers()
            .add(
                new DescribeClusterBroker()
                    .setBrokerId(broker.brokerId())
                    .setHost(address.host())
                    .setPort(address.port())
                    .setRack(broker.getRack())
                    .setIsFenced(fenced));
      }
      // Every broker accepts administrative requests, so any live one can be named as the
      // controller.
      if (!fenced
          && (response.controllerId() == Broker.NO_BROKER || broker.brokerId() == brokerId)) {
        response.setControllerId(broker.brokerId());
      }
    }
    return CompletableFuture.completedFuture(response);
  }

  /**
   * Reports each owned partition's bytes in objects plus those that this broker has not uploaded.
   */
  CompletableFuture<DescribeLogDirsResponseData> describeLogDirs(KafkaRequest request) {
    DescribeLogDirsRequestData data = request.getBody(DescribeLogDirsRequest.class).data();
    ClusterView view = logAccess.getView();
    Stream<Long> candidates =
        data.topics() == null
            ? view.streamVisibleTopics()
                .flatMap(topic -> topic.partitions().stream())
                .map(Partition::partitionId)
            : data.topics().stream()
                .flatMap(
                    topic ->
                        topic.partitions().stream()
                            .map(index -> TopicLookup.findPartitionId(view, topic.topic(), index)));
    List<Long> ownedIds = candidates.filter(id -> isOwned(view, id)).distinct().toList();
    return controller
        .runQuery(new HistoryQuery.DescribeSizes(ownedIds), ControllerAccess.DEFAULT_TIMEOUT_MS)
        .thenCombineAsync(
            Futures.mapInBatches(
                Futures.DEFAULT_BATCH_SIZE,
                request.executor(),
                ownedIds,
                logAccess::getUnuploadedBytes),
            (uploaded, unuploadedBytes) -> {
              Map<Long, Long> sizeBytesById = new HashMap<>(uploaded.sizeBytesByPartitionId());
              for (int index = 0; index < ownedIds.size(); index++) {
                sizeBytesById.merge(ownedIds.get(index), unuploadedBytes.get(index), Long::sum);
              }
              var directory = new DescribeLogDirsResult().setLogDir(LOG_DIRECTORY);
              TopicLookup.groupByTopicName(view, ownedIds)
                  .forEach(
                      (name, ids) ->
                          directory.topics().add(describeTopic(name, ids, sizeBytesById)));
              return new DescribeLogDirsResponseData().setResults(List.of(directory));
            },
            request.executor());
  }

  private static DescribeLogDirsTopic describeTopic(
      String name, List<Long> partitionIds, Map<Long, Long> sizeBytesById) {
    var topic = new DescribeLogDirsTopic().setName(name);
    for (long id : partitionIds) {
      topic
          .partitions()
          .add(
              new DescribeLogDirsPartition()
                  .setPartitionIndex(PartitionIds.getPartitionIndex(id))
                  .setPartitionSize(sizeBytesById.getOrDefault(id, 0L)));
    }
    return topic;
  }

  private boolean isOwned(ClusterView view, long partitionId) {
    Broker leader = TopicLookup.findLeader(view, partitionId);
    return leader != null && leader.brokerId() == brokerId;
  }
}
