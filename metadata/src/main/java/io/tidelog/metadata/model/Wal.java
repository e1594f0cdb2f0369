package io.tidelog.metadata.model;

/**
 * A WAL. It has a volume of its own, which is deleted with it and never reused.
 *
 * @param holderBrokerId the writer, or once revoked the recoverer or {@link Broker#NO_BROKER}
 * @param holderEpoch the holder's reservation key and commit epoch; walEpoch for the writer
 * @param endPosition the end that the first recoverer committed, or {@link #UNKNOWN_END}
 * @param followerEpoch the brokerEpoch of the standby that follows the state ring, or {@link
 *     #NO_FOLLOWER}
 */
public record Wal(
    long walEpoch,
    String volumeId,
    long capacityBytes,
    Phase phase,
    int holderBrokerId,
    long holderEpoch,
    long endPosition,
    long followerEpoch) {
  public static final long UNKNOWN_END = -1;
  public static final long NO_FOLLOWER = 0;

  /** The endPosition of a WAL whose volume an operator has declared lost. */
  public static final long LOST_END = -2;

  /** The offsets that the open tail of a lost WAL spans, so that none is assigned twice. */
  public static final int LOST_OFFSET_COUNT = 1 << 30;

  /** The life cycle of a WAL. It only advances, and may skip phases. */
  public enum Phase {
    /** Granted to its writer, which has not yet reserved the volume. */
    ASSIGNED,
    /** Accepts appends and handoffs. A broker has at most one WAL that is ASSIGNED or OPEN. */
    OPEN,
    /** Its writer has stopped writing, hands off at its confirmed end and uploads its tails. */
    RETIRED,
    /** Taken from its writer. Each recoverer gets a higher holderEpoch. */
    REVOKED
  }

  /** Creates a WAL without a follower. */
  public Wal(
      long walEpoch,
      String volumeId,
      long capacityBytes,
      Phase phase,
      int holderBrokerId,
      long holderEpoch,
      long endPosition) {
    this(
        walEpoch,
        volumeId,
        capacityBytes,
        phase,
        holderBrokerId,
        holderEpoch,
        endPosition,
        NO_FOLLOWER);
  }

  public Wal withFollower(long brokerEpoch) {
    return new Wal(
        walEpoch,
        volumeId,
        capacityBytes,
        phase,
        holderBrokerId,
        holderEpoch,
        endPosition,
        brokerEpoch);
  }

  /** Returns whether the WAL is REVOKED and no recoverer has committed its end. */
  public boolean awaitsRecovery() {
    return phase == Phase.REVOKED && endPosition == UNKNOWN_END;
  }

  /** Returns whether an operator has declared the volume lost. */
  public boolean isLost() {
    return endPosition == LOST_END;
  }

  /** Returns whether the phase is ASSIGNED or OPEN. */
  public boolean isWritable() {
    return phase == Phase.ASSIGNED || phase == Phase.OPEN;
  }
}
