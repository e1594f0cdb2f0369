package io.tidelog.simulation;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.Locale;

/** A failed check of the simulation. Its message starts with the name of the invariant. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  @FormatMethod
  Violation(String invariant, @FormatString String format, Object... arguments) {
    super("[" + invariant + "] " + String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  static void checkInvariant(
      boolean condition, String invariant, @FormatString String format, Object... arguments) {
    if (!condition) {
      throw new Violation(invariant, format, arguments);
    }
  }
}
