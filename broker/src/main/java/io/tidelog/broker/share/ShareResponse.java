package io.tidelog.broker.share;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.network.ResponseBody;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData.PartitionData;
import org.apache.kafka.common.message.ShareFetchResponseData.ShareFetchableTopicResponse;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordsSend;
import org.apache.kafka.common.requests.ApiError;

/** Collects the results of one request, for either API. Guarded by the share lock. */
final class ShareResponse {
  private final ClusterView view;
  private final int brokerId;
  private final String listenerName;
  private final ShareFetchResponseData data = new ShareFetchResponseData();
  private final Map<PartitionKey, PartitionData> partitionsByKey = new HashMap<>();

  /** Batches that are copied only once, into the response's buffer. */
  private record BatchRecords(List<StoredBatch> batches, int sizeInBytes) implements BaseRecords {
    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
      throw new UnsupportedOperationException("ShareResponse writes these records");
    }
  }

  ShareResponse(ClusterView view, int brokerId, String listenerName, int lockDurationMs) {
    this.view = view;
    this.brokerId = brokerId;
    this.listenerName = listenerName;
    data.setAcquisitionLockTimeoutMs(lockDurationMs);
  }

  void addAcknowledgementResult(PartitionKey key, ApiError result) {
    addPartition(key, result.error())
        .setAcknowledgeErrorCode(result.error().code())
        .setAcknowledgeErrorMessage(result.message());
  }

  void addFetchResult(PartitionKey key, Errors error) {
    addPartition(key, error).setErrorCode(error.code());
  }

  /** Copies the batches of {@code acquisition}, and releases them. */
  ResponseBody createFetchBody(
      Acquisition acquisition, short version, int quotaThrottleMs, MemoryBudget responseMemory) {
    acquisition
        .getRecordsByKey()
        .forEach(
            (key, records) ->
                addPartition(key, Errors.NONE)
                    .setAcquiredRecords(records.ranges)
                    .setRecords(new BatchRecords(records.batches, records.sizeBytes)));
    data.setThrottleTimeMs(quotaThrottleMs);
    try {
      return ResponseBody.fromBuffer(encodeFetchResponse(version), responseMemory);
    } finally {
      acquisition.releaseBatches();
    }
  }

  ShareAcknowledgeResponseData createAcknowledgeResponse() {
    var response =
        new ShareAcknowledgeResponseData()
            .setAcquisitionLockTimeoutMs(data.acquisitionLockTimeoutMs());
    for (ShareFetchableTopicResponse topic : data.responses()) {
      var result =
          new ShareAcknowledgeResponseData.ShareAcknowledgeTopicResponse()
              .setTopicId(topic.topicId());
      for (PartitionData partition : topic.partitions()) {
        result
            .partitions()
            .add(
                new ShareAcknowledgeResponseData.PartitionData()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(partition.acknowledgeErrorCode())
                    .setErrorMessage(partition.acknowledgeErrorMessage())
                    .setCurrentLeader(
                        new ShareAcknowledgeResponseData.LeaderIdAndEpoch()
                            .setLeaderId(partition.currentLeader().leaderId())
                            .setLeaderEpoch(partition.currentLeader().leaderEpoch())));
      }
      response.responses().add(result);
    }
    for (ShareFetchResponseData.NodeEndpoint node : data.nodeEndpoints()) {
      response
          .nodeEndpoints()
          .add(
              new ShareAcknowledgeResponseData.NodeEndpoint()
                  .setNodeId(node.nodeId())
                  .setHost(node.host())
                  .setPort(node.port())
                  .setRack(node.rack()));
    }
    return response;
  }

  private PartitionData addPartition(PartitionKey key, Errors error) {
    PartitionData partition = partitionsByKey.get(key);
    if (partition == null) {
      partition =
          new PartitionData()
              .setPartitionIndex(key.partitionIndex())
              .setRecords(MemoryRecords.EMPTY);
      partitionsByKey.put(key, partition);
      ShareFetchableTopicResponse topic = data.responses().find(key.topicId());
      if (topic == null) {
        topic = new ShareFetchableTopicResponse().setTopicId(key.topicId());
        data.responses().add(topic);
      }
      topic.partitions().add(partition);
    }
    if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
      addLeaderHint(key.findPartitionId(view), partition);
    }
    return partition;
  }

  /** Without a hint the client refreshes its metadata, which it must if this view is stale. */
  private void addLeaderHint(long partitionId, PartitionData partition) {
    Broker leader = TopicLookup.findLeader(view, partitionId);
    Address address = leader == null ? null : ClusterNodes.findAddress(leader, listenerName);
    if (leader == null || address == null || leader.brokerId() == brokerId) {
      partition.currentLeader().setLeaderId(-1).setLeaderEpoch(-1);
      return;
    }
    partition
        .currentLeader()
        .setLeaderId(leader.brokerId())
        .setLeaderEpoch(requireNonNull(view.findPartition(partitionId)).leaderEpoch());
    if (data.nodeEndpoints().find(leader.brokerId()) == null) {
      data.nodeEndpoints()
          .add(
              new ShareFetchResponseData.NodeEndpoint()
                  .setNodeId(leader.brokerId())
                  .setHost(address.host())
                  .setPort(address.port())
                  .setRack(leader.getRack()));
    }
  }

  private ByteBuf encodeFetchResponse(short version) {
    var cache = new ObjectSerializationCache();
    return ResponseBody.writeBuffer(
        data.size(cache, version),
        output ->
            data.write(
                new ByteBufferAccessor(output) {
                  @Override
                  public void writeRecords(BaseRecords records) {
                    if (records instanceof BatchRecords(List<StoredBatch> batches, _)) {
                      batches.forEach(batch -> copyBatch(batch, output));
                    }
                  }
                },
                cache,
                version));
  }

  /** Other threads read the same buffer, so this uses views of its own. */
  private static void copyBatch(StoredBatch batch, ByteBuffer output) {
    for (ByteBuffer part : batch.buffer().nioBuffers(batch.index(), batch.sizeBytes())) {
      output.put(part);
    }
  }
}
