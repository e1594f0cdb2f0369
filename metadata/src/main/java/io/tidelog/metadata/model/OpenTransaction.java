package io.tidelog.metadata.model;

/**
 * A transaction that has records, but no marker, below some offset of a partition.
 *
 * @param committedIfLost whether a lost marker is replaced by a commit marker, as after a restore,
 *     and not by an abort marker
 */
public record OpenTransaction(
    long producerId, short producerEpoch, long firstOffset, boolean committedIfLost) {
  public OpenTransaction(long producerId, short producerEpoch, long firstOffset) {
    this(producerId, producerEpoch, firstOffset, false);
  }

  public OpenTransaction withCommitIfLost() {
    return new OpenTransaction(producerId, producerEpoch, firstOffset, true);
  }
}
