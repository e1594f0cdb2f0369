package io.tidelog.metadata.history;

/** Stored bytes that fail their checksum or are not in the expected format. */
public final class CorruptDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }
}
