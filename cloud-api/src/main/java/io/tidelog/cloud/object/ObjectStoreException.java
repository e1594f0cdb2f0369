package io.tidelog.cloud.object;

import io.tidelog.common.Completions;
import org.jspecify.annotations.Nullable;

/** A failed object store request. The kind selects the caller's response. */
public final class ObjectStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The class of a failure. */
  public enum Kind {
    /** The key does not exist. */
    NOT_FOUND,
    /** The key of a conditional put exists, or has another ETag. */
    ALREADY_EXISTS,
    /** The range is not within the object. */
    INVALID_RANGE,
    /** The store asked for a lower request rate. */
    THROTTLED,
    /**
     * The bucket is missing, or the credentials or permissions are wrong. An operator has to act.
     */
    DENIED,
    /** A timeout, a truncated response or any other error; the outcome is unknown. */
    UNAVAILABLE
  }

  private final Kind kind;

  public ObjectStoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the kind of a future's failure, or UNAVAILABLE if it has another type. */
  public static Kind classifyFailure(Throwable failure) {
    return Completions.unwrapFailure(failure) instanceof ObjectStoreException error
        ? error.kind
        : Kind.UNAVAILABLE;
  }
}
