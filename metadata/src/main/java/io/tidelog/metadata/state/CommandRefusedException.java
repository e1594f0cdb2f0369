package io.tidelog.metadata.state;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Refuses the command being applied. Must be thrown before the command changes any state. */
final class CommandRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final Status status;

  CommandRefusedException(Status status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  /**
   * Refuses the command with {@code status} and the formatted message unless the condition holds.
   */
  @FormatMethod
  static void requireCondition(
      boolean condition, Status status, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new CommandRefusedException(status, String.format(Locale.ROOT, format, arguments));
    }
  }

  /** Returns {@code value}, or refuses the command with NOT_FOUND if it is null. */
  static <T> T requireFound(@Nullable T value, String keyName, Object key) {
    if (value == null) {
      throw new CommandRefusedException(Status.NOT_FOUND, "Unknown " + keyName + "=" + key);
    }
    return value;
  }

  CommandResult.Item toItem() {
    return new CommandResult.Item(status, requireNonNull(getMessage()));
  }
}
