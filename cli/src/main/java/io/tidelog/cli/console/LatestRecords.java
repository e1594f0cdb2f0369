package io.tidelog.cli.console;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBufUtil;
import io.tidelog.broker.inspection.BatchInspection;
import io.tidelog.broker.inspection.BrokerInspection.OffsetRange;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.cli.console.OffsetSampler.PartitionRow;
import io.tidelog.cli.console.RecordPreviews.RecordRow;
import io.tidelog.cli.http.HttpException;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.TopicView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads the end of a partition. One read runs at a time, which bounds the memory for batches. */
record LatestRecords(ConsoleBackend backend, OffsetSampler offsets) {
  private static final int OFFSET_COUNT = 20;

  synchronized List<RecordRow> readRecords(String topicName, int index) throws IOException {
    List<PartitionRow> partitions = offsets.describeTopic(topicName).partitions();
    if (index >= partitions.size()) {
      throw new HttpException(
          404, "The topic has partitions 0 to " + (partitions.size() - 1) + ".");
    }
    ClusterView view = backend.fetchView();
    TopicView topic = OffsetSampler.requireTopic(view, topicName);
    long partitionId = PartitionIds.of(topic.topic().topicNumber(), index);
    Broker owner = view.brokers().get(partitions.get(index).leaderId());
    Long endOffset = partitions.get(index).endOffset();
    if (owner == null || endOffset == null) {
      throw new HttpException(503, "The partition's broker does not answer.");
    }
    List<RecordRow> rows = new ArrayList<>();
    long offset =
        new OffsetRange(0, endOffset, topic.partitions().get(index).lostRanges())
            .addPromotionGap(topic.topic().link(), index)
            .findOffsetBeforeEnd(OFFSET_COUNT);
    while (offset < endOffset) {
      BatchInspection.Batches result = backend.readBatches(owner, partitionId, offset);
      byte[] batches = ByteBufUtil.getBytes(result.batches());
      result.batches().release();
      if (result.deniedByAcls()) {
        throw new HttpException(
            403,
            "The ACLs do not allow the principal %s to read this topic."
                .formatted(AccessControl.CONSOLE_PRINCIPAL));
      }
      rows.addAll(
          RecordPreviews.decodeRecords(
              ByteBuffer.wrap(batches),
              Math.max(offset, result.logStartOffset()),
              endOffset,
              result.abortedTransactions(),
              requireNonNullElse(result.lastStableOffset(), endOffset)));
      offset = result.nextOffset() > offset ? result.nextOffset() : endOffset;
    }
    return rows;
  }
}
