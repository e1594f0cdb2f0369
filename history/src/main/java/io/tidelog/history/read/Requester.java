package io.tidelog.history.read;

import java.util.function.BooleanSupplier;

/**
 * On whose behalf a block is read. Consumers and searches take turns at the object store.
 *
 * @param cancelled a read for which it turns true while it is queued sends no request
 * @param ingestBytesPerSecond the weight in a {@link WeightedReadQueue}
 */
record Requester(boolean search, BooleanSupplier cancelled, long ingestBytesPerSecond) {
  static final Requester READ_AHEAD = new Requester(false, () -> false, 0);
}
