package io.tidelog.bench;

import org.jspecify.annotations.Nullable;

/** A run that cannot start or finish, such as on a cluster that does not answer. */
public final class BenchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BenchException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
