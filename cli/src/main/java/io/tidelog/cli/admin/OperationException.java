package io.tidelog.cli.admin;

import org.jspecify.annotations.Nullable;

/** An administrative operation failed for a reason that its message explains to the operator. */
public final class OperationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OperationException(String message) {
    super(message);
  }

  public OperationException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
