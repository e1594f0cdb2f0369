package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.state.KeyedRecords;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the state at the start of a lost tail from the partition's objects: the groups and
 * offsets of {@code __consumer_offsets}, and {@link Tail#openAtStart}, which format version 1 did
 * not store. {@code __transaction_state} restarts empty, because its older records would lower
 * producer epochs and repeat finished decisions. Confined to the log's thread.
 */
final class LostStateScanner {
  private static final Logger LOG = LoggerFactory.getLogger(LostStateScanner.class);
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final long RETRY_DELAY_MS = 1_000;

  /**
   * {@code bounds} lists all open transactions. Only an internal topic has {@code keyedRecords}.
   */
  record Result(Tail bounds, @Nullable KeyedRecords keyedRecords) {}

  private static final class Scan {
    @Nullable KeyedRecords keyedRecords;
    final Map<Long, OpenTransaction> openByProducerId = new LinkedHashMap<>();
    long nextOffset;
    boolean finished;
  }

  private final LogContext context;
  private final BooleanSupplier isClosed;
  private final Consumer<Partition> onFinished;
  private final Map<TailKey, Scan> scansByKey = new HashMap<>();

  LostStateScanner(LogContext context, BooleanSupplier isClosed, Consumer<Partition> onFinished) {
    this.context = context;
    this.isClosed = isClosed;
    this.onFinished = onFinished;
  }

  /** Returns null while {@code tail} cannot be replaced. {@code onFinished} runs after a scan. */
  @Nullable Result findResult(Topic topic, Partition partition, Tail tail) {
    var key = new TailKey(partition.partitionId(), tail.leaderEpoch());
    Scan scan = scansByKey.get(key);
    if (scan == null) {
      // After a sealed tail, the next owner has the groups.
      boolean hasLostGroups =
          topic.name().equals(Topic.CONSUMER_OFFSETS) && tail.endOffset() == Tail.OPEN_END;
      if (hasLostGroups || (!topic.isInternal() && mayHaveVersion1(topic, tail))) {
        startScan(key, hasLostGroups);
        return null;
      }
      return new Result(tail, topic.isInternal() ? new KeyedRecords() : null);
    }
    if (!scan.finished) {
      return null;
    }
    Map<Long, OpenTransaction> openByProducerId = new LinkedHashMap<>();
    tail.openAtStart().forEach(open -> openByProducerId.put(open.producerId(), open));
    if (partition.getRetainedStartOffset() < tail.startOffset()) {
      scan.openByProducerId.forEach(openByProducerId::putIfAbsent);
    }
    Tail bounds = tail.withStart(tail.startOffset(), List.copyOf(openByProducerId.values()));
    if (bounds.listTransactionsToAbort().size() > bounds.endOffset() - bounds.startOffset()) {
      LOG.error(
          "The lost {} of partitionId={} stays unreadable, because it has fewer offsets than transactions that may have aborted in it. Delete the records below its startOffset",
          bounds,
          key.partitionId());
      return null;
    }
    scansByKey.remove(key);
    return new Result(bounds, scan.keyedRecords);
  }

  /**
   * A tail does not store its version. Version 1 had none of the components below, and its brokers
   * had stopped before any broker registered with a partitionCapacity.
   */
  boolean mayHaveVersion1(Topic topic, Tail tail) {
    return topic.firstNewProducerId() == 0
        && topic.firstLeaderEpoch() == 0
        && topic.firstOffset() == 0
        && context.getView().brokers().values().stream()
            .noneMatch(
                broker -> broker.partitionCapacity() > 0 && broker.brokerEpoch() < tail.walEpoch());
  }

  private void startScan(TailKey key, boolean readsKeyedRecords) {
    LOG.info("Scanning the batches before the lost {}, once all earlier tails are uploaded", key);
    var scan = new Scan();
    scan.keyedRecords = readsKeyedRecords ? new KeyedRecords() : null;
    scansByKey.put(key, scan);
    context.scheduler.execute(() -> continueScan(key, scan));
  }

  private void continueScan(TailKey key, Scan scan) {
    Partition partition = context.getView().findPartition(key.partitionId());
    Tail tail = partition == null ? null : partition.findTail(key.leaderEpoch());
    if (partition == null || tail == null || isClosed.getAsBoolean()) {
      return;
    }
    long offset = Math.max(scan.nextOffset, partition.getRetainedStartOffset());
    long uploadedOffset = partition.tails().getFirst().startOffset();
    if (offset >= tail.startOffset()) {
      scan.finished = true;
      onFinished.accept(partition);
    } else if (offset >= uploadedOffset) {
      context.scheduler.scheduleMs(RETRY_DELAY_MS, () -> continueScan(key, scan));
    } else {
      context.scheduler.onCompletion(
          context
              .dependencies
              .history()
              .readBatches(
                  key.partitionId(),
                  offset,
                  uploadedOffset,
                  MAX_READ_BYTES,
                  uploadedOffset,
                  _ -> true),
          result -> {
            applyBatches(scan, result);
            continueScan(key, scan);
          },
          error -> {
            LOG.warn("Cannot read offset={} before the lost {}: {}", offset, key, error.toString());
            context.scheduler.scheduleMs(RETRY_DELAY_MS, () -> continueScan(key, scan));
          });
    }
  }

  private static void applyBatches(Scan scan, ReadResult result) {
    ByteBuf batches = result.batches();
    try {
      for (int index = batches.readerIndex();
          index < batches.writerIndex();
          index += RecordBatches.getSizeBytes(batches, index)) {
        if (scan.keyedRecords != null) {
          scan.keyedRecords.replayBatch(batches, index);
        }
        long producerId = RecordBatches.getProducerId(batches, index);
        if (RecordBatches.isControl(batches, index)) {
          scan.openByProducerId.remove(producerId);
        } else if (RecordBatches.isTransactional(batches, index)) {
          scan.openByProducerId.putIfAbsent(
              producerId,
              new OpenTransaction(
                  producerId,
                  RecordBatches.getProducerEpoch(batches, index),
                  RecordBatches.getBaseOffset(batches, index)));
        }
      }
      scan.nextOffset = result.nextOffset();
    } finally {
      batches.release();
    }
  }
}
