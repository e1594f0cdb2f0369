package io.tidelog.broker.share;

import io.tidelog.broker.group.ShareGroupApis;
import io.tidelog.broker.share.DeliveryWindow.Acknowledgement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.jspecify.annotations.Nullable;

/**
 * What ShareFetch and ShareAcknowledge have in common.
 *
 * @param acknowledgementsByKey has every partition that the request names, with or without any
 * @param allowsRenewal whether the request declares renewals
 */
record ShareRequest(
    String groupId,
    String memberId,
    int sessionEpoch,
    Map<PartitionKey, List<Acknowledgement>> acknowledgementsByKey,
    boolean allowsRenewal) {
  /** Throws InvalidRequestException for a request that Kafka refuses as a whole. */
  static ShareRequest fromFetch(ShareFetchRequestData data) {
    var request =
        createRequest(data.groupId(), data.memberId(), data.shareSessionEpoch(), data.isRenewAck());
    for (var topic : data.topics()) {
      for (var partition : topic.partitions()) {
        List<Acknowledgement> list =
            request.addPartition(topic.topicId(), partition.partitionIndex());
        partition
            .acknowledgementBatches()
            .forEach(
                batch ->
                    list.add(
                        new Acknowledgement(
                            batch.firstOffset(), batch.lastOffset(), batch.acknowledgeTypes())));
      }
    }
    return request;
  }

  /** Throws InvalidRequestException if the fields of {@code data}, its source, contradict it. */
  void validateFetch(ShareFetchRequestData data) {
    if (data.isRenewAck()
        && (data.maxBytes() | data.minBytes() | data.maxRecords() | data.maxWaitMs()) != 0) {
      throw new InvalidRequestException(
          "A fetch that renews locks must have maxBytes, minBytes, maxRecords and maxWaitMs of 0.");
    }
    if (data.shareSessionEpoch() == ShareSessions.OPENING_EPOCH
        && acknowledgementsByKey.values().stream().anyMatch(list -> !list.isEmpty())) {
      throw new InvalidRequestException("A fetch that opens a session cannot acknowledge records.");
    }
  }

  /** Throws InvalidRequestException for a request that Kafka refuses as a whole. */
  static ShareRequest fromAcknowledge(ShareAcknowledgeRequestData data) {
    var request =
        createRequest(data.groupId(), data.memberId(), data.shareSessionEpoch(), data.isRenewAck());
    data.topics()
        .forEach(
            topic ->
                topic
                    .partitions()
                    .forEach(
                        partition ->
                            request
                                .addPartition(topic.topicId(), partition.partitionIndex())
                                .addAll(
                                    partition.acknowledgementBatches().stream()
                                        .map(
                                            batch ->
                                                new Acknowledgement(
                                                    batch.firstOffset(),
                                                    batch.lastOffset(),
                                                    batch.acknowledgeTypes()))
                                        .toList())));
    return request;
  }

  /** Throws InvalidRequestException unless the ranges ascend, and their types are known and fit. */
  void validateAcknowledgements(List<Acknowledgement> acknowledgements) {
    int maxType = allowsRenewal ? AcknowledgeType.RENEW.id : AcknowledgeType.REJECT.id;
    long previousOffset = -1;
    for (Acknowledgement batch : acknowledgements) {
      int typeCount = batch.types().size();
      if (batch.firstOffset() <= previousOffset
          || batch.firstOffset() > batch.lastOffset()
          || (typeCount != 1 && typeCount - 1 != batch.lastOffset() - batch.firstOffset())
          || batch.types().stream().anyMatch(type -> type < 0 || type > maxType)) {
        throw new InvalidRequestException(
            "The acknowledgement of the offsets %d to %d is out of order or has invalid types."
                .formatted(batch.firstOffset(), batch.lastOffset()));
      }
      previousOffset = batch.lastOffset();
    }
  }

  private static ShareRequest createRequest(
      @Nullable String groupId,
      @Nullable String memberId,
      int sessionEpoch,
      boolean allowsRenewal) {
    if (groupId == null) {
      throw new InvalidRequestException("The request has no group id.");
    }
    return new ShareRequest(
        groupId,
        ShareGroupApis.validateMemberId(memberId),
        sessionEpoch,
        new LinkedHashMap<>(),
        allowsRenewal);
  }

  private List<Acknowledgement> addPartition(Uuid topicId, int partitionIndex) {
    return acknowledgementsByKey.computeIfAbsent(
        new PartitionKey(topicId, partitionIndex), _ -> new ArrayList<>());
  }
}
