package io.tidelog.link.copy;

/** The source's log cannot be copied any further. No retry helps, so the topic's copy stops. */
public final class UncopyableDataException extends Exception {
  private static final long serialVersionUID = 1;

  public UncopyableDataException(String message) {
    super(message);
  }
}
