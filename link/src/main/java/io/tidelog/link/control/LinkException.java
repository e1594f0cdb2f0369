package io.tidelog.link.control;

import static java.util.Objects.requireNonNull;

/** An operation on a link has failed for a reason that the message explains to the operator. */
public final class LinkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean retriable;

  private LinkException(String message, boolean retriable) {
    super(message, null, false, false);
    this.retriable = retriable;
  }

  /** The operator must change something before the operation can succeed. */
  public static LinkException createRefusal(String message) {
    return new LinkException(message, false);
  }

  /** The same operation may succeed later. */
  public static LinkException createRetriable(String message) {
    return new LinkException(message, true);
  }

  public boolean isRetriable() {
    return retriable;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
