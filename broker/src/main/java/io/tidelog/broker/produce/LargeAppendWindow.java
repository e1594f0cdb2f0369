package io.tidelog.broker.produce;

import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/**
 * Limits the unconfirmed bytes of large requests. The volume writes in order, so without this a
 * producer that saturates it would put a long queue before every other client's batch. Small
 * requests are neither counted nor delayed. Confined to the log's thread.
 */
final class LargeAppendWindow {
  private static final int MIN_LARGE_REQUEST_BYTES = 128 << 10;

  /** What a volume of 500 MB/s writes in 17 ms. One request may exceed it. */
  static final long MAX_UNCONFIRMED_BYTES = 8 << 20;

  private record Append(long commitSequence, long sizeBytes) {}

  private final LongPredicate isPending;
  private final ArrayDeque<Append> appends = new ArrayDeque<>();
  private long unconfirmedBytes;
  private boolean hasRefused;

  /** {@code isPending} tests a commit sequence. */
  LargeAppendWindow(LongPredicate isPending) {
    this.isPending = isPending;
  }

  boolean admitRequest(long sizeBytes) {
    boolean admitted =
        sizeBytes < MIN_LARGE_REQUEST_BYTES || unconfirmedBytes < MAX_UNCONFIRMED_BYTES;
    hasRefused |= !admitted;
    return admitted;
  }

  void recordAppend(long commitSequence, long sizeBytes) {
    if (sizeBytes >= MIN_LARGE_REQUEST_BYTES
        && commitSequence != ProduceEntry.NO_COMMIT
        && isPending.test(commitSequence)) {
      appends.add(new Append(commitSequence, sizeBytes));
      unconfirmedBytes += sizeBytes;
    }
  }

  /** Removes the resolved appends, and returns whether a refused request should try again. */
  boolean releaseAppends() {
    while (!appends.isEmpty() && !isPending.test(appends.getFirst().commitSequence())) {
      unconfirmedBytes -= appends.removeFirst().sizeBytes();
    }
    boolean reopened = hasRefused && unconfirmedBytes < MAX_UNCONFIRMED_BYTES;
    hasRefused &= !reopened;
    return reopened;
  }
}
