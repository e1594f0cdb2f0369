package io.tidelog.broker.partition;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Recognizes the batches of a partition's aborted transactions. Immutable. */
public final class AbortedBatches {
  /** Maps each producer's first offsets to the offsets of their markers. */
  private final Map<Long, NavigableMap<Long, Long>> rangesByProducerId = new HashMap<>();

  public AbortedBatches(List<AbortedTransaction> transactions) {
    for (AbortedTransaction transaction : transactions) {
      rangesByProducerId
          .computeIfAbsent(transaction.producerId(), _ -> new TreeMap<>())
          .put(transaction.firstOffset(), transaction.markerOffset());
    }
  }

  public boolean hasAbortedRecords(ByteBuf buffer, int index) {
    if (!RecordBatches.isTransactional(buffer, index)) {
      return false;
    }
    NavigableMap<Long, Long> ranges =
        rangesByProducerId.get(RecordBatches.getProducerId(buffer, index));
    long baseOffset = RecordBatches.getBaseOffset(buffer, index);
    Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(baseOffset);
    return range != null
        && baseOffset < range.getValue()
        && !RecordBatches.isControl(buffer, index)
        && buffer.getInt(index + RecordBatches.RECORD_COUNT_OFFSET) > 0;
  }
}
