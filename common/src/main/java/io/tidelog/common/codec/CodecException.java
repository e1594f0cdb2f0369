package io.tidelog.common.codec;

/** Input that is not a valid encoding, or a value that has none. */
public final class CodecException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CodecException(String message) {
    super(message);
  }

  CodecException(String message, Throwable cause) {
    super(message, cause);
  }

  static CodecException ofUndeclaredNull(Class<?> type) {
    return new CodecException("A " + type.getName() + " is null but not declared @Nullable");
  }
}
