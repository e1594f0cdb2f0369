package io.tidelog.log.state;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** The transactions of one partition that are not yet stable, and the recently aborted ones. */
final class TransactionIndex {
  /** A transaction above the last stable offset; {@code markerOffset} is OPEN until it ends. */
  record Unstable(long producerId, long firstOffset, long markerOffset) {}

  /** The stored form. */
  record Snapshot(List<Unstable> unstable, List<AbortedTransaction> aborted) {}

  /** An upper bound for the encoded size of a transaction. */
  static final int TRANSACTION_SIZE_BYTES = 64;

  private static final long OPEN = Long.MAX_VALUE;

  private final TreeMap<Long, Unstable> unstableByFirstOffset = new TreeMap<>();
  private final Long2ObjectHashMap<Unstable> openByProducerId = new Long2ObjectHashMap<>();
  private final TreeMap<Long, Unstable> endedByMarkerOffset = new TreeMap<>();

  /** Also read by network threads. */
  private final AbortedTransactions abortedTransactions = new AbortedTransactions();

  /** Spares a partition without transactions the cache misses of reading the maps. */
  private boolean hasUnstable;

  static TransactionIndex fromSnapshot(Snapshot snapshot) {
    var index = new TransactionIndex();
    snapshot.unstable().forEach(index::addUnstable);
    snapshot.aborted().forEach(index.abortedTransactions::addTransaction);
    return index;
  }

  Snapshot toSnapshot() {
    return new Snapshot(List.copyOf(unstableByFirstOffset.values()), getAborted(0, Long.MAX_VALUE));
  }

  long getSizeBytes() {
    return (long) (unstableByFirstOffset.size() + abortedTransactions.getCount())
        * TRANSACTION_SIZE_BYTES;
  }

  boolean hasUnstableTransaction() {
    return hasUnstable;
  }

  int getAbortedCount() {
    return abortedTransactions.getCount();
  }

  /** Returns the first offset of the producer's open transaction, or -1. */
  long getOpenStartOffset(long producerId) {
    Unstable open = hasUnstable ? openByProducerId.get(producerId) : null;
    return open == null ? -1 : open.firstOffset();
  }

  Stream<Unstable> streamOpen() {
    return unstableByFirstOffset.values().stream()
        .filter(unstable -> unstable.markerOffset() == OPEN);
  }

  long getLastStableOffset(long highWatermark) {
    return hasUnstable ? Math.min(highWatermark, unstableByFirstOffset.firstKey()) : highWatermark;
  }

  void recordBatch(long producerId, long baseOffset) {
    if (!openByProducerId.containsKey(producerId)) {
      addUnstable(new Unstable(producerId, baseOffset, OPEN));
    }
  }

  void recordMarker(long producerId, long markerOffset, boolean aborted) {
    Unstable open = openByProducerId.remove(producerId);
    if (open != null) {
      addUnstable(new Unstable(producerId, open.firstOffset(), markerOffset));
      if (aborted) {
        abortedTransactions.addTransaction(
            new AbortedTransaction(producerId, open.firstOffset(), markerOffset));
      }
    }
  }

  void confirmOffsets(long highWatermark) {
    while (hasUnstable
        && !endedByMarkerOffset.isEmpty()
        && endedByMarkerOffset.firstKey() < highWatermark) {
      unstableByFirstOffset.remove(endedByMarkerOffset.pollFirstEntry().getValue().firstOffset());
      hasUnstable = !unstableByFirstOffset.isEmpty();
    }
  }

  /** Undoes the batches and markers from {@code highWatermark}. */
  void truncateBatches(long highWatermark) {
    List<Unstable> started = List.copyOf(unstableByFirstOffset.headMap(highWatermark).values());
    hasUnstable = false;
    unstableByFirstOffset.clear();
    openByProducerId.clear();
    endedByMarkerOffset.clear();
    abortedTransactions.removeFrom(highWatermark);
    started.forEach(
        transaction ->
            addUnstable(new Unstable(transaction.producerId(), transaction.firstOffset(), OPEN)));
  }

  /** Returns the aborted transactions that overlap [startOffset, endOffset). */
  List<AbortedTransaction> getAborted(long startOffset, long endOffset) {
    return abortedTransactions.listOverlapping(startOffset, endOffset);
  }

  /** Forgets the aborted transactions whose marker is below {@code offset}. */
  void removeAborted(long offset) {
    abortedTransactions.removeBelow(offset);
  }

  private void addUnstable(Unstable transaction) {
    hasUnstable = true;
    unstableByFirstOffset.put(transaction.firstOffset(), transaction);
    if (transaction.markerOffset() == OPEN) {
      openByProducerId.put(transaction.producerId(), transaction);
    } else {
      endedByMarkerOffset.put(transaction.markerOffset(), transaction);
    }
  }
}
