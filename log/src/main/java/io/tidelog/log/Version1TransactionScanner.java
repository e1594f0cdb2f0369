package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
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
 * Derives {@link Tail#openAtStart} of a lost open tail from the partition's objects, because format
 * version 1 did not store it. Confined to the log's thread.
 */
final class Version1TransactionScanner {
  private static final Logger LOG = LoggerFactory.getLogger(Version1TransactionScanner.class);
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final long RETRY_DELAY_MS = 1_000;

  private static final class Scan {
    final Map<Long, OpenTransaction> openByProducerId = new LinkedHashMap<>();
    long nextOffset;
    boolean finished;
  }

  private final LogContext context;
  private final BooleanSupplier isClosed;
  private final Consumer<Partition> onFinished;
  private final Map<TailKey, Scan> scansByKey = new HashMap<>();

  Version1TransactionScanner(
      LogContext context, BooleanSupplier isClosed, Consumer<Partition> onFinished) {
    this.context = context;
    this.isClosed = isClosed;
    this.onFinished = onFinished;
  }

  /** Returns {@code tail} with all its open transactions, or null until {@code onFinished} runs. */
  @Nullable Tail completeTail(Topic topic, Partition partition, Tail tail) {
    var key = new TailKey(partition.partitionId(), tail.leaderEpoch());
    Scan scan = scansByKey.get(key);
    if (scan == null) {
      // The state of an internal topic is not loaded from its objects.
      if (topic.isInternal()
          || !wasOpenWhenLost(partition, tail)
          || !mayHaveVersion1(topic, tail)) {
        return tail;
      }
      startScan(key);
      return null;
    }
    if (!scan.finished) {
      return null;
    }
    Map<Long, OpenTransaction> openByProducerId = new LinkedHashMap<>();
    tail.openAtStart().forEach(open -> openByProducerId.put(open.producerId(), open));
    scan.openByProducerId.forEach(openByProducerId::putIfAbsent);
    return tail.withStart(tail.startOffset(), List.copyOf(openByProducerId.values()));
  }

  /** A sealed tail also lacks openAtEnd, and a later tail may commit its open transactions. */
  private static boolean wasOpenWhenLost(Partition partition, Tail tail) {
    return partition.lostRanges().stream()
        .anyMatch(
            range ->
                range.leaderEpoch() == tail.leaderEpoch()
                    && range.endOffset() - range.startOffset() == Wal.LOST_OFFSET_COUNT);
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

  private void startScan(TailKey key) {
    LOG.info("Scanning the batches before the lost {}, once all earlier tails are uploaded", key);
    var scan = new Scan();
    scansByKey.put(key, scan);
    context.scheduler.execute(() -> continueScan(key, scan));
  }

  private void continueScan(TailKey key, Scan scan) {
    Partition partition = context.getView().findPartition(key.partitionId());
    Tail tail = partition == null ? null : partition.findTail(key.leaderEpoch());
    if (partition == null || tail == null || isClosed.getAsBoolean()) {
      return;
    }
    long offset = Math.max(scan.nextOffset, partition.logStartOffset());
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
