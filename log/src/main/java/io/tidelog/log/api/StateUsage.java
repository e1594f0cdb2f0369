package io.tidelog.log.api;

/**
 * The partition state that a takeover of one WAL would transfer, and how far each kind may grow.
 *
 * <p>A WAL accepts handoffs up to a third of its state ring. Producers and transactional ids
 * therefore grow only until all state takes 7/24 of the ring, which leaves the reserves of the
 * groups. Each keeps a small share whatever the rest uses, because handoffs can fill that third.
 *
 * @param totalBytes includes the groups, the fixed size of each partition, and the backlog's state
 *     beyond its own share of the ring
 */
public record StateUsage(
    long ringBytes,
    int partitionCount,
    long totalBytes,
    long producerBytes,
    long transactionalIdBytes,
    int transactionPartitionCount,
    long groupBytes) {
  /** The usage of a broker that has not written a WAL. */
  public static final StateUsage EMPTY = new StateUsage(0, 0, 0, 0, 0, 0, 0);

  public long computeProducerLimitBytes() {
    return Math.clamp(computeRoomBytes(producerBytes), ringBytes / 32, ringBytes / 4);
  }

  /** Returns the limit for the ids of one partition of __transaction_state. */
  public long computeTransactionalIdLimitBytes() {
    return Math.clamp(computeRoomBytes(transactionalIdBytes), ringBytes / 128, ringBytes / 6)
        / Math.max(1, transactionPartitionCount);
  }

  /** Returns the size of the groups at which all state takes 5/16 of the ring. */
  public long computeOffsetLimitBytes() {
    // A refused offset is not retried, so a broker between two WALs must not refuse one.
    return ringBytes == 0
        ? Long.MAX_VALUE
        : Math.max(ringBytes * 5 / 16 - (totalBytes - groupBytes), ringBytes / 128);
  }

  public long computeMeanPartitionBytes() {
    return Math.ceilDiv(totalBytes, Math.max(1, partitionCount));
  }

  /** Returns what the other kinds leave for the one that has {@code ownBytes}. */
  private long computeRoomBytes(long ownBytes) {
    return ringBytes * 7 / 24 - (totalBytes - ownBytes);
  }
}
