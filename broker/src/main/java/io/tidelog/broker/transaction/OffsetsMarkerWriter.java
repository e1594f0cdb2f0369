package io.tidelog.broker.transaction;

import io.tidelog.broker.control.Marker;
import java.util.concurrent.CompletableFuture;

/** Passes a marker through the group coordinator, which is the only writer of its partitions. */
@FunctionalInterface
public interface OffsetsMarkerWriter {
  /**
   * Fails with INVALID_PRODUCER_EPOCH if {@code deduplicate} is set and the partition has the
   * marker.
   */
  CompletableFuture<Void> writeMarker(long partitionId, Marker marker, boolean deduplicate);
}
