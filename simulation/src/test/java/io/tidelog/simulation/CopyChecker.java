package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.netty.buffer.ByteBufUtil;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Compares a linked partition with its {@link SourceLog}, as a read_committed consumer sees both.
 */
final class CopyChecker {
  private static final long READ_TIMEOUT_MS = 10_000;

  private final SimulatedCluster cluster;
  private final Topic topic;
  private final SourceLog source;
  private final long partitionId;
  private final NavigableMap<Long, Record> visibleRecords = new TreeMap<>();

  /** The end of the last batch that came from the source. */
  private long copiedEndOffset;

  CopyChecker(SimulatedCluster cluster, Topic topic, SourceLog source) {
    this.cluster = cluster;
    this.topic = topic;
    this.source = source;
    partitionId = PartitionIds.of(topic.topicNumber(), source.partitionIndex);
  }

  /** Waits until the copy is complete, or its forced promotion is. */
  void checkCopy() {
    TopicLink link = topic.link();
    if (link.state() == TopicLink.State.FAILED) {
      checkInvariant(link.failure().contains("with the markers of"), "no false error", "%s", link);
      cluster.getTrace().countPath("link.failed_for_deleted_markers");
      return;
    }
    long endOffset =
        link.promotion() == null
            ? source.endOffset
            : link.promotion().getFirstWritableOffset(source.partitionIndex);
    cluster.runUntil(
        "the copy of " + topic.name() + " has offset " + endOffset,
        () ->
            findPartition() != null
                && findPartition().getHighWatermark() >= endOffset
                && (link.promotion() == null
                    || findPartition().getLastStableOffset()
                        == findPartition().getHighWatermark()));
    LeaderPartition partition = findPartition();
    checkInvariant(
        link.promotion() != null || partition.getHighWatermark() == endOffset,
        "same offsets",
        "%s ends beyond %d",
        topic,
        endOffset);
    long limitOffset = partition.getHighWatermark();
    readCopy(source.startOffset, limitOffset);
    compareRecords(
        link.promotion() == null
            ? endOffset
            : Math.max(copiedEndOffset, link.promotion().getEndOffset(source.partitionIndex)));
  }

  private LeaderPartition findPartition() {
    return cluster.findActivePartition(partitionId);
  }

  private void readCopy(long startOffset, long endOffset) {
    List<RecordBatch> batches = new ArrayList<>();
    Set<AbortedTransaction> aborted = new HashSet<>();
    for (long offset = startOffset; offset < endOffset; ) {
      cluster.runUntil("the partition has an owner", () -> findPartition() != null);
      var read = findPartition().readCold(offset, endOffset, 1 << 16).exceptionally(_ -> null);
      // A drained broker exits without an answer.
      cluster.getScheduler().scheduleMs(READ_TIMEOUT_MS, () -> read.complete(null));
      ReadResult result = cluster.getScheduler().awaitResult(read);
      if (result != null) {
        MemoryRecords.readableRecords(ByteBuffer.wrap(ByteBufUtil.getBytes(result.batches())))
            .batches()
            .forEach(batches::add);
        aborted.addAll(result.abortedTransactions());
        offset = result.nextOffset();
        result.batches().release();
      }
    }
    cluster.runUntil("the partition has an owner", () -> findPartition() != null);
    List<OpenTransaction> open = findPartition().listOpenTransactions();
    for (RecordBatch batch : batches) {
      batch.ensureValid();
      boolean hidden =
          aborted.stream()
                  .anyMatch(
                      range ->
                          range.producerId() == batch.producerId()
                              && range.firstOffset() <= batch.baseOffset()
                              && batch.baseOffset() < range.markerOffset())
              || open.stream()
                  .anyMatch(
                      range ->
                          range.producerId() == batch.producerId()
                              && range.firstOffset() <= batch.baseOffset());
      checkBatch(batch, batch.isControlBatch() || (batch.isTransactional() && hidden));
    }
  }

  private void checkBatch(RecordBatch batch, boolean hidden) {
    RecordBatch original = source.findOriginal(batch.baseOffset());
    if (batch.countOrNull() == 0) {
      cluster.getTrace().countPath("link.gap");
      return;
    }
    // The link's own markers have no timestamp. One may take an offset that compaction has freed.
    if (batch.isControlBatch() && batch.maxTimestamp() == RecordBatch.NO_TIMESTAMP) {
      checkInvariant(RecordBatches.isAbortMarker(batch), "aborted transactions", "%s", batch);
      cluster
          .getTrace()
          .countPath(
              batch.baseOffset() >= source.endOffset
                  ? "link.aborted_at_promotion"
                  : "link.aborted_in_gap");
      return;
    }
    Set<Record> originalRecords = new HashSet<>();
    checkInvariant(
        original != null
            && original.lastOffset() == batch.lastOffset()
            && original.producerId() == batch.producerId()
            && original.baseSequence() == batch.baseSequence(),
        "same offsets",
        "%s has %s, and the source %s",
        topic.name(),
        batch,
        original);
    original.forEach(originalRecords::add);
    copiedEndOffset = batch.nextOffset();
    for (Record record : batch) {
      checkInvariant(
          originalRecords.stream().anyMatch(other -> isSameRecord(record, other)),
          "same offsets",
          "The source never had %s",
          record);
      if (!hidden && record.offset() >= source.startOffset) {
        visibleRecords.put(record.offset(), record);
        checkInvariant(
            source.isCommitted(batch.baseOffset(), source.endOffset),
            "aborted transactions",
            "%s shows %s",
            topic.name(),
            batch);
      }
    }
  }

  /** Either cluster may have removed a record that a later one supersedes. */
  private void compareRecords(long endOffset) {
    source
        .listVisibleOffsets(endOffset)
        .forEach(
            (offset, record) ->
                checkInvariant(
                    visibleRecords.containsKey(offset)
                        || (topic.mayBeCompacted()
                            && visibleRecords.tailMap(offset).values().stream()
                                .anyMatch(later -> later.key().equals(record.key()))),
                    "no lost write",
                    "%s-%d lacks %s",
                    topic.name(),
                    source.partitionIndex,
                    record));
  }

  private static boolean isSameRecord(Record first, Record second) {
    return first.offset() == second.offset()
        && new SimpleRecord(first).equals(new SimpleRecord(second));
  }
}
