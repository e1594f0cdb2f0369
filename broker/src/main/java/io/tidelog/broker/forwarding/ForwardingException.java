package io.tidelog.broker.forwarding;

/** A forwarded request that produced no response. */
public final class ForwardingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean mayHaveExecuted;

  public ForwardingException(String message, boolean mayHaveExecuted) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.mayHaveExecuted = mayHaveExecuted;
  }

  /** Returns false only if the request was never sent. */
  public boolean mayHaveExecuted() {
    return mayHaveExecuted;
  }
}
