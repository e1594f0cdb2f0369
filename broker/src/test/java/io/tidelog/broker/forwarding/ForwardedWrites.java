package io.tidelog.broker.forwarding;

import io.tidelog.broker.network.RequestCodec;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;

/** One request of each forwarded API that changes state, other than Produce. */
final class ForwardedWrites {
  /** The group id, the transactional id or the topic of each request. */
  static final String KEY = "late-key";

  private ForwardedWrites() {}

  static List<AbstractRequest> listRoutedWrites() {
    var addition = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(KEY);
    addition
        .v3AndBelowTopics()
        .add(new AddPartitionsToTxnTopic().setName(KEY).setPartitions(List.of(0)));
    return Stream.of(
            addition,
            new JoinGroupRequestData().setGroupId(KEY),
            new SyncGroupRequestData().setGroupId(KEY),
            new LeaveGroupRequestData().setGroupId(KEY),
            new ConsumerGroupHeartbeatRequestData().setGroupId(KEY),
            new StreamsGroupHeartbeatRequestData().setGroupId(KEY),
            new ShareGroupHeartbeatRequestData().setGroupId(KEY),
            new OffsetCommitRequestData()
                .setGroupId(KEY)
                .setTopics(
                    List.of(
                        new OffsetCommitRequestTopic()
                            .setPartitions(List.of(new OffsetCommitRequestPartition())))),
            new TxnOffsetCommitRequestData()
                .setGroupId(KEY)
                .setTopics(
                    List.of(
                        new TxnOffsetCommitRequestTopic()
                            .setPartitions(List.of(new TxnOffsetCommitRequestPartition())))),
            new OffsetDeleteRequestData().setGroupId(KEY),
            new DeleteGroupsRequestData().setGroupsNames(List.of(KEY)),
            new AlterShareGroupOffsetsRequestData().setGroupId(KEY),
            new DeleteShareGroupOffsetsRequestData().setGroupId(KEY),
            new InitProducerIdRequestData().setTransactionalId(KEY),
            new AddOffsetsToTxnRequestData().setTransactionalId(KEY),
            new EndTxnRequestData().setTransactionalId(KEY),
            new DeleteRecordsRequestData()
                .setTopics(
                    List.of(
                        new DeleteRecordsTopic()
                            .setName(KEY)
                            .setPartitions(List.of(new DeleteRecordsPartition())))),
            new WriteTxnMarkersRequestData()
                .setMarkers(
                    List.of(
                        new WritableTxnMarker()
                            .setTopics(
                                List.of(
                                    new WritableTxnMarkerTopic()
                                        .setName(KEY)
                                        .setPartitionIndexes(List.of(0)))))))
        .map(ForwardedWrites::parseRequest)
        .toList();
  }

  static List<AbstractRequest> listChanges() {
    var creation = new CreateTopicsRequestData();
    creation.topics().add(new CreatableTopic().setName(KEY));
    var growth = new CreatePartitionsRequestData();
    growth.topics().add(new CreatePartitionsTopic().setName(KEY));
    var deletion =
        new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setName(KEY)));
    return Stream.of(creation, growth, deletion).map(ForwardedWrites::parseRequest).toList();
  }

  static List<AbstractRequest> listAllWrites() {
    return Stream.concat(listRoutedWrites().stream(), listChanges().stream()).toList();
  }

  static AbstractRequest getWrite(ApiKeys apiKey) {
    return listAllWrites().stream()
        .filter(write -> write.apiKey() == apiKey)
        .findAny()
        .orElseThrow();
  }

  private static AbstractRequest parseRequest(ApiMessage data) {
    ApiKeys apiKey = ApiKeys.forId(data.apiKey());
    short version =
        switch (apiKey) {
          case ADD_PARTITIONS_TO_TXN, TXN_OFFSET_COMMIT -> 3;
          case OFFSET_COMMIT -> 8;
          default -> apiKey.latestVersion(false);
        };
    return RequestCodec.parseBody(apiKey, version, MessageUtil.toByteBufferAccessor(data, version));
  }
}
