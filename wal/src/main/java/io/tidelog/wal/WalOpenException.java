package io.tidelog.wal;

/** A holder cannot open its WAL, and no retry can succeed. */
public final class WalOpenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Selects the holder's response. */
  public enum Reason {
    /** A holder with a higher epoch has reserved a replica. */
    SUPERSEDED,
    /** No write quorum of the replicas has stored the initial markers. */
    UNWRITABLE
  }

  private final Reason reason;

  WalOpenException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
