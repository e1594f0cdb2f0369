package io.tidelog.common;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Checks that stay enabled in production. */
public final class Invariants {
  private Invariants() {}

  /** Throws {@link IllegalStateException} with the formatted message unless the condition holds. */
  @FormatMethod
  public static void checkState(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new IllegalStateException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
