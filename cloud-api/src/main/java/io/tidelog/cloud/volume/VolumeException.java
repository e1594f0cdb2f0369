package io.tidelog.cloud.volume;

/** A failed volume operation. The kind selects the caller's response. */
public final class VolumeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The class of a failure. */
  public enum Kind {
    /** The reservation rules rejected the command. Terminal for the caller's epoch. */
    RESERVATION_CONFLICT,
    /** The volume does not exist. */
    NOT_FOUND,
    /** The volume is not attached to this host. */
    NOT_ATTACHED,
    /** Another process of this host holds the device lock. */
    LOCKED,
    /** The management API's rate limit was exceeded; retry later. */
    THROTTLED,
    /** An attachment limit was reached, or an argument is invalid. */
    REJECTED,
    /** The outcome is unknown: a write may still complete. */
    UNAVAILABLE,
    /** The storage's disk has failed several attempts to read these blocks. */
    UNREADABLE
  }

  private final Kind kind;

  public VolumeException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns whether {@code error} is a VolumeException of {@code kind}. */
  public static boolean hasKind(Throwable error, Kind kind) {
    return error instanceof VolumeException volumeError && volumeError.kind == kind;
  }
}
