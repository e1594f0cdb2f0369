package io.tidelog.link;

import org.jspecify.annotations.Nullable;

/**
 * What the owner of a partition with a {@code TopicLink} knows of its copy.
 *
 * @param endOffset the confirmed end
 * @param sourceEndOffset the highest end that the source has reported to this owner, or -1
 * @param hasOpenTransaction whether the last stable offset is below {@code endOffset}
 * @param relayIdleMs 0 while a relayed write awaits the source's response. Otherwise at least 1:
 *     the time since the last one has ended, or since this broker became the owner. Once it is
 *     positive in a DRAINING topic, the source has acknowledged every write that any owner has
 *     acknowledged or will acknowledge as relayed
 * @param error why the copy does not advance at present, or empty
 * @param evidence null if the owner runs release 0.4.0
 */
public record PartitionProgress(
    long partitionId,
    long endOffset,
    long sourceEndOffset,
    boolean hasOpenTransaction,
    long relayIdleMs,
    String error,
    @Nullable Evidence evidence) {

  /**
   * What a promotion needs besides equal ends.
   *
   * @param verifiedEpoch the source's last leader epoch whose log has continued the running copy,
   *     or {@link #UNVERIFIED}
   * @param relayedStartOffset the start of the last range of offsets that this owner has all
   *     relayed
   * @param relayedEndOffset that range's end
   * @param relaysKnownMs for how long this owner has known the offsets of every relayed write
   */
  public record Evidence(
      int verifiedEpoch,
      long relayedStartOffset,
      long relayedEndOffset,
      long relaysKnownMs,
      long logStartOffset) {
    /** Differs from the -1 of a source without leader epochs. */
    public static final int UNVERIFIED = -2;
  }
}
