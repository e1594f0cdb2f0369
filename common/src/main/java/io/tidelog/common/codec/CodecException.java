package io.tidelog.common.codec;

/** Input that is not a valid encoding, or a value that has none. */
public sealed class CodecException extends RuntimeException permits UnknownVariantException {
  private static final long serialVersionUID = 1;

  public CodecException(String message) {
    super(message);
  }

  public CodecException(String message, Throwable cause) {
    super(message, cause);
  }
}
