package io.tidelog.history.cleaner;

import io.tidelog.metadata.history.Extent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Tells whether a batch belongs to one of the aborted transactions of some extents. */
final class AbortedRanges {
  private final Map<Long, TreeMap<Long, Long>> firstOffsetsByProducerAndMarker = new HashMap<>();

  AbortedRanges(List<Extent> extents) {
    extents.stream()
        .flatMap(extent -> extent.abortedTransactions().stream())
        .forEach(
            aborted ->
                firstOffsetsByProducerAndMarker
                    .computeIfAbsent(aborted.producerId(), _ -> new TreeMap<>())
                    .put(aborted.markerOffset(), aborted.firstOffset()));
  }

  boolean isAborted(RecordBatch batch) {
    TreeMap<Long, Long> firstOffsets =
        batch.isTransactional() ? firstOffsetsByProducerAndMarker.get(batch.producerId()) : null;
    Map.Entry<Long, Long> next =
        firstOffsets == null ? null : firstOffsets.higherEntry(batch.baseOffset());
    return next != null && next.getValue() <= batch.baseOffset();
  }
}
