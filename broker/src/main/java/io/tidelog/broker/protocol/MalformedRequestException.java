package io.tidelog.broker.protocol;

/** A request that cannot be answered. Its connection is closed. */
public final class MalformedRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedRequestException(String message) {
    super(message, null, false, false);
  }
}
