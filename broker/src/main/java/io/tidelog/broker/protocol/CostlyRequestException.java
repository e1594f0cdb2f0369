package io.tidelog.broker.protocol;

/**
 * Ends the parsing of a request, without any effect, so that the isolation loop starts it again.
 */
public final class CostlyRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CostlyRequestException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
