package io.tidelog.broker.protocol;

/** A request that cannot be answered. Its connection is closed. */
public final class MalformedRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final int MAX_MESSAGE_LENGTH = 300;

  /** {@code message} is logged and may quote the client, so it is cut to one printable line. */
  public MalformedRequestException(String message) {
    super(
        message
            .substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))
            .replaceAll("\\p{Cntrl}", "?"),
        null,
        false,
        false);
  }
}
