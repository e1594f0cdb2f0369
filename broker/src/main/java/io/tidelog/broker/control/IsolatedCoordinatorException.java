package io.tidelog.broker.control;

import org.apache.kafka.common.errors.NotCoordinatorException;

/** The broker cannot learn of a successor, so it must not hold the request until it does. */
public final class IsolatedCoordinatorException extends NotCoordinatorException {
  private static final long serialVersionUID = 1;

  public IsolatedCoordinatorException() {
    super("This broker reaches neither the controller leader nor its WAL.");
  }
}
