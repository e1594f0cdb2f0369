package io.tidelog.metadata.protocol;

import java.util.List;
import java.util.Map;

/** Queries about the part of the log that is in objects. */
public sealed interface HistoryQuery<R> extends Query<R> {
  /** Returns the bytes that each partition has in objects. */
  record DescribeSizes(List<Long> partitionIds) implements HistoryQuery<Sizes> {
    @Override
    public Class<Sizes> getResultType() {
      return Sizes.class;
    }
  }

  record Sizes(Map<Long, Long> sizeBytesByPartitionId) {}
}
